#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "cluster/control/status/status.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

// Turns what the operator does and sees during a run into the run's log. Times are run time.
class EventLog {
 public:
  // Its node may fall silent before its supervisor answers.
  void ordered(const Fault& fault, Duration now);
  // As RunLog::add.
  bool recorded(std::span<const Fault> faults, const FaultRecord& record);
  void changed(const NodeState& before, const NodeState& after, Duration now);
  // Logs as pauses those that are new, unless an event of the node covers them. One that explains a
  // silence takes its place. Returns whether the log has changed.
  bool stood_still(const std::string& node, std::span<const Standstill> standstills);
  // To be called several times a second. A link that timed out while the operator itself stood
  // still says nothing of its node, unless it stays closed. Returns whether the log has changed.
  bool awake(Duration now);
  // Its links may have yet to open again.
  bool has_just_woken(Duration now) const;

  const RunLog& log() const { return log_; }

 private:
  // A scenario's fault explains a silence that begins soon after it.
  bool explained(const std::string& node, Duration now) const;
  void explain(const std::string& node, Duration end);
  void note_time(Duration now);
  void open_event(const std::string& node, Duration since);

  RunLog log_;
  std::optional<Duration> awake_at_;
  std::optional<Duration> woke_at_;  // After it last stood still.
  // The nodes that went out of reach just then, and when.
  std::map<std::string, Duration> doubted_;
  std::map<std::string, Duration> struck_until_;
  std::map<std::string, Duration> last_standstill_;  // When it ended.
  // For each node out of reach without a known reason, its event in the log.
  std::map<std::string, std::size_t> open_events_;
};

// The word that a scenario uses for it.
std::string_view name_of(FaultKind kind);

// The text of nodes.json: every node that has been heard, as it was last heard.
std::string nodes_json(std::span<const NodeState> nodes);

}  // namespace layercast::inline control
