// The phones that a claim rests on. They are found from a plan's own slots, after the search, so no
// search can fit them. Each holds fixed all that a real phone keeps for the whole run: its
// placement, the phase of its steps, and its offset in each trace.
//
// A phase matters only where it moves some slot on to the next step, so a block has no more
// different phases than slots. They are ranked by the sum of the layers' exact failures, and cut
// into bands a tenth wide. The worst of a band stands for it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/evaluation/phone_sets.h"
#include "core/planner/probability/placed_layer.h"

namespace layercast::inline planner {

struct Phases {
  // Their weights add up to 1.
  std::vector<WeightedPhone> phones;
  bool are_all = true;
};

// Each different phase that the phone stands for. Of more than `most`, so many at even steps from a
// start that follows from the key. Just the phone if its channel has no steps.
Phases phases_of(const UsedSlots& slots, const PhoneModel& phone, std::size_t most,
                 std::uint64_t key);

struct FreshPhones {
  std::vector<PhoneModel> phones;
  // One that is not listed may fail this many times as often as they do.
  double margin = 1;
};

// Among the phones that this one stands for, those that may lose these layers most often.
FreshPhones worst_phones(const UsedSlots& slots, const PhoneModel& phone,
                         std::span<const PlacedLayer> layers, double limit, std::uint64_t key,
                         bool sizes_vary = false);

// Phones whose weighted failures add up to the mean over all that these stand for, or a little
// more.
std::vector<WeightedPhone> phones_above_mean(const UsedSlots& slots,
                                             std::span<const WeightedPhone> phones,
                                             std::span<const PlacedLayer> layers,
                                             std::uint64_t key);

}  // namespace layercast::inline planner
