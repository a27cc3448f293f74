// How the operator learns the state of every node.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cluster/control/sizing/resources.h"
#include "cluster/control/status/disk_watch.h"
#include "cluster/control/status/trial.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"

namespace layercast::inline control {

// Towers and hosts are set up for one run at a time. Members and collectors serve any.
inline bool follows_runs(RoleKind role) {
  return role == RoleKind::kTower || role == RoleKind::kHost;
}

// A node's end. Each operator hears of the trial that it last ordered, and of no other's.
class StatusService {
 public:
  StatusService(const NodeContext& context, Role& role);

 private:
  struct Trial {
    bool is_timing = false;  // By its last order.
    TrialResult result;      // Of the last that was carried out.
  };
  struct Caller {
    std::unique_ptr<Link> link;
    std::shared_ptr<Trial> trial;
    std::string told;
  };

  void publish();
  void hear_order(Caller& caller, std::string_view message);
  void carry_out(const TrialOrder& order, const std::shared_ptr<Trial>& trial);

  const NodeContext& context_;
  const Role& role_;
  const std::uint64_t start_;
  const std::uint32_t hosts_;
  Gauge& ready_ = context_.metrics.gauge("ready", "1 while this node could serve a run");
  Resources resources_;
  DiskWatch disk_{context_.loop, context_.data_directory};
  std::optional<double> last_cores_;
  // One that no caller follows stays until the next is ordered, since its link may open again.
  std::map<RunId, std::shared_ptr<Trial>> trials_;
  std::list<Caller> callers_;
  Subscription service_;
  Subscription beat_;
  std::optional<Worker> worker_;  // From the first trial on.
};

struct NodeState {
  Node node;
  bool reachable = false;
  // The rest is the last that was heard. `start` is 0 until then, and differs for each start.
  std::uint64_t start = 0;
  std::uint32_t pid = 0;
  Path data_directory;
  RoleStatus status;
  // Why it was refused, if it runs another version.
  std::string conflict;
  // Its layout lacks hosts whose addresses the operator's has.
  bool is_misled = false;
  TrialResult trial;
  std::optional<Resources> resources;
  bool is_struck = false;  // By its supervisor's word, if that was asked.
  Duration silence{};      // Before its link last closed.
};

inline constexpr const char* kMisled =
    "it was started with a cluster.toml that lacks some hosts; give it the current one, and start "
    "it again";

// The operator's end.
class StatusMonitor {
 public:
  using Changed = std::function<void(const NodeState& before, const NodeState& now)>;

  StatusMonitor(Network& network, const Layout& layout, Changed changed = {});

  // In the layout's order.
  const std::vector<NodeState>& nodes() const { return nodes_; }

  // To every tower and host, now or once it is reached. An order that stands is not replaced.
  void order_trial(const TrialOrder& order);
  void withdraw_trial() { order_.clear(); }
  // To one of nodes(), if it is within reach.
  void order_once(std::size_t node, const TrialOrder& order);

 private:
  void hear(NodeState& state, std::string_view message);
  void update(NodeState& state, NodeState now);
  void send_order(std::size_t node);

  Changed changed_;
  const std::uint32_t hosts_;
  std::string order_;
  std::vector<NodeState> nodes_;
  std::vector<std::unique_ptr<Link>> links_;
};

}  // namespace layercast::inline control
