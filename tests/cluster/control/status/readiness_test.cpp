#include "cluster/control/status/readiness.h"

#include <gmock/gmock.h>

#include "cluster/layout/placement.h"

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

class SoundCluster : public testing::Test {
 protected:
  static constexpr RunId kAired = 1;
  static constexpr RunId kNext = 2;

  SoundCluster() {
    for (const Node& node : layout.nodes) {
      const bool is_tower = node.role == RoleKind::kTower;
      nodes.push_back({.node = node,
                       .reachable = true,
                       .status = {.run = kAired,
                                  .ready = true,
                                  .serial = 1,
                                  .on_air = is_tower,
                                  .hears_store = is_tower},
                       .places = places_in(layout),
                       .trial = {kNext}});
    }
  }

  std::size_t place_of(const std::string& name) const {
    return layout.find(name) - layout.nodes.data();
  }
  NodeState& state(const std::string& name) { return nodes[place_of(name)]; }

  Readiness after_moving(const std::string& moved, const std::vector<std::string>& restarted) {
    Layout edited = layout;
    edited.nodes[place_of(moved)].address = "elsewhere";
    std::vector<NodeState> states = nodes;
    states[place_of(moved)].places = places_in(edited);
    for (const std::string& name : restarted) states[place_of(name)].places = places_in(edited);
    mark_misled(states, places_in(edited));
    return readiness(states, kAired);
  }

  Readiness for_the_next(const std::string& struck = "") const {
    const auto is_struck = [&](const Node& node) { return node.name() == struck; };
    return readiness(after_trial(nodes, kNext, is_struck), kNext);
  }

  const Layout layout = place_nodes({{RoleKind::kStore, {"a", "b", "c"}},
                                     {RoleKind::kTower, {"a", "b"}},
                                     {RoleKind::kHost, {"d", "e"}},
                                     {RoleKind::kCollector, {"a", "b", "c"}}},
                                    kDefaultPort);
  std::vector<NodeState> nodes;
};

TEST_F(SoundCluster, IsNotReadyAfterAMoveUntilAllWhoMustFindTheNodeHaveRestarted) {
  for (const char* moved : {"tower-1", "host-1", "collector-3"}) {
    const Readiness stale = after_moving(moved, {"tower-1", "tower-2", "host-1"});
    EXPECT_FALSE(stale.enough) << moved;
    EXPECT_THAT(stale.obstacle, testing::StartsWith("host-2: it was started with a cluster.toml"));
  }
  const Readiness no_spare = after_moving("tower-1", {"host-1", "host-2"});
  EXPECT_TRUE(no_spare.enough);
  EXPECT_THAT(no_spare.missing, testing::StartsWith("tower-2 is not ready (it was started with"));
  EXPECT_EQ(after_moving("tower-1", {"host-1", "host-2", "tower-2"}).missing, "");
}

TEST_F(SoundCluster, MayBeReachedByTheOperatorAtOtherAddresses) {
  mark_misled(nodes, Places{});
  EXPECT_EQ(readiness(nodes, kAired).missing, "");
}

TEST_F(SoundCluster, StartsWithOneHinderedTowerButNotWithTwo) {
  state("tower-2").status = {kAired, false, "the disk is full"};
  EXPECT_TRUE(readiness(nodes, kAired).enough);
  state("tower-1").status.ready = false;
  EXPECT_EQ(readiness(nodes, kAired).obstacle, "");
  state("tower-1").status.obstacle = "no such file";
  EXPECT_EQ(readiness(nodes, kAired).obstacle, "tower-2: the disk is full");
}

TEST_F(SoundCluster, CouldStartTheNextRunOnlyIfEveryHostHasPassedAndIsFed) {
  EXPECT_TRUE(for_the_next().enough);
  NodeState& host = state("host-2");
  host.status.ready = false;
  EXPECT_FALSE(for_the_next().enough);
  host.status.obstacle = "too many processes for the run on air";
  EXPECT_TRUE(for_the_next().enough);
  host.trial = {};
  EXPECT_FALSE(for_the_next().enough);
  host.trial = {kNext, "too many processes"};
  EXPECT_EQ(for_the_next().obstacle, "host-2: too many processes");
}

TEST_F(SoundCluster, CouldStartTheNextRunOnlyIfATowerHearsTheStore) {
  state("tower-1").status.hears_store = false;
  EXPECT_TRUE(for_the_next().enough);
  state("tower-2").status.hears_store = false;
  EXPECT_FALSE(for_the_next().enough);
}

TEST_F(SoundCluster, ExpectsAHostBackOnlyIfAScenariosFaultKeepsItAway) {
  state("host-1").reachable = false;
  EXPECT_FALSE(for_the_next("host-2").enough);
  EXPECT_TRUE(for_the_next("host-1").enough);
}

}  // namespace
}  // namespace layercast
