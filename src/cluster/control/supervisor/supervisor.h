// On a cluster of machines, each node has a supervisor: its parent process, which starts it again
// when it dies, and strikes it with the scenario's faults on the operator's order.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/control/supervisor/node_process.h"
#include "core/base/error.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"
#include "results/format/fault_record.h"

namespace layercast::inline control {

// Makes this process the node's supervisor, until SIGTERM or SIGINT.
ExitStatus supervise_node(NodeRequest request);

// A host with no supervisor gets a process that tells the collectors what one would, until shortly
// after the result is closed. Call it before any thread is made.
[[nodiscard]] Descriptor accompany_if_needed(const NodeRequest& request);

// Puts a host whose supervisor could not start on the roll, or it would pass for a machine that was
// taken away. It takes up to a second, and throws nothing.
void show_failed_supervisor(const NodeRequest& request);

// One of the scenario's faults, as it is ordered.
struct Strike {
  std::uint32_t index = 0;
  FaultKind kind = FaultKind::kRestart;
  Duration length{};
  Duration to_last_block{};  // To its end.
  Duration to_last_deadline{};
};

// The operator's links to all supervisors.
class SupervisorLinks {
 public:
  using Recorded = std::function<void(const std::string& node, const FaultRecord& record)>;

  SupervisorLinks(Network& network, const Layout& layout);
  SupervisorLinks(const SupervisorLinks&) = delete;
  SupervisorLinks& operator=(const SupervisorLinks&) = delete;

  // Whether a fault has held the node since these links were made.
  bool was_struck(const Node& node) const { return struck_.contains(node.name()); }
  bool has_met_faults() const { return !struck_.empty(); }
  // The same, until they are asked to lift faults.
  bool is_struck(const Node& node) const { return !serial_ && was_struck(node); }
  // Whether a fault holds it whose operator is still there.
  bool is_held(const Node& node) const;
  // A run whose fault holds a node and whose time is not up, with the seconds that it has left.
  std::optional<std::pair<RunId, std::uint32_t>> striking_run() const;
  // How many are not within reach.
  std::size_t unheard() const;

  // From now on each that is reached lifts the faults of a run whose operator has gone.
  void lift_faults(const std::set<RoleKind>& except = {});
  // The same for those of any run.
  void stop_faults();
  // From now on they take faults for the run with this serial, and for no earlier one.
  void claim(std::uint64_t serial);
  // Whether `stop` has come since the claim. A host's word for that does not count.
  bool is_stopped() const;
  // The node of one within reach that still has a fault, or has not answered the claim.
  std::optional<std::string> yet_to_obey() const;

  // From now on orders are for this run. Each of its records is told, at least once.
  void follow(RunId run, Recorded recorded);
  // Tells the run time, and perhaps a fault. Returns whether that could be sent.
  bool send(const std::string& node, Duration now, const std::optional<Strike>& strike);

 private:
  struct State {
    std::uint64_t serial;
    bool is_struck;
    bool is_held;
    bool is_stopped;
    RunId run;
    std::uint32_t seconds_on_air;
  };
  struct Supervisor {
    RoleKind role = RoleKind::kHost;
    std::optional<State> state;  // While it is within reach.
    std::unique_ptr<Link> link;
  };

  void greet(const Supervisor& supervisor) const;
  void hear(Supervisor& supervisor, std::string_view message);

  std::optional<std::uint64_t> serial_;
  bool stops_ = false;
  std::set<RoleKind> spared_;  // These are not greeted yet.
  std::set<std::string> struck_;
  RunId run_ = 0;
  Recorded recorded_;
  std::map<std::string, Supervisor> supervisors_;
};

}  // namespace layercast::inline control
