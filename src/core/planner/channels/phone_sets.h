// Which of a group's phones a search steers by. They do not depend on the plan, so a search can fit
// them, and no claim rests on them alone: see fresh_phones.h. They refer to the group's model.
#pragma once

#include <span>
#include <vector>

#include "core/planner/channels/phone_channel.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

struct WeightedPhone {
  PhoneModel phone;
  double weight = 1;
};

// The judged phones that stand for all among which the worst must be, whatever the plan.
//
// More loss in fades of one length is a worse channel: the two can be coupled so that one's losses
// hold the other's. So the highest placement is enough, but for spots, which may differ in any way,
// for bursts so short that the chain alternates, and for the phase of steps.
std::vector<PhoneModel> worst_candidates(const Group& group, std::uint32_t segments);

// The phones between two placements where they are of a few kinds: spots, phases of steps, or all
// alike. Empty where their losses range.
std::vector<WeightedPhone> kinds_of_phone(const LossModel& loss, double from, double to);

// Phones whose weighted failures add up to no less than the mean over the judged ones, whatever the
// plan. Every spot is among them. A range is cut into stretches, and each is charged with its worse
// end. A stretch is a twentieth as wide as it is far from the worst seat, so even a cliff in the
// failure is overstated by little.
std::vector<WeightedPhone> judged_phones(const Group& group);

// The judged phones of a range in a few wide stretches, whose sum is no less. Empty unless each is
// sure to fail no more often than the one before it.
std::vector<WeightedPhone> in_wider_stretches(std::span<const WeightedPhone> judged);

}  // namespace layercast::inline planner
