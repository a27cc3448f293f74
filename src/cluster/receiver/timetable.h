// When hosts and receivers deal with a segment, in run time.
//
//   start        opening      block end   deadline
//     |--------- on air ----------|-- margin --|--- kSealDelay ---| sealed
//                   |-------- its turn --------|
//
// Phones are played from the opening to the deadline. A segment's turn is part of that time. It
// ends at the deadline or with the next block, whichever comes first, and is as long as
// `deadline_ms` or a frame, whichever is less. So turns never overlap, and a spread does not widen
// them. Absence is judged by turns, and not by what was decoded. A batch is sealed kSealDelay after
// the turn, or after the deadline if some phone is still decoding.
#pragma once

#include <cstdint>

#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline receiver {

inline constexpr Duration kSealDelay = std::chrono::milliseconds(250);
// The ring's bell ends that sleep.
inline constexpr Duration kWaitForSchedule = std::chrono::seconds(10);

struct Interval {
  Duration from{};
  Duration to{};
};

// The first segment that begins after `time`, or the number of segments if there is none.
std::uint32_t first_segment_after(const Scenario& scenario, Duration time);

// The same for the first whose block begins after `time`. A head start may put that before its
// frame.
std::uint32_t first_block_after(const Scenario& scenario, Duration time);

// A layer that is verified later does not count. A reading of the run time is never exact, so it
// can confirm only a decode that had a little time to spare.
Duration last_decode_time(const Scenario& scenario, std::uint32_t segment);

Interval turn_of(const Scenario& scenario, std::uint32_t segment);

// A cohort that loses its core waits for every other receiver there, and its margin runs meanwhile.
// So where a machine has too many for that, they take turns in this many waves.
std::uint32_t waves_for(const Scenario& scenario, std::uint32_t receivers, double cores);

// For how long one receiver waits for another, and how long a cohort may book a lane or a core.
Duration patience_in(const SegmentTimes& times);
Duration longest_booking(const SegmentTimes& times);

// From the start of one wave to that of the next.
Duration wave_length(const SegmentTimes& times, std::uint32_t waves);

// From a block's opening until the wave of the receiver with this number in the run. Each segment
// begins with another wave. Neighbours hold phones of one group, which may all be dear, so their
// waves lie far apart.
Duration wave_delay(const Scenario& scenario, std::uint32_t waves, std::uint32_t number,
                    std::uint32_t segment);

}  // namespace layercast::inline receiver
