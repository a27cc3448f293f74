// The two things that `send` can put on a network.
#pragma once

#include <string>
#include <vector>

#include "cli/scenario_options.h"
#include "cli/send_station.h"

namespace layercast::inline cli {

// `names` are the --in.
ExitStatus send_encoders(const ScenarioOptions& options, const std::vector<std::string>& names,
                         const StationOptions& place);

ExitStatus send_rehearsal(const Path& cluster_directory, const StationOptions& place);

}  // namespace layercast::inline cli
