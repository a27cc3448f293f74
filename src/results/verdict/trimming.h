// What is said of a cap and of the bytes that it cuts, before a run and after it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "core/scenario/scenario.h"

namespace layercast::inline results {

// Nothing if no segment is cut.
std::optional<std::string> trimming_note(const Scenario& scenario);

// The share of this segment's bytes that the cap keeps, and a line on it unless that is all.
double bytes_kept_in(const Scenario& scenario, std::uint32_t segment);
std::string cut_text(const Scenario& scenario, std::uint32_t segment);

// A plan's lines on what its cap may cut, and does. None without a cap.
std::string cap_text(const Scenario& scenario);

// As in docs/json.md. Null without a cap.
nlohmann::ordered_json trimmed_json(const Scenario& scenario);

}  // namespace layercast::inline results
