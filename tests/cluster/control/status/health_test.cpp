#include "cluster/control/status/health.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <list>

#include "support/test_cluster.h"

namespace layercast {
namespace {

struct IdleNode : TestNode, Role {
  using TestNode::TestNode;
  RoleStatus status() const override { return {}; }
  StatusService service{context, *this};
};

TEST(Health, WaitsForAsLongAsFirstAnswersCome) {
  constexpr int kHosts = 24;
  TestCluster cluster{kHosts};
  std::list<IdleNode> hosts;
  const Subscription starts = cluster.loop.every(2 * kLinkTimeout / kHosts, [&] {
    if (hosts.size() < kHosts) {
      hosts.emplace_back(cluster, "host-" + std::to_string(hosts.size() + 1));
    }
  });
  auto health = std::async(std::launch::async, [&] { return check_health(cluster.directory, 1); });
  const auto is_done = [&] { return health.wait_for(Duration()) == std::future_status::ready; };
  ASSERT_TRUE(cluster.loop.run_until(is_done, kPatience));
  EXPECT_EQ(std::ranges::count_if(health.get().nodes, &NodeState::reachable), kHosts);
}

}  // namespace
}  // namespace layercast
