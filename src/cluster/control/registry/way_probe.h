#pragma once

#include <memory>

#include "cluster/net/network.h"

namespace layercast::inline control {

// The operator's cluster.toml and the nodes' own may differ about a node. The operator's may name a
// tunnel, or be out of date. This makes Node::latest() the one at which the node answers, and the
// operator's if it does at both.
class WayProbe {
 public:
  WayProbe(Network& network, const Node& node, const Location& theirs);
  WayProbe(const WayProbe&) = delete;
  WayProbe& operator=(const WayProbe&) = delete;

 private:
  std::unique_ptr<Link> own_;
  std::unique_ptr<Link> theirs_;
};

}  // namespace layercast::inline control
