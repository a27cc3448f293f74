// How the operator learns the state of every node.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/node/role.h"

namespace layercast::inline control {

// A node's end.
class StatusService {
 public:
  StatusService(const NodeContext& context, Role& role);

 private:
  void publish();

  const NodeContext& context_;
  const Role& role_;
  const std::uint64_t start_;
  std::string published_;
  std::list<std::unique_ptr<Link>> links_;
  Subscription service_;
  Subscription beat_;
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
};

// The operator's end.
class StatusMonitor {
 public:
  using Changed = std::function<void(const NodeState& before, const NodeState& now)>;

  StatusMonitor(Network& network, const Layout& layout, Changed changed);

  // In the layout's order.
  const std::vector<NodeState>& nodes() const { return nodes_; }

 private:
  void hear(NodeState& state, std::string_view message);
  void update(NodeState& state, NodeState now);

  Changed changed_;
  std::vector<NodeState> nodes_;
  std::vector<std::unique_ptr<Link>> links_;
};

}  // namespace layercast::inline control
