// What is said of the segments in which a target is not sent, before a run and after it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>

#include "core/planner/report/peaks.h"

namespace layercast::inline results {

// Such as "segments 4-9, 12".
std::string describe(const Shedding& shed);

// `shed` has one for each group. Nothing if no target is shed.
std::optional<std::string> shedding_note(const Scenario& scenario, std::span<const Shedding> shed);

// A `shed` of docs/json.md.
nlohmann::ordered_json shedding_json(const Shedding& shed);

}  // namespace layercast::inline results
