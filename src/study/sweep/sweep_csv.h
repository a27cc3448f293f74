#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace layercast::inline sweep {

// One row for each point of Sweep::findings(). The varied keys come first. A field of a list's
// item is headed as in "groups.concourse.predicted" or "layers.1.packets". A cell is empty where
// the point has no such value, and no text in it can be taken for a formula.
std::string to_csv(const nlohmann::ordered_json& points);

}  // namespace layercast::inline sweep
