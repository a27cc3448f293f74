// The phones that a claim rests on. They are found from a plan's own slots, after the search, so no
// search can fit them. Each holds fixed its placement and the phase of its steps, which a real
// phone keeps for the whole run. For its offset in a trace, see trace_cover.h.
//
// A phase matters only where it moves some slot on to the next step, so a block has no more
// different phases than slots. They are cut into stretches, within each of which at most one slot
// in 72 moves. One phone stands for a stretch, and loses the slots that move. So it does no better
// than a phone at any of its phases.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/channels/phone_channel.h"
#include "core/planner/channels/phone_sets.h"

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

// No phone that this one stands for fails more often than the worst of them, times its weight.
std::vector<WeightedPhone> worst_phones(const UsedSlots& slots, const PhoneModel& phone);

// Phones whose weighted failures add up to the mean over all that these stand for, or a little
// more.
std::vector<WeightedPhone> phones_above_mean(const UsedSlots& slots,
                                             std::span<const WeightedPhone> phones);

}  // namespace layercast::inline planner
