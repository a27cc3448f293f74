// One segment's plan: the split of its slots among the layers that has the least cost.
//
// For each top layer, from the highest that fits, it moves packets between layers in steps that
// halve, and tries each layer's neighbouring modes in the same way. A top layer is passed over if a
// lower target would fail more often than the guard allows, and shedding would save it.
//
// The layers of several streams are first merged into one order, and are shed from its top.
#pragma once

#include <cstdint>
#include <vector>

#include "core/coding/plan.h"
#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

struct Split {
  // By a number in the plan, with 0 for none.
  bool sends(std::size_t layer) const { return layer == 0 || sent[layer - 1]; }
  bool serves(std::size_t layer) const { return layer == 0 || served[layer - 1]; }

  Packets packets;
  std::vector<std::uint8_t> modes;
  // Each stream's layers, up to the first that is not sent or gets fewer packets than it has.
  LayerSet sent;
  // Those of them that the tables count on. They give up an empty base that has no packet of its
  // own, though any packet's header tells a phone that it is empty.
  LayerSet served;
  // By the tables: each binding promise's failure, and the share of the bitrate that is missed.
  std::vector<double> failures;
  double missed = 0;
};

// A pure function of its arguments.
Split split_slots(const Policy& policy, const LayerSizes& sizes);
// The same for each, with one search for all that share a cover.
std::vector<Split> split_slots(const Policy& policy, std::span<const SizeClass> classes);

// With codes, and a schedule over the slots of policy.block().
Allocation allocate(const Policy& policy, const Block& block, const LayerSizes& sizes,
                    const Split& split);

// The same with its schedule over all of the budget's slots, as a plan has it.
Allocation over_whole_budget(Allocation allocation, const Block& block, std::uint32_t budget);

}  // namespace layercast::inline planner
