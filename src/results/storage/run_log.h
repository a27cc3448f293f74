#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/scenario/scenario.h"
#include "results/format/fault_record.h"

namespace layercast::inline results {

// Something that befell a node.
struct NodeEvent {
  double at_s = 0;  // In run time.
  std::string node;
  std::string what;  // "kill", "restart", "pause" or "cut" from the scenario; or "died",
                     // "unreachable" or "pause", as seen.
  double for_s = 0;

  bool operator==(const NodeEvent&) const = default;
};

void to_json(nlohmann::ordered_json& json, const NodeEvent& event);
void from_json(const nlohmann::ordered_json& json, NodeEvent& event);

// What the command that drove the run knows.
struct RunLog {
  std::vector<NodeEvent> events;
  std::uint32_t node_restarts = 0;
  // Of every process. Absent while the run lasts, when the batches' own figures stand in.
  std::optional<double> cpu_seconds;
  std::string kernel;
  // Those that struck, and that it has not seen last their time, or to the end of the broadcast.
  std::uint32_t unfinished_faults = 0;
  // The latest record of each fault among the events, by its index. Release 0.6.0 kept none.
  std::map<std::uint32_t, FaultRecord> faults;
  // The command was interrupted, or the run stopped or replaced.
  bool was_cut_short = false;

  // Logs what a record says of one of the scenario's faults. Returns whether any of that is news.
  bool add(std::span<const Fault> scenario, const FaultRecord& record);

  bool operator==(const RunLog&) const = default;
};

}  // namespace layercast::inline results
