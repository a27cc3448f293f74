// What is said of a cap and of the bytes that it cuts, before a run and after it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "core/scenario/scenario.h"

namespace layercast::inline results {

// Nothing if no segment is cut.
std::optional<std::string> trimming_note(const Scenario& scenario);

// The lines that give the cap and what it cuts. None without a cap.
std::string cap_text(const Scenario& scenario);

// An object of `cap` and `trimmed`, as in docs/cap.md. Both are null without a cap.
nlohmann::ordered_json trimming_json(const Scenario& scenario);

}  // namespace layercast::inline results
