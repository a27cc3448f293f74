// A cluster's keys and ports on loopback, for tests that run nodes inside their own process.
#pragma once

#include <string>

#include "cluster/layout/loopback.h"
#include "cluster/node/role.h"
#include "support/temporary_directory.h"

namespace layercast {

// Long enough for any wait on a loaded machine. A passing test never waits it out.
inline constexpr Duration kPatience = std::chrono::seconds(60);

struct TestCluster {
  explicit TestCluster(std::uint32_t hosts = 1) : ports(hosts) {}

  const Layout& layout() const { return directory.layout(); }
  const Node& node(const std::string& name) const { return *layout().find(name); }

  TemporaryDirectory root;
  LoopbackLayout ports;
  ClusterDirectory directory = ClusterDirectory::create(root / "cluster", ports.layout());
  Loop loop;
};

// One start of a node. Destroying it and its role is a crash; the next start finds the same disk.
struct TestNode {
  TestNode(TestCluster& cluster, const std::string& name)
      : network(cluster.loop, cluster.directory.keys_of(name)),
        context{.layout = cluster.layout(),
                .self = cluster.node(name),
                .keys = cluster.directory.keys_of(name),
                .data_directory = cluster.root / name,
                .loop = cluster.loop,
                .network = network,
                .metrics = metrics} {
    make_directory(context.data_directory);
    network.listen(context.self);
  }

  Network network;
  Metrics metrics;
  NodeContext context;
};

}  // namespace layercast
