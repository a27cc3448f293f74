#pragma once

#include <nlohmann/json_fwd.hpp>

#include "results/verdict/verdict.h"

namespace layercast::inline results {

// The verdict as --json prints it. No share is rounded, and one of nothing is null.
nlohmann::ordered_json verdict_json(const RunSettings& settings, const Verdict& verdict);

// The fields that describe any set of outcomes there, and a band of phones.
nlohmann::ordered_json counts_json(const Scenario& scenario, const Counts& counts);
nlohmann::ordered_json band_json(const Scenario& scenario, const BandTally& band);

nlohmann::ordered_json viewer_json(const std::optional<Viewer>& viewer);

}  // namespace layercast::inline results
