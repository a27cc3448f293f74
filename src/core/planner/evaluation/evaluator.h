// The evaluator: some layers of a plan and one phone's channel give odds.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/evaluation/joint_failure.h"
#include "core/planner/probability/certainty.h"
#include "core/planner/sampling/path_set.h"

namespace layercast::inline planner {

// That not all of the layers decode. Corruption is left out.
struct Odds {
  double failure = 0;
  // Roughly the standard error, and never 0 for a sample.
  double error = 0;
  Certainty certainty = Certainty::kExact;
};

struct Sampling {
  // About the chance of the failures that matter.
  double rarity = 0.005;
  std::size_t batches = 8;
  std::uint64_t key = 0;
  SparseOdds sparse = SparseOdds::kBound;
};

// It keeps its paths, and draws them only when a layer needs them. It refers to the slots and to
// the phone's model, and serves one thread.
class Evaluator {
 public:
  // Unless `asked` is empty, it is given no other layers.
  Evaluator(const UsedSlots& slots, const PhoneModel& phone, const Sampling& sampling,
            std::span<const PlacedLayer> asked = {});

  // The results refer to the layers and to this object's paths.
  std::vector<LayerResult> results(std::span<const PlacedLayer> layers);
  // Only the exact parts, which sample() completes.
  std::vector<LayerResult> exact_results(std::span<const PlacedLayer> layers) const;
  void solve(std::span<LayerResult> results) const;
  void sample(std::span<LayerResult> results);

  Odds odds(std::span<const PlacedLayer> layers) { return odds_of(results(layers)); }
  static Odds odds_of(std::span<const LayerResult> results);

  PathSet& paths() { return paths_; }

 private:
  const UsedSlots* slots_;
  PhoneModel phone_;
  SparseOdds sparse_;
  PathSet paths_;
};

// Of the chance that any of the layers fails.
Certainty certainty_of(std::span<const LayerResult> results);

// The sum of the layers' exact failures, which the joint one cannot exceed. 1 if some layer has
// none.
double union_bound(std::span<const LayerResult> results);

}  // namespace layercast::inline planner
