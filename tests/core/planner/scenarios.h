// Scenarios for the planner's tests.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/planner/run/best_packets.h"
#include "core/scenario/load.h"

namespace layercast {

inline Scenario example(const std::string& name, const std::vector<std::string>& settings = {},
                        std::optional<std::uint32_t> phones = {}) {
  return load_with_best_packets({.file = Path(LAYERCAST_EXAMPLES) / (name + ".toml"),
                                 .phones = phones,
                                 .settings = settings})
      .scenario;
}

// A large group that is promised every layer, in small packets.
inline Scenario one_group(const std::vector<std::uint32_t>& source_packets, const LossModel& loss,
                          std::uint32_t budget) {
  Scenario scenario{.name = "One group", .packet_bytes = 16, .budget = budget};
  LayerSizes& sizes = scenario.video.sizes.emplace_back();
  for (const std::uint32_t packets : source_packets) {
    sizes.push_back(packets * scenario.packet_bytes);
  }
  scenario.groups.push_back(
      {.name = "all", .phones = 10'000, .target_layer = scenario.video.layers(), .loss = loss});
  return scenario;
}

inline LossModel independent(double loss) { return {IndependentLoss{{loss, loss}}}; }

inline LossModel fades(double loss, double burst_ms) {
  return {TimedBursts{{loss, loss}, burst_ms}};
}

// Ten seconds in which every 97th packet is lost, and one run of `outage` packets.
inline LossModel trace_with_outage(std::size_t outage) {
  std::vector<std::uint8_t> lost(1000);
  for (std::size_t packet = 0; packet < lost.size(); ++packet) {
    lost[packet] = packet % 97 == 96 || packet < outage ? 1 : 0;
  }
  return {TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))}, 10}};
}

}  // namespace layercast
