// A run's segments as one policy splits them, and samples of them that stand for the whole.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "core/planner/evaluation/reach.h"
#include "core/planner/segment/split.h"

namespace layercast::inline planner {

// The weighted sum of anything over a sample's picks is an unbiased estimate of the run's mean.
struct Pick {
  std::size_t index = 0;  // Among the classes.
  double weight = 0;
};

struct PlacedPick : Pick {
  std::shared_ptr<const PlacedSegment> segment;
};

// It refers to the classes: all of a problem's, or strata of them.
class PlannedRun {
 public:
  PlannedRun(Policy policy, std::span<const SizeClass> classes);

  // The same run, whose classes have other shares.
  PlannedRun weighed_by(std::span<const SizeClass> classes) const;

  const Policy& policy() const { return policy_; }
  const Block& block() const { return block_; }
  std::span<const SizeClass> classes() const { return classes_; }
  const Split& split(std::size_t index) const { return splits_[index]; }
  bool is_steady() const { return classes_.size() == 1; }

  Allocation allocation(std::size_t index) const;
  Broadcast broadcast(std::size_t index, std::size_t stream) const {
    return {block_.slots, allocation(index), policy_.problem().ladders()[stream]};
  }
  // It differs between any two runs that are sent differently.
  std::uint64_t key() const;

  // The share of the segments in which the layer of this number in the plan is not sent.
  double shed_share(std::size_t layer) const { return share_unless(&Split::sends, layer); }
  // The same as the tables see it.
  double unserved_share(std::size_t layer) const { return share_unless(&Split::serves, layer); }
  // By the tables, as means over the run: for each binding promise, and for the bitrate.
  std::vector<double> failures() const;
  double missed() const;

  // About `count` picks, by rising need. Half of them go where the tables expect the failures.
  std::vector<Pick> picks(std::size_t count, std::uint64_t key) const;
  std::vector<PlacedPick> placed_picks(std::size_t count, std::uint64_t key = 0) const;
  // Among the segments that send that layer: one where the tables expect the failures.
  std::size_t typical(std::size_t layer, double quantile = 0.5) const;

 private:
  void set_importance();
  double share_unless(bool (Split::*has)(std::size_t) const, std::size_t layer) const;

  Policy policy_;
  Block block_;
  std::span<const SizeClass> classes_;
  std::vector<Split> splits_;
  // For each class, its share of the failures but for shed targets. They add up to 1.
  std::vector<double> importance_;
  std::vector<std::size_t> by_need_;
};

}  // namespace layercast::inline planner
