// What may befall a simulated match. The tests and bench/stand_in_survey share this list.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/standins/simulated_match.h"

namespace layercast {

struct Mishap {
  enum class Kind {
    // No phone has a reason to move.
    kHarmless,
    // There is room, so the limit on an outage holds.
    kCovered,
    // Faults follow each other, or no collector can act in time. The outage may be twice as long.
    kCompound,
    // The network is too slow for any limit. All must be played in the end.
    kTooSlow,
  };

  std::string name;
  Kind kind = Kind::kCovered;
  // It begins between 7 and 8 s, when all hosts are steady.
  std::function<void(SimulatedMatch&)> strike;
  std::function<void(MatchSetup&)> prepare = [](MatchSetup&) {};
  // Beside the lost hosts' phones: those of a slow home, or copies that no collector can release.
  bool leaves_more_guests = false;
};

const std::vector<Mishap>& mishaps();

// Long enough for all to settle.
inline constexpr Duration kLengthOfAMishap = std::chrono::seconds(22);

MatchFigures play(const Mishap& mishap, MatchSetup setup);

// Two segments, or 2 s if that is longer.
std::uint32_t segments_allowed_out(Duration frame);

}  // namespace layercast
