// The work that a planner does once and keeps. Each part is a pure function of the scenario.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "core/planner/crowd.h"
#include "core/planner/planner.h"
#include "core/planner/recipe.h"
#include "core/planner/segment_search.h"

namespace layercast::inline planner {

// A value that the first thread to ask makes, while the others wait.
template <typename T>
class MadeOnce {
 public:
  const T& get(const auto& make) {
    const std::lock_guard lock(mutex_);
    if (!value_) value_ = make();
    return *value_;
  }

 private:
  std::mutex mutex_;
  std::optional<T> value_;
};

class Planner::Memory {
 public:
  Memory(const Scenario& scenario, std::string_view hint);

  const Scenario& scenario() const { return scenario_; }
  // What plans are made for: the same, unless it is to be taken without bursts.
  const Scenario& assumed() const { return assumed_; }

  const Recipe& recipe(const Progress& progress = no_progress);
  const Crowds& crowds();
  Choice choice(const LayerSizes& sizes);
  // Under the true channels.
  std::vector<double> mean_successes(const LayerSizes& sizes, const Allocation& allocation);

 private:
  struct Segment {
    MadeOnce<Choice> choice;
    MadeOnce<std::vector<double>> mean_successes;
  };

  std::shared_ptr<Segment> segment(const LayerSizes& sizes);

  Scenario scenario_;
  Scenario assumed_;
  MadeOnce<Recipe> recipe_;
  MadeOnce<Crowds> crowds_;
  std::mutex mutex_;
  std::map<LayerSizes, std::shared_ptr<Segment>> segments_;
};

}  // namespace layercast::inline planner
