// What a plan costs, as `plan` and sweeps both give it.
#pragma once

#include <nlohmann/json.hpp>

#include <span>

#include "core/planner/report/comparison.h"

namespace layercast::inline results {

// `carrier_share` and `mhz` of a budget. Each is null where it is not known.
nlohmann::ordered_json carrier_json(const Scenario& scenario, std::optional<std::uint32_t> slots);

// Its packets over its source packets, less 1. Nothing for a layer that is empty or not sent.
std::optional<double> fec_overhead(const LayerAllocation& layer);

nlohmann::ordered_json rivals_json(const Scenario& scenario, std::span<const Comparison> rivals);

// From a picture's leaving the encoder to its segment's deadline, at most. The segment is gathered
// for its own length, and then has its frame and the time allowed after that.
std::uint64_t viewer_delay_ms(const Scenario& scenario);

// The delay profile that the phones meet, and whether the promise holds under the others too.
nlohmann::ordered_json profile_json(const LossModel& model);

}  // namespace layercast::inline results
