// When hosts and receivers deal with a segment, in run time.
//
//   start                     block end   deadline
//     |--------- on air ----------|-- margin --|--- kSealDelay ---| sealed
//                   |-------- its turn --------|
//
// A segment's turn is when its phones do most of their decoding. It ends at the deadline or with
// the next block, whichever comes first, and is as long as `deadline_ms` or a frame, whichever is
// less. So turns never overlap, and a spread does not widen them. Absence is judged by turns, and
// not by what was decoded.
#pragma once

#include <cstdint>

#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline receiver {

inline constexpr Duration kSealDelay = std::chrono::milliseconds(250);
// Every receiver looks at a block within this time of its end, so that a stall of 50 ms there costs
// only the phones that needed its last slots.
inline constexpr Duration kLastEarlyLook = std::chrono::milliseconds(60);

struct Interval {
  Duration from{};
  Duration to{};
};

// The first segment that begins after `time`, or the number of segments if there is none.
std::uint32_t first_segment_after(const Scenario& scenario, Duration time);

Interval turn_of(const Scenario& scenario, std::uint32_t segment);

// When a receiver of so many phones next looks at a block that is not complete, and at the latest
// its deadline. Work waits for the next look, so for thousands of phones the wait is at most a
// sixteenth of the segment's time, and in its last frame a quarter of the time then left.
Duration next_look(const Scenario& scenario, std::uint32_t phones, std::uint32_t segment,
                   Duration now);

// For Phones::hurry(), once a block has come up to this slot. It falls as the deadline nears, since
// work that is put off must then fit in ever less time.
double spare_wanted(const Timeline& timeline, std::uint32_t slot);

}  // namespace layercast::inline receiver
