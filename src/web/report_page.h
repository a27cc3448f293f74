// The page that shows a verdict.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "results/verdict.h"

namespace layercast {

// All that the page draws, as web/report_types.d.ts describes it. With Extent::kSoFar, the page
// shows a run in progress, and keeps asking its server for more.
nlohmann::ordered_json report_data(const RunSettings& settings, const Verdict& verdict,
                                   Extent extent);

std::string report_page(const nlohmann::ordered_json& data);

}  // namespace layercast
