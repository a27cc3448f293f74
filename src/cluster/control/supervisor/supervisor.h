// On a cluster of machines, each node has a supervisor: its parent process, which starts it again
// when it dies, and strikes it with the scenario's faults on the operator's order.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/control/supervisor/node_process.h"
#include "core/base/error.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline control {

// Makes this process the node's supervisor, until SIGTERM or SIGINT.
ExitStatus supervise_node(NodeRequest request);

// A host with no supervisor gets a process that tells the collectors what one would, until shortly
// after the result is closed. Call it before any thread is made.
[[nodiscard]] Descriptor accompany_if_needed(const NodeRequest& request);

// The operator's links to all supervisors.
class SupervisorLinks {
 public:
  // Keeps a reference to the layout.
  SupervisorLinks(Network& network, const Layout& layout);
  SupervisorLinks(const SupervisorLinks&) = delete;
  SupervisorLinks& operator=(const SupervisorLinks&) = delete;

  // Whether an earlier run's fault has struck the node, and is still to be lifted.
  bool is_struck(const Node& node) const { return !serial_ && struck_.contains(node.name()); }
  bool has_met_faults() const { return !struck_.empty() || !held_.empty(); }
  // From now on each that is reached lifts the faults of a run whose operator has gone.
  void lift_faults(const std::set<RoleKind>& except = {});
  // Whether the node's supervisor answered that by keeping its fault.
  bool is_held(const Node& node) const;
  // From now on they take faults for the run with this serial, and for no earlier one.
  void claim(std::uint64_t serial);

  // Whether the order could be sent. The fault is lifted at `latest_end`, if not before.
  bool strike(const Fault& fault, RunId run, Instant last_deadline, Instant latest_end);
  // If not, the node's supervisor may have been restarted, or have obeyed another run.
  bool in_touch_since(const std::string& node, Instant since) const;

 private:
  void greet(Link& link) const;

  const Layout& layout_;
  std::optional<std::uint64_t> serial_;
  std::set<std::string> spared_;  // These are not greeted yet.
  std::set<std::string> struck_;
  std::set<std::string> held_;
  std::map<std::string, std::unique_ptr<Link>> links_;
};

}  // namespace layercast::inline control
