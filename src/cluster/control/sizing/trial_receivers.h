#pragma once

#include <cstdint>

#include "cluster/control/sizing/phone_weights.h"
#include "cluster/host/receivers/start_cost.h"
#include "core/coding/encoder.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline control {

inline constexpr double kReceiverBytes = 0.6e6;  // With one phone.

// The CPU time that a receiver takes beside what its phones would take in a large one.
struct ReceiverCost {
  // For each block: it wakes with cold caches, and reads the headers.
  Duration block{};
  StartCost start;
};

// How many phones each of so many receivers has in the sample.
double sampled_phones_each(std::uint32_t phones, double receivers);

// Starts a sample of so many `receivers` as real processes, and has them play the segment. It is
// their first, which is their dearest. All is zero if the machine refuses them: a host says why.
ReceiverCost time_receivers(const Scenario& scenario, const EncodedSegment& segment,
                            const PhoneWeights& weights, std::uint32_t receivers,
                            Duration of_a_phone);

}  // namespace layercast::inline control
