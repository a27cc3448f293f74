#pragma once

#include <string>

#include "base/files.h"
#include "tower/tower.h"

namespace layercast {

struct NodeRequest {
  Path cluster;
  std::string name;
  Path data_directory;
  bool failed_before = false;
  TowerOptions tower;
};

// Makes this process the node, until SIGTERM or SIGINT. SIGUSR1 cuts its network, and SIGUSR2
// heals it.
void run_node(const NodeRequest& request);

}  // namespace layercast
