// One phone's failure over a run's cases, as a guess and a sample that corrects it.
//
// A sample is taken in rounds. Each has one fresh batch of paths, which all of its picks meet.
// Where the cases are few enough for the recursion, the guess comes from that (joint_failure.h),
// and leaves the paths little to do. Otherwise it is 0.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/evaluation/cases.h"
#include "core/planner/evaluation/evaluator.h"
#include "core/planner/probability/estimate.h"

namespace layercast::inline planner {

// What one pick adds to the guess.
struct PickFailure {
  std::size_t index = 0;  // Among the cases.
  std::size_t round = 0;
  double failure = 0;
};

struct PickSample {
  Estimate estimate() const;

  std::size_t rounds = 0;
  std::vector<PickFailure> picks;
  double one_failure = 0;
};

// Whether the layers that meet a trace are in a sample, or are left to a proof.
enum class OnTraces { kSampled, kProven };

// It refers to the cases.
class PhoneSample {
 public:
  // `rarity` is about the chance of the failures that matter.
  PhoneSample(const Cases& cases, const PhoneModel& phone, OnTraces on_traces, double rarity);

  // Runs the recursion for every case, and returns the bound that it proves.
  double solve();
  // Then guesses, from a few paths that no sample has. It is kSampled unless nothing is left to
  // add.
  Odds guess(std::uint64_t key);

  PickSample draw(std::span<const Pick> picks, std::size_t rounds, std::uint64_t key) const;

 private:
  struct KnownCase {
    NeededLayers needed;
    std::vector<LayerResult> layers;
    JointFailure joint;
  };

  KnownCase unsolved(std::size_t index) const;

  const Cases* cases_;
  PhoneModel phone_;
  OnTraces on_traces_;
  double rarity_;
  std::vector<KnownCase> solved_;
  std::span<const PlacedLayer> asked_;
};

}  // namespace layercast::inline planner
