// What a scenario's keys mean and which values they take. A scenario file and a run's stored
// settings are both documents of this one schema, so both pass the same checks.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "core/scenario/scenario.h"
#include "core/scenario/setting.h"

namespace layercast::inline scenario {

// In the order of their enums.
inline constexpr std::array<std::string_view, 3> kSchemeNames{"auto", "systematic", "plain"};
inline constexpr std::array<std::string_view, 4> kFaultNames{"kill", "restart", "pause", "cut"};

// A table may have only one key from each of these sets.
inline constexpr std::array<std::string_view, 4> kVideoSources{"layer_kbps", "layer_packets",
                                                               "sizes", "files"};
inline constexpr std::array<std::string_view, 3> kLossSources{"loss", "gilbert_elliott", "trace"};
inline constexpr std::array<std::string_view, 4> kBurstSources{"burst_ms", "burst_packets",
                                                               "gilbert_elliott", "trace"};

// Reads the three values that stand for bulky data. A scenario file names other files there,
// and stored settings hold the data itself.
class Attachments {
 public:
  virtual ~Attachments() = default;
  virtual std::vector<LayerSizes> read_sizes(const Setting& sizes) = 0;
  virtual Video read_files(const Setting& files, std::uint32_t segments) = 0;
  // All of the table but its interval_ms.
  virtual LossTrace read_trace(const Setting& trace) = 0;
};

// Throws BadSetting.
Scenario read_scenario(const Setting& document, Attachments& attachments);

// The parts of read_scenario. Each relies on the fields that come before its own in Scenario.
Video read_video(const Setting& table, const Scenario& scenario, Attachments& attachments);
Coding read_coding(const Setting& table, const Scenario& scenario);
std::vector<Group> read_groups(const Setting& tables, const Scenario& scenario,
                               Attachments& attachments);

// The name of a scenario or a group: short UTF-8 text on one line.
bool is_name(const std::string& text);
std::string read_name(const Setting& name);

}  // namespace layercast::inline scenario
