#pragma once

#include <optional>

#include "cluster/net/page_server.h"
#include "cluster/node/role.h"

namespace layercast::inline node {

// Serves /metrics on the node's metrics port, from its own threads: over plain HTTP on loopback,
// and elsewhere over mutual TLS with the cluster's keys.
class MetricsPage {
 public:
  // Throws MachineFailure if the port is taken.
  explicit MetricsPage(const NodeContext& context);

 private:
  std::optional<PageServer> server_;
  Subscription refresh_;
};

}  // namespace layercast::inline node
