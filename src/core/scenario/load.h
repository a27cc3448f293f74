// Reads a scenario file.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

struct InputFiles;

// A scenario file, and what the command line changes in it.
struct ScenarioRequest {
  Path file;
  std::optional<std::uint32_t> segments;
  std::optional<std::uint32_t> phones;
  std::optional<std::uint64_t> seed;
  std::vector<std::string> settings;  // Each is KEY=VALUE.
  // Shows what a planner that ignores bursts costs. It is off, because groups then fall short. Turn
  // it on only to study that. It gains nothing that was measured. See journal/decisions/channel.md.
  bool assume_independent = false;
  // Gives a plan where the budget is too small, with as much bitrate as it can. It is off, because
  // that plan breaks promises. Turn it on to see by how much. Its gain is a run in place of a
  // refusal, and journal/decisions/planner-prices.md has its bitrates.
  bool best_effort = false;
  // The planner sees the channels as the file has them, which shows how a plan bears a wrong
  // forecast. It is off, because the plan then promises nothing for the true channels. Turn it on
  // to test a margin. No gain was measured. See journal/decisions/scenario-files.md.
  bool freeze = false;
  // The KEY=VALUE of one point of a sweep, applied after `settings`.
  std::vector<std::string> varied;
  // Requests that share this read each file once.
  std::shared_ptr<InputFiles> inputs;
};

struct LoadedScenario {
  Scenario scenario;
  // What the user should know about the input, such as that a trace is too short.
  std::vector<std::string> notes;
};

// Throws BadInput that names the key, the line and the cause. `choose` puts a standard carrier's
// packets into one of their shapes, as planner/run/best_packets.h does. Else they keep the
// sturdiest.
LoadedScenario load_scenario(const ScenarioRequest& request,
                             Scenario (*choose)(const Scenario&) = nullptr);

// Its player, with each KEY=VALUE applied. Throws BadInput for a key outside [player].
VideoPlayer changed_player(const Scenario& scenario, const std::vector<std::string>& settings);

}  // namespace layercast::inline scenario
