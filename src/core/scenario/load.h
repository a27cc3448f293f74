// Reads a scenario file.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// A scenario file, and what the command line changes in it.
struct ScenarioRequest {
  Path file;
  std::optional<std::uint32_t> segments;
  std::optional<std::uint32_t> phones;
  std::optional<std::uint64_t> seed;
  std::vector<std::string> settings;  // Each is KEY=VALUE.
  bool assume_independent = false;
  bool best_effort = false;
  // The planner sees the channels as the file has them.
  bool freeze = false;
  // The KEY=VALUE of one point of a sweep, applied after `settings`.
  std::vector<std::string> varied;
};

struct LoadedScenario {
  Scenario scenario;
  // What the user should know about the input, such as that a trace is too short.
  std::vector<std::string> notes;
};

// Throws BadInput that names the key, the line and the cause.
LoadedScenario load_scenario(const ScenarioRequest& request);

}  // namespace layercast::inline scenario
