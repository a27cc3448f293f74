// What the operator believes of each role's status.
#include <gtest/gtest.h>

#include <set>

#include "cluster/control/status/status.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

struct ClaimsTheAir : Role {
  RoleStatus status() const override {
    return {.airing = {.next_slot = 9}, .serial = 9, .highest_serial = 9, .on_air = true};
  }
};

TEST(StatusRoles, OnlyATowerSaysWhatIsOnAir) {
  TestCluster cluster{1};
  for (const char* name : {"tower-1", "host-1", "collector-1", "store-1"}) {
    const Node& node = cluster.node(name);
    Network network(cluster.loop, cluster.directory.keys_of(name));
    network.listen(node);
    Metrics metrics;
    const NodeContext context{cluster.layout(), node,    {},     cluster.directory.path(),
                              cluster.loop,     network, metrics};
    ClaimsTheAir role;
    const StatusService service(context, role);
    Network user(cluster.loop, cluster.directory.keys_of(kOperator));
    NodeState heard;
    const StatusMonitor monitor(user, cluster.layout(),
                                [&](const NodeState&, const NodeState& now) { heard = now; });
    ASSERT_TRUE(cluster.loop.run_until([&] { return heard.reachable; }, kPatience));
    const bool is_tower = node.role == RoleKind::kTower;
    EXPECT_EQ(heard.status.serial > 0, is_tower) << name;
    EXPECT_EQ(heard.status.highest_serial > 0, is_tower) << name;
    EXPECT_EQ(heard.status.airing.next_slot > 0, is_tower) << name;
    EXPECT_EQ(heard.status.on_air, is_tower) << name;
  }
}

TEST(StatusTrials, EachOperatorKeepsTheResultOfItsOwn) {
  TestCluster cluster{1};
  TestNode host{cluster, "host-1"};
  ClaimsTheAir role;
  const StatusService service(host.context, role);
  Network user(cluster.loop, cluster.directory.keys_of(kOperator));
  const Layout only_host{.nodes = {cluster.node("host-1")}};
  std::set<RunId> told;
  StatusMonitor first(user, only_host,
                      [&](const NodeState&, const NodeState& now) { told.insert(now.trial.run); });
  StatusMonitor second(user, only_host);
  const auto is_tried = [&](StatusMonitor& monitor, RunId run) {
    monitor.withdraw_trial();
    monitor.order_trial({run});
    return cluster.loop.run_until([&] { return monitor.nodes()[0].trial.run == run; }, kPatience);
  };
  ASSERT_TRUE(is_tried(first, 1));
  ASSERT_TRUE(is_tried(second, 2));
  ASSERT_TRUE(is_tried(first, 3));
  EXPECT_FALSE(told.contains(2));
}

}  // namespace
}  // namespace layercast
