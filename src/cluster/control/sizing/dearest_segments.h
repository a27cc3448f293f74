// Finds the segments in which phones cost most, by playing some. No rule could tell: more bytes or
// more loss make a phone dearer only until it gives a layer up. See
// journal/decisions/dearest-segments.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "core/phone/phone.h"
#include "core/planner/planner.h"

namespace layercast::inline control {

struct DearestSegments {
  std::vector<std::uint32_t> for_the_crowd;  // A few, with the dearest first.
  std::uint32_t for_a_phone = 0;             // Of whichever group is dearest.
  // The mean phone's in each segment, by the most alike that was played. Those that were thinned
  // out of a very long run count as the next that was not.
  std::vector<double> costs;
};

// What it costs in all to play these phones, in any unit.
using Meter = std::function<double(Phones& tuned, std::span<const std::uint32_t> phones)>;

double cpu_seconds_to_play(Phones& tuned, std::span<const std::uint32_t> phones);

// The mean of a few hundred from all groups.
double cost_of_a_phone(const Planner& planner, std::uint32_t segment, const Meter& meter);

// Plays phones of every group under each set of moves and events, and at a spread of sizes and
// shared fades that is densest where they are dear. After so much CPU time, that spread is cut to a
// few segments.
DearestSegments find_dearest_segments(const Planner& planner,
                                      const Meter& meter = cpu_seconds_to_play,
                                      Duration patience = std::chrono::seconds(2));

}  // namespace layercast::inline control
