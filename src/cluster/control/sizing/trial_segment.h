#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/receiver/ring.h"
#include "core/coding/encoder.h"
#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline control {

// What the mean phone takes in one segment.
struct PhoneCost {
  Duration cpu{};
  // The share of a core with which it meets its deadlines, since work cannot be done before the
  // slots that it needs have come.
  double cores = 0;
};

struct TrialSize {
  std::uint32_t phones = 0;  // On each thread, dealt evenly from the crowd.
  std::uint32_t threads = 1;
};

void publish(const EncodedSegment& segment, RingWriter& ring);

// Plays one segment as receivers do, cohort after cohort, but as fast as the CPU goes.
PhoneCost time_segment(const Scenario& scenario, const EncodedSegment& segment,
                       const TrialSize& size);

// Work for one segment that can begin at this run time.
struct Release {
  Duration at{};
  Duration cpu{};
};

// The least share of a core that gets segment 0's work done by its deadline, and likewise for all
// segments: the highest ratio of the work that is both released and due within an interval to its
// length (Baruah, Rosier and Howell, 1990).
double cores_needed(const SegmentTimes& times, std::span<const Release> work);

}  // namespace layercast::inline control
