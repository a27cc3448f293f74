// Bounds the failure between two losses of a chain that alternates, where more loss may be better.
//
// Only p, the chance that a burst begins, differs. A path's chance is p^a (1 - p)^b / (p + r) times
// a constant, with a + b at most the n slots that the block spans. Let logit p lie a share s of the
// way from logit p0 to logit p1. Then p = p0^(1-s) p1^s / Z, and 1 - p likewise, where Z is at
// least the square of Bhattacharyya's coefficient B = sqrt(p0 p1) + sqrt((1 - p0) (1 - p1)). Summed
// over the paths, by the inequality of the means:
//
//   failure(p) <= margin ((1 - s) failure(p0) + s failure(p1)),
//   margin = B^(-2n) (p1 + r) / (p0 + r).
//
// A stretch is halved until its margin is small, so a range takes some sqrt(n) phones.
#pragma once

#include <vector>

#include "core/planner/channels/phone_sets.h"

namespace layercast::inline planner {

// Whether it stands for lower placements that may do worse than it does.
bool stands_for_alternating(const PhoneModel& phone);

// No placement that it stands for fails more often than the worst of these, times its weight.
std::vector<WeightedPhone> above_worst_of_range(const UsedSlots& slots, const PhoneModel& phone);

// Their weighted failures add up to no less than the mean over those placements.
std::vector<WeightedPhone> above_mean_of_range(const UsedSlots& slots, const PhoneModel& phone);

}  // namespace layercast::inline planner
