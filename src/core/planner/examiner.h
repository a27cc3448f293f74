// Judges allocations against a demand at one budget: quickly for the search, and then strictly.
#pragma once

#include <cstdint>
#include <vector>

#include "core/planner/certainty.h"
#include "core/planner/demand.h"
#include "core/planner/joint_odds.h"
#include "core/planner/local_model.h"
#include "core/planner/seat.h"

namespace layercast::inline planner {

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

struct Certified {
  Allocation allocation;
  Certificate certificate;
};

// Refers to the demand. One object serves one thread.
class Examiner {
 public:
  Examiner(const Demand& demand, std::uint32_t budget);

  const Demand& demand() const { return demand_; }
  std::uint32_t budget() const { return budget_; }

  // Every layer that a promise needs must have at least its source packets.
  Trial examine(Allocation allocation);

  // What examine() would find of one promise.
  Estimate estimate(std::size_t promise, std::span<const PlacedLayer> layers);

  // On paths that neither the search nor an earlier certificate has seen. A promise counts as
  // kept only on an exact chance, a proven bound, or a 99.9% confidence bound.
  Certificate certify(const Allocation& allocation);

  // The paths on which the search judges a promise.
  const std::vector<PathBlock>& search_paths(std::size_t promise);

 private:
  JointOdds search_odds(std::size_t promise, std::span<const PlacedLayer> layers);
  LayerCurve exact_curve(std::size_t promise, const PlacedLayer& layer,
                         const ExactOdds& odds) const;
  LayerCurve sampled_curve(std::size_t promise, const PlacedLayer& layer, double failure);
  Finding certify_promise(std::size_t promise, std::span<const PlacedLayer> layers);
  Sample search_sample(std::size_t promise) const;
  std::uint32_t blocks_for(std::uint32_t slots_in_all, std::uint32_t fewest,
                           std::uint32_t most) const;

  const Demand& demand_;
  std::uint32_t budget_;
  std::uint32_t certificates_ = 0;
  std::vector<Seat> seats_;
  std::vector<std::vector<PathBlock>> search_paths_;
};

}  // namespace layercast::inline planner
