// The certifier: whether a run's cases fail rarely enough, by proof or with 99.9% confidence.
//
//   layers that meet a trace   --> a proof over every offset            trace_cover.h
//   the others, for each phone --> the recursion, and a sample          phone_sample.h
//   that may be the worst          that grows until it decides          probability/estimate.h
//
// Its phones and paths follow from the cases' key. So they are never the search's, each attempt has
// its own, and one plan always gets the same answer.
#pragma once

#include <span>

#include "core/planner/channels/phone_sets.h"
#include "core/planner/evaluation/cases.h"
#include "core/planner/probability/certainty.h"

namespace layercast::inline planner {

// How many paths may go into telling a failure from a limit that it is near.
enum class Effort { kUsual, kThorough };

// It ends as soon as the bound is within `limit`, or plainly never will be.
struct Inquiry {
  double limit = 0;
  // Whether to go on where a loose bound would have done.
  bool tight = false;
  Effort effort = Effort::kUsual;
  // Unless 0, the answer only steers, and rests on about so many picks whatever comes of them.
  std::size_t steering_picks = 0;
  // About the chance of the failures that matter.
  double rarity = limit;
};

// For the worst of the phones that this one stands for.
Finding certify_worst(const Cases& cases, const PhoneModel& phone, const Inquiry& inquiry);

// For the weighted sum of the means over the phones that these stand for.
Finding certify_mean(const Cases& cases, std::span<const WeightedPhone> phones,
                     const Inquiry& inquiry);

// For the weighted sum of just these phones, over all offsets in their traces.
Finding certify_as_given(const Cases& cases, std::span<const WeightedPhone> phones,
                         const Inquiry& inquiry);

}  // namespace layercast::inline planner
