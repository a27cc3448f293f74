// When hosts and receivers deal with a segment, in run time.
//
//   start                     block end   deadline
//     |--------- on air ----------|-- margin --|--- kSealDelay ---| sealed
//                   |-------- its turn --------|
//
// A segment's turn is when its phones do most of their decoding. It ends at the deadline or with
// the next block, whichever comes first, and is as long as `deadline_ms` or a frame, whichever is
// less. So turns never overlap, and a spread does not widen them. Absence is judged by turns, and
// not by what was decoded. A batch is sealed kSealDelay after the turn, or after the deadline if
// some phone is still decoding.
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

// A layer that is verified later does not count. A reading of the run time is never exact, so it
// can confirm only a decode that had a little time to spare.
Duration last_decode_time(const Scenario& scenario, std::uint32_t segment);

Interval turn_of(const Scenario& scenario, std::uint32_t segment);

// How often a receiver of so many phones plays a block, the last time when it is complete. Each
// look has a price of its own, which must stay small beside the phones' work.
std::uint32_t looks_per_block(std::uint32_t phones);

// When that receiver next looks at a block that is not complete, and at the latest its deadline.
// Looks come closer together towards the block's end, where the time to catch up runs out.
Duration next_look(const Scenario& scenario, std::uint32_t phones, std::uint32_t segment,
                   Duration now);

}  // namespace layercast::inline receiver
