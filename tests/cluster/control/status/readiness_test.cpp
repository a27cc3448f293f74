#include "cluster/control/status/readiness.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

TEST(CrowdedHost, IsTheSlowestThatHasMoreReceiversThanItCanRestart) {
  RunSettings settings{.id = 1,
                       .scenario = {.groups = {{.name = "all", .phones = 900}}},
                       .hosts = 3,
                       .receivers_per_host = 400};
  std::vector<NodeState> nodes;
  for (const std::uint32_t most : {200, 80, 0}) {
    nodes.push_back(
        {.node = {.role = RoleKind::kHost, .index = static_cast<std::uint32_t>(nodes.size())},
         .reachable = true,
         .status = {.run = 1, .most_receivers = most}});
  }
  EXPECT_THAT(crowded_host(nodes, settings), testing::StartsWith("host-2 can restart only 80 "));
  EXPECT_THAT(crowded_host(nodes, settings), testing::HasSubstr("--receivers-per-host 40 "));

  settings.scenario.groups[0].phones = 240;  // None starts without a phone.
  EXPECT_EQ(crowded_host(nodes, settings), "");
}

TEST(Readiness, AMembersObstacleEndsARunOnlyIfAnotherIsNotReadyEither) {
  std::vector<NodeState> nodes;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    nodes.push_back({.node = {.role = RoleKind::kStore, .index = index},
                     .reachable = true,
                     .status = {.ready = true}});
  }
  nodes[1].status = {.obstacle = "the disk is full"};
  EXPECT_EQ(readiness(nodes, 1).obstacle, "");
  EXPECT_EQ(readiness(nodes, 1).missing, "store-2 is not ready (the disk is full)");
  nodes[2].status.ready = false;
  EXPECT_EQ(readiness(nodes, 1).obstacle, "store-2: the disk is full");
}

}  // namespace
}  // namespace layercast
