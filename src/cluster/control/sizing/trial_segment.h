#pragma once

#include <cstdint>

#include "cluster/control/sizing/phone_weights.h"
#include "cluster/receiver/ring.h"
#include "core/coding/encoder.h"
#include "core/coding/scratch.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline control {

// What the mean phone takes in one segment.
struct PhoneCost {
  Duration cpu{};
  // The same, as a share of a frame. Sizing lowers it by DearestPlans::stretch_share.
  double cores = 0;
  Duration yardstick{};  // What a Yardstick took between them, on average.
};

struct TrialSize {
  std::uint32_t phones = 0;  // On each thread, dealt evenly from the crowd.
  std::uint32_t threads = 1;
};

// Writes its whole block.
void publish(const EncodedSegment& segment, RingWriter& ring);

// Plays one segment as receivers do, cohort after cohort, but as fast as the CPU goes.
PhoneCost time_segment(const Scenario& scenario, const EncodedSegment& segment,
                       const PhoneWeights& weights, const TrialSize& size);

// Whether some receiver gets just one, of so many phones.
inline bool leaves_a_phone_alone(std::uint32_t phones, double receivers) {
  return phones < 2 * receivers;
}

// The CPU time of the dearest of many phones from each group, as the first that a receiver plays
// in the segment. That one also draws the rows. A phone that has its receiver to itself is lean.
Duration time_dearest_phone(const Scenario& scenario, const EncodedSegment& segment,
                            Scratch scratch);

}  // namespace layercast::inline control
