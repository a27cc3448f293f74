#pragma once

#include <cstdint>

#include "cluster/receiver/ring.h"
#include "core/coding/encoder.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline control {

// What the mean phone takes in one segment.
struct PhoneCost {
  Duration cpu{};
  double cores = 0;  // The same, as a share of a frame.
};

struct TrialSize {
  std::uint32_t phones = 0;  // On each thread, dealt evenly from the crowd.
  std::uint32_t threads = 1;
};

// Writes its whole block.
void publish(const EncodedSegment& segment, RingWriter& ring);

// Plays one segment as receivers do, cohort after cohort, but as fast as the CPU goes.
PhoneCost time_segment(const Scenario& scenario, const EncodedSegment& segment,
                       const TrialSize& size);

// The CPU time of the dearest of a few phones from each group, each in a cohort of its own.
Duration time_dearest_phone(const Scenario& scenario, const EncodedSegment& segment);

}  // namespace layercast::inline control
