// Judges allocations against a demand at one budget: quickly for the search, and then strictly.
#pragma once

#include <cstdint>
#include <vector>

#include "planner/certainty.h"
#include "planner/demand.h"
#include "planner/joint_odds.h"
#include "planner/local_model.h"
#include "planner/seat.h"

namespace layercast {

// What the search learns of an allocation.
struct Trial {
  // The logarithm of the worst promise's failure over its allowance. Positive if it is broken.
  double excess(const PerPromise& allowed) const;

  Allocation allocation;
  std::vector<Estimate> failures;
  LocalModel model;
};

// What may be said of one promise. Corruption is left out.
struct Finding {
  double failure = 0;
  Certainty certainty = Certainty::kExact;
};

struct Certificate {
  bool kept = true;
  std::vector<Finding> findings;
};

// Refers to the demand. Each answer is a pure function of the demand, the budget and the
// arguments. One object serves one thread.
class Examiner {
 public:
  Examiner(const Demand& demand, std::uint32_t budget);

  const Demand& demand() const { return demand_; }
  std::uint32_t budget() const { return budget_; }

  // Every layer that a promise needs must have at least its source packets.
  Trial examine(Allocation allocation);

  // What examine() would find of one promise.
  Estimate estimate(std::size_t promise, std::span<const PlacedLayer> layers);

  // On paths that the search has not seen, and that differ for each `round`. A promise counts as
  // kept only on an exact chance, a proven bound, or a 99.9% confidence bound.
  Certificate certify(const Allocation& allocation, std::uint32_t round);

  // The paths on which the search judges a promise.
  const std::vector<PathBlock>& search_paths(std::size_t promise);

 private:
  JointOdds search_odds(std::size_t promise, std::span<const PlacedLayer> layers);
  LayerCurve exact_curve(std::size_t promise, const PlacedLayer& layer,
                         const ExactOdds& odds) const;
  LayerCurve sampled_curve(std::size_t promise, const PlacedLayer& layer, double failure);
  Finding certify_promise(std::size_t promise, std::span<const PlacedLayer> layers,
                          std::uint32_t round);
  Sample search_sample(std::size_t promise) const;
  std::uint32_t blocks_for(std::uint32_t slots_in_all, std::uint32_t fewest,
                           std::uint32_t most) const;

  const Demand& demand_;
  std::uint32_t budget_;
  std::vector<Seat> seats_;
  std::vector<std::vector<PathBlock>> search_paths_;
};

}  // namespace layercast
