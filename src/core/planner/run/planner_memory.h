// The work that a planner does once and keeps. Each part is a pure function of the scenario.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "core/planner/planner.h"
#include "core/planner/run/run_budget.h"
#include "core/planner/run/segment_plan.h"

namespace layercast::inline planner {

// A value that the first thread to ask makes, while the others wait.
template <typename T>
class MadeOnce {
 public:
  T& get(const auto& make) {
    const std::lock_guard lock(mutex_);
    if (!value_) value_.emplace(make());
    return *value_;
  }

 private:
  std::mutex mutex_;
  std::optional<T> value_;
};

class Planner::Memory {
 public:
  Memory(const Scenario& scenario, const FixedSpread& fixed, std::string_view hint);

  // As the user gave it.
  const Scenario& given() const { return given_; }
  const FixedSpread& fixed_spread() const { return fixed_; }
  // What plans are made for. Its spread is not settled.
  const Scenario& assumed() const { return assumed_; }
  const Scenario& settled();

  const WarmStart& warm_start(const Progress& progress = no_progress);
  const RunBudget& needed(const Progress& progress = no_progress);
  bool is_enough(const Progress& progress = no_progress);
  // As is_enough(), but with the user's own packets if there are any.
  bool keeps_promises();

  SegmentPlan plan(const LayerSizes& sizes);
  // For each group, the share of its judged phones that reach the target on the true channels.
  std::vector<double> mean_successes(const LayerSizes& sizes);

 private:
  struct Segment {
    MadeOnce<SegmentPlan> plan;
    MadeOnce<std::vector<double>> mean_successes;
  };

  RunBudget& first_needed(const Progress& progress);
  std::shared_ptr<Segment> segment(const LayerSizes& sizes);

  Scenario given_;
  FixedSpread fixed_;
  Scenario assumed_;
  Scenario without_packets_;
  MadeOnce<RunBudget> needed_;
  MadeOnce<WarmStart> warm_start_;
  MadeOnce<Scenario> settled_;
  // The spread is the same for all of a planner's segments, so their sizes tell them apart.
  std::mutex mutex_;
  std::map<LayerSizes, std::shared_ptr<Segment>> segments_;
};

// Whether the user takes what the budget gives: with best effort, or with packets of their own.
bool is_insisted_on(const Scenario& scenario);

}  // namespace layercast::inline planner
