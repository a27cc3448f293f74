// What a plan costs, as `plan` and sweeps both give it.
#pragma once

#include <nlohmann/json.hpp>

#include <span>

#include "core/planner/report/comparison.h"

namespace layercast::inline results {

// `carrier_share` and `mhz` of so many slots. Each is null where it is not known.
nlohmann::ordered_json carrier_json(const Scenario& scenario, std::optional<std::uint32_t> slots);

nlohmann::ordered_json rivals_json(const Scenario& scenario, std::span<const Comparison> rivals);

}  // namespace layercast::inline results
