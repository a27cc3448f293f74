#pragma once

#include <cstdint>
#include <string>

#include "core/scenario/scenario.h"
#include "os/clock.h"

namespace layercast::inline host {

inline constexpr std::uint32_t kSegmentsToResume = 2;

// The CPU time that it takes to start receivers. Unlike the time on the clock, it does not depend
// on what else the machine was doing when it was measured.
struct StartCost {
  Duration set_up{};  // Once.
  Duration fork{};    // For each, one after another.
  Duration own{};     // For each, side by side.
};

// How many receivers that die together are back within kSegmentsToResume. At least 1.
std::uint32_t most_to_restart(const StartCost& cost, const Scenario& scenario, double cores);

// What a user can do if a host has more than that.
std::string remedy_for_restarts(std::uint32_t most);

}  // namespace layercast::inline host
