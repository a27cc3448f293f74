#pragma once

#include <string>
#include <vector>

#include "core/api/plan_state.h"
#include "support/temporary_directory.h"

namespace layercast {

// Renditions of 1,000, 2,000 and 4,000 bytes, each some group's target.
inline LoadedScenario three_renditions(const std::vector<std::string>& settings = {}) {
  const TemporaryDirectory directory;
  write_file(directory / "live.toml", R"(
    packet_bytes = 100
    budget = 130
    spread_ms = 500
    [video]
    layer_kbps = [8, 16, 32]
    renditions = true
    [[group]]
    name = "near"
    phones = 10
    target_layer = 3
    loss = 0.02
    [[group]]
    name = "middle"
    phones = 10
    target_layer = 2
    loss = 0.15
    [[group]]
    name = "far"
    phones = 10
    target_layer = 1
    loss = 0.35
  )");
  return load_scenario({.file = directory / "live.toml", .settings = settings});
}

}  // namespace layercast
