#pragma once

#include <nlohmann/json_fwd.hpp>

#include "results/verdict.h"

namespace layercast {

// The verdict as --json prints it. No share is rounded, and one of nothing is null.
nlohmann::ordered_json verdict_json(const RunSettings& settings, const Verdict& verdict);

// The fields that describe any set of outcomes there.
nlohmann::ordered_json counts_json(const Scenario& scenario, const Counts& counts);

}  // namespace layercast
