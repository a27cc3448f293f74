// The operator's links to every node, and what it asks of them before air time.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/control/deal/dealer.h"
#include "cluster/control/status/readiness.h"
#include "cluster/control/stop_request.h"
#include "cluster/feed/clock/timekeeper.h"
#include "core/base/progress.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline control {

struct RehearsalOptions {
  // How long to wait for the nodes before air time, and for the reports after it.
  Duration patience{};
  Progress progress = no_progress;
  // Told what the user should know as it happens.
  std::function<void(const std::string& news)> announce;
};

// Its calls run the loop. They throw MachineFailure if too few nodes come in time, if one meets an
// obstacle, or on SIGINT, SIGTERM or SIGHUP.
class ClusterSession {
 public:
  // It goes on without so many `spare_hosts`, if they are still away a few seconds after the rest.
  ClusterSession(const ClusterDirectory& cluster, RehearsalOptions options,
                 std::uint32_t spare_hosts);

  // Stores nothing, and leaves an earlier run on air.
  HostSpeeds time_hosts(const Planner& planner, std::optional<std::uint32_t> receivers_per_host);

  // Makes this the cluster's run, and waits for the nodes. Returns the hosts of its deal that did
  // not get ready: unless there are none, another run must take its place.
  std::vector<std::uint32_t> prepare(const RunSettings& settings);

  // Run time 0 of the prepared run is this instant.
  void start_at(Instant start) { timekeeper_.start_at(stage_.run, start); }
  bool all_ready() const { return state().ready == nodes().size(); }
  // From now on. An empty function ends that.
  void tell_changes(StatusMonitor::Changed changed) { changed_ = std::move(changed); }

  const std::vector<NodeState>& nodes() const { return monitor_.nodes(); }
  const ClusterDirectory& cluster() const { return cluster_; }
  const RehearsalOptions& options() const { return options_; }
  const StopRequest& stop() const { return stop_; }
  Loop& loop() { return loop_; }
  Network& network() { return network_; }

 private:
  // Throws if there is an obstacle: it will not go away by itself.
  Readiness unhindered_state() const;
  Readiness state() const { return readiness(nodes(), stage_); }
  // Asks `done` every 20 ms.
  void await(const std::function<bool()>& done);
  Readiness gather(std::string_view task);
  void publish(const RunSettings& settings);

  const ClusterDirectory& cluster_;
  const RehearsalOptions options_;
  Loop loop_;
  const StopRequest stop_{loop_};
  Network network_;
  Timekeeper timekeeper_{network_, cluster_.layout()};
  StatusMonitor::Changed changed_;
  StatusMonitor monitor_;
  StartStage stage_;
  bool gathered_before_ = false;
};

}  // namespace layercast::inline control
