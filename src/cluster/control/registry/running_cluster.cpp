#include "cluster/control/registry/running_cluster.h"

namespace layercast::inline control {

RunningCluster::RunningCluster(const Path& path)
    : ClusterDirectory(open(path)), thread_([this] { loop_.run(); }) {}

RunningCluster::~RunningCluster() {
  // A stop that came before the loop ran would be forgotten.
  loop_.post([this] { loop_.stop(); });
  thread_.join();
}

}  // namespace layercast::inline control
