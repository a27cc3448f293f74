#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <vector>

#include "cluster/control/registry/registry_link.h"
#include "cluster/control/registry/way_probe.h"

namespace layercast::inline control {

// A tower, a host or the operator stays linked to one registry, and takes its word. What it learns
// shows in Node::latest() of the layout's nodes.
class RegistryFollower {
 public:
  // To the nodes that have not moved. The operator's layout may have its own, such as tunnels.
  enum class Ways { kShared, kOwn };

  // `self` is null for a supervisor and for the operator.
  RegistryFollower(Loop& loop, Network& network, const Layout& layout, const Node* self,
                   Ways ways = Ways::kShared);

 private:
  void tend();
  void hear(const RegistryEntry& entry);

  Loop& loop_;
  Network& network_;
  const Layout& layout_;
  const Node* self_;
  const Ways ways_;
  std::vector<Node> keepers_;  // In the order in which they are tried.
  std::list<RegistryLink> links_;
  bool was_linked_ = false;
  std::map<const Node*, WayProbe> probes_;
  Subscription first_search_;
  Subscription beats_;
};

}  // namespace layercast::inline control
