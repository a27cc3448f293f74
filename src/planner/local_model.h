// A smooth picture of how each promise depends on the packets per layer, around one allocation
// that was examined. It only proposes: whatever it proposes is examined in turn.
//
// A layer's hazard h = -ln(success) follows a power of its packets. A promise's hazard is the
// theta-norm of its layers' hazards (Gumbel's copula), from theta = 1 for layers that fail
// independently to their maximum for layers that always fail together.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "planner/demand.h"
#include "planner/schedule.h"

namespace layercast {

struct LayerCurve {
  std::size_t layer = 0;
  double log_hazard = 0;
  // How much log_hazard falls for each unit of ln(packets).
  double elasticity = 0;
  bool is_secant = false;
};

class LocalModel {
 public:
  explicit LocalModel(std::span<const LayerAllocation> around);

  // The next promise, with its joint chance of failure at the allocation.
  void add_promise(std::vector<LayerCurve> curves, double failure);

  // Where the model of a nearby allocation in the same shape shows how a layer's hazard really
  // moved, takes that secant for its slope. Runs of packets and sampling both mislead a tangent.
  void learn_from(const LocalModel& earlier);

  struct Optimum {
    std::vector<double> packets;
    double total = 0;
    // For each promise, the packets that it would save to allow e times as many failures.
    PerPromise prices;
  };

  // The fewest packets that keep within `allowed`, as far as the model is trusted.
  Optimum cheapest(const PerPromise& allowed) const;

  // At most `budget` packets, which keep the worst promise as far within `allowed` as they can.
  // Some are left over once all are well within it. The budget must hold the source packets.
  Packets safest(const PerPromise& allowed, std::uint32_t budget) const;

  // As Trial::excess(), by the model.
  double excess(std::span<const std::uint32_t> packets, const PerPromise& allowed) const;

  // Whether the model is trusted there, and finds no excess.
  bool keeps(std::span<const std::uint32_t> packets, const PerPromise& allowed) const;

 private:
  struct Norm {
    std::vector<LayerCurve> curves;
    double theta = 1;
    double offset = 0;  // What theta alone does not explain of the joint log hazard.

    // At these logarithms of packets over the packets examined.
    double log_hazard(std::span<const double> growth) const;
  };

  // A promise's claim on one layer.
  struct Claim {
    std::size_t promise = 0;
    double log_share = 0;  // Of the allowance, at no growth.
    double decay = 0;      // Of log_share with growth.
  };

  Optimum solve(const PerPromise& log_limits) const;
  double highest_multiplier(const Norm& norm) const;
  double best_growth(std::size_t layer, std::span<const Claim> claims,
                     const PerPromise& log_multipliers, double growth) const;
  Packets whole(std::span<const double> packets, const PerPromise& log_limits,
                std::uint32_t budget) const;
  double strain(std::span<const std::uint32_t> packets, const PerPromise& log_limits) const;
  std::vector<double> growth_of(std::span<const std::uint32_t> packets) const;
  std::uint32_t fewest(std::size_t layer) const;

  std::vector<LayerAllocation> around_;
  std::vector<bool> needed_;
  std::vector<Norm> norms_;
};

}  // namespace layercast
