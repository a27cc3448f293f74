#pragma once

#include <memory>
#include <thread>

#include "cluster/node/role.h"

namespace httplib {
class Server;
}

namespace layercast::inline node {

// Serves /metrics on the node's metrics port, from its own threads: over plain HTTP on loopback,
// and elsewhere over mutual TLS with the cluster's keys.
class MetricsPage {
 public:
  // Throws MachineFailure if the port is taken.
  explicit MetricsPage(const NodeContext& context);
  ~MetricsPage();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
  Subscription refresh_;
};

}  // namespace layercast::inline node
