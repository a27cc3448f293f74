// A smooth picture of how each promise depends on the packets per layer, around one allocation
// that was examined. It only proposes: whatever it proposes is examined in turn.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/demand.h"
#include "core/planner/promise_model.h"
#include "core/planner/schedule.h"

namespace layercast::inline planner {

class LocalModel {
 public:
  explicit LocalModel(std::span<const LayerAllocation> around);

  void add_promise(PromiseModel promise);

  // As PromiseModel::learn_from(), from a nearby allocation in the same shape.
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
  // A promise's claim on one layer.
  struct Claim {
    std::size_t promise = 0;
    double log_share = 0;  // Of the allowance, at no growth.
    double decay = 0;      // Of log_share with growth.
  };

  Optimum solve(const PerPromise& log_limits) const;
  double highest_multiplier(const PromiseModel& promise) const;
  double best_growth(std::size_t layer, std::span<const Claim> claims,
                     const PerPromise& log_multipliers, double growth) const;
  Packets whole(std::span<const double> packets, const PerPromise& log_limits,
                std::uint32_t budget) const;
  double strain(std::span<const std::uint32_t> packets, const PerPromise& log_limits) const;
  std::vector<double> growth_of(std::span<const std::uint32_t> packets) const;
  std::uint32_t fewest(std::size_t layer) const;

  std::vector<LayerAllocation> around_;
  std::vector<bool> needed_;
  std::vector<PromiseModel> promises_;
};

}  // namespace layercast::inline planner
