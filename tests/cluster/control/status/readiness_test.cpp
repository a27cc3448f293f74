#include "cluster/control/status/readiness.h"

#include <gmock/gmock.h>

#include <array>
#include <random>
#include <set>

#include "cluster/control/status/health.h"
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
                       .status = {.run = kAired, .ready = true, .serial = 1, .on_air = is_tower},
                       .trial = {kNext}});
    }
  }

  std::size_t place_of(const std::string& name) const {
    return layout.find(name) - layout.nodes.data();
  }
  NodeState& state(const std::string& name) { return nodes[place_of(name)]; }

  void deafen(const std::string& name) {
    state(name).status.trouble = "it hears nothing";
    state(name).status.is_deaf = true;
  }

  Readiness for_the_next(const std::set<std::string>& struck = {}) const {
    const auto is_struck = [&](const Node& node) { return struck.contains(node.name()); };
    return readiness(after_trial(nodes, kNext, is_struck), kNext);
  }

  const Layout layout = place_nodes({{RoleKind::kStore, {"a", "b", "c"}},
                                     {RoleKind::kTower, {"a", "b"}},
                                     {RoleKind::kHost, {"d", "e"}},
                                     {RoleKind::kCollector, {"a", "b", "c"}}},
                                    kDefaultPort);
  std::vector<NodeState> nodes;
};

TEST_F(SoundCluster, DoesWithoutItsSpareHostsAndNamesThem) {
  state("host-2").reachable = false;
  EXPECT_FALSE(readiness(nodes, kAired).enough);
  const Readiness with_spare = readiness(nodes, kAired, 1);
  EXPECT_TRUE(with_spare.enough);
  EXPECT_THAT(with_spare.unready_hosts, testing::ElementsAre(1));
  EXPECT_EQ(awaiting("Nodes ready", with_spare), "Nodes ready (waiting for host-2)");

  state("host-1").is_misled = true;
  EXPECT_FALSE(readiness(nodes, kAired, 1).enough);
  EXPECT_EQ(readiness(nodes, kAired, 1).obstacle, "");  // The other may yet come.
  EXPECT_THAT(readiness(nodes, kAired).obstacle, testing::StartsWith("host-1: it was started"));
}

TEST_F(SoundCluster, IsHealthyUntilARoleLacksMoreThanItsSpares) {
  for (const char* spare : {"store-1", "tower-1", "collector-1", "host-1"}) {
    state(spare).reachable = false;
  }
  EXPECT_THAT(obstacles_among(nodes, 1), testing::IsEmpty());
  for (const std::string role : {"store", "tower", "collector", "host"}) {
    state(role + "-2").status.trouble = "its disk is full";
    EXPECT_THAT(obstacles_among(nodes, 1), testing::ElementsAre(testing::HasSubstr(role)));
    state(role + "-2").status.trouble.clear();
  }
}

TEST_F(SoundCluster, StatusAgreesWithTheTrialUnderAnyMixOfFaults) {
  const std::vector<NodeState> sound = nodes;
  std::mt19937 random(59);
  std::array<int, 2> answers{};
  for (int mix = 0; mix < 20'000; ++mix) {
    nodes = sound;
    std::set<std::string> struck;
    std::string faults;
    for (NodeState& one : nodes) {
      const auto fault = random() % 12;
      faults += fault < 4 ? std::to_string(fault) : "-";
      if (fault < 2) one = {.node = one.node};
      if (fault == 1) struck.insert(one.node.name());
      if (fault == 2) one.status.trouble = "its disk is full";
      if (fault == 3 && one.node.role != RoleKind::kCollector) {
        deafen(one.node.name());
        one.status.ready = one.node.role != RoleKind::kStore;
      }
    }
    const auto is_struck = [&](const Node& node) { return struck.contains(node.name()); };
    // `run` learns this by asking the store.
    const auto members =
        std::ranges::count_if(after_trial(nodes, kNext, is_struck), [](const NodeState& one) {
          return one.node.role == RoleKind::kStore && one.reachable &&
                 (!one.status.is_deaf || one.status.trouble.empty());
        });
    const Readiness trial = for_the_next(struck);
    const bool starts = trial.enough && trial.obstacle.empty() && members >= kStores - 1;
    ASSERT_EQ(obstacles_among(once_lifted(nodes, is_struck), 2).empty(), starts) << faults;
    ++answers.at(starts ? 1 : 0);
  }
  EXPECT_THAT(answers, testing::Each(testing::Gt(2000)));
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
  deafen("host-2");
  for (const RunId its_run : {RunId{0}, RunId{77}, kAired}) {
    host.status.run = its_run;
    EXPECT_FALSE(for_the_next().enough);
  }
  host.status.trouble.clear();
  host.status.obstacle = "too many processes for the run on air";
  EXPECT_TRUE(for_the_next().enough);
  host.trial = {};
  EXPECT_FALSE(for_the_next().enough);
  host.trial = {kNext, "too many processes"};
  EXPECT_EQ(for_the_next().obstacle, "host-2: too many processes");
}

TEST_F(SoundCluster, CouldStartTheNextRunOnlyIfATowerHearsTheStore) {
  deafen("tower-1");
  EXPECT_TRUE(for_the_next().enough);
  deafen("tower-2");
  EXPECT_FALSE(for_the_next().enough);
}

TEST_F(SoundCluster, ExpectsAHostBackOnlyIfAScenariosFaultKeepsItAway) {
  state("host-1").reachable = false;
  EXPECT_FALSE(for_the_next({"host-2"}).enough);
  EXPECT_TRUE(for_the_next({"host-1"}).enough);
}

TEST_F(SoundCluster, CouldNotStartTheNextRunWithTwoCollectorsInTrouble) {
  for (const char* name : {"collector-1", "collector-2"}) {
    EXPECT_TRUE(for_the_next().enough);
    state(name).status.trouble = "its disk is full";
  }
  EXPECT_FALSE(for_the_next().enough);
  EXPECT_THAT(for_the_next().missing, testing::HasSubstr("is not ready (its disk is full)"));
}

TEST_F(SoundCluster, ForgivesOnlyTheDeafnessThatFaultsExplain) {
  deafen("host-1");
  EXPECT_FALSE(for_the_next({"collector-1", "store-1", "store-2", "tower-1", "host-2"}).enough);
  EXPECT_TRUE(for_the_next({"tower-1", "tower-2"}).enough);
  deafen("tower-1");
  deafen("tower-2");
  EXPECT_FALSE(for_the_next({"host-1", "store-1"}).enough);
  EXPECT_TRUE(for_the_next({"host-1", "store-1", "store-2"}).enough);
}

}  // namespace
}  // namespace layercast
