// The segments in which events and shared fades may make phones dearest.
#pragma once

#include <cstdint>
#include <set>

#include "core/planner/planner.h"

namespace layercast::inline control {

// The largest segment of each kind of weather. A very long run is sampled, with every event.
std::set<std::uint32_t> largest_in_each_weather(const Planner& planner);

}  // namespace layercast::inline control
