// One segment's allocation, by the planner's priorities.
#pragma once

#include <cstdint>

#include "core/planner/run/warm_start.h"

namespace layercast::inline planner {

struct SegmentPlan {
  Allocation allocation;
  // Whether it keeps every promise. It does for each segment of a run that fits_run() accepts.
  bool is_certified = false;
};

// The search for one segment at one budget. It refers to the scenario and the warm start.
class SegmentSearch {
 public:
  SegmentSearch(const Scenario& scenario, const LayerSizes& sizes, const WarmStart& start,
                std::uint32_t budget);

  // The first three priorities, in the scenario's own codes. With a guess it chooses the modes
  // anew.
  const Evaluation& plain_design(const FirstGuess* guess = nullptr);
  // All four. Where the promises are not kept, nothing is given up for faster codes.
  SegmentPlan plan();

  // After plain_design(): whether it keeps the promises.
  bool is_certified() const { return is_certified_; }

  Search& search() { return search_; }

 private:
  Evaluation richest(Goal goal, const FirstGuess* guess);
  std::optional<Evaluation> certified_design(const FirstGuess* guess);
  std::optional<Evaluation> design_of_size_class();
  Evaluation best_effort(const FirstGuess* guess);
  std::optional<Evaluation> without_lost_causes(const Evaluation& most_on_target);

  const WarmStart& start_;
  Problem problem_;
  Watched watched_;
  Search search_;
  std::optional<Evaluation> plain_;
  bool is_certified_ = false;
  // Its packets were found for larger sizes, and the search must leave them alone.
  bool is_borrowed_ = false;
};

}  // namespace layercast::inline planner
