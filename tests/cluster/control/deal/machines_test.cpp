#include "cluster/control/deal/machines.h"

#include <gmock/gmock.h>

#include "cluster/control/deal/space.h"

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kMegabyte = 1'000'000;

class Mustered : public testing::Test {
 protected:
  // Each has two cores, under a name of its own.
  void add(RoleKind role, std::uint32_t count, double cores_got = 0) {
    for (std::uint32_t i = 0; i < count; ++i) {
      const Node node{.role = role, .index = counts[role]++};
      nodes.push_back({node, Resources{node.name(), 1, 2}, {cores_got}});
    }
  }

  void change(const std::function<void(std::uint32_t index, Resources&)>& how) {
    for (MusteredNode& one : nodes) {
      if (one.resources) how(one.node.index, *one.resources);
    }
  }

  std::vector<std::size_t> hosts_on_each() const {
    std::vector<std::size_t> hosts;
    for (const ClusterMachine& machine : machines_of(nodes)) hosts.push_back(machine.hosts.size());
    return hosts;
  }

  // A host needs about 70 MB.
  std::string lack() {
    const std::uint32_t hosts = counts[RoleKind::kHost];
    const RunSettings settings{.scenario = {.segments = 5000,
                                            .packet_bytes = 1400,
                                            .budget = 1000,
                                            .groups = {{.name = "all", .phones = 40 * hosts}}},
                               .hosts = hosts,
                               .receivers_per_host = 40};
    return refuse_space(settings, 1000, nodes).value_or(Shortage()).limit;
  }

  std::map<RoleKind, std::uint32_t> counts;
  std::vector<MusteredNode> nodes;
};

TEST_F(Mustered, ContainersThatContendAreOneMachineWithTheirBackEnd) {
  add(RoleKind::kHost, 16, 0.15);
  add(RoleKind::kTower, 2);
  ASSERT_THAT(hosts_on_each(), ElementsAre(16));
  EXPECT_EQ(machines_of(nodes)[0].speed.cores, 2);
  EXPECT_EQ(machines_of(nodes)[0].back_end.size(), 2);
}

TEST_F(Mustered, ClonesKeepAllTheCoresThatTheyGot) {
  for (const double got : {2.0, 1.6, 1.2, 0.7}) {
    nodes.clear();
    add(RoleKind::kHost, 100, got);
    double cores = 0;
    for (const ClusterMachine& machine : machines_of(nodes)) {
      cores += machine.speed.cores;
      EXPECT_LT(machine.speed.cores / machine.hosts.size(), 1.01 * got);
    }
    EXPECT_GT(cores, 80 * got);
    EXPECT_EQ(hosts_on_each().size() == 100, got > 1.5);
  }
}

TEST_F(Mustered, AStruckHostJoinsThoseAtItsAddressOnlyIfTheyShareTheirCores) {
  add(RoleKind::kHost, 3, 2);
  for (MusteredNode& one : nodes) one.node.address = "10.0.0.1";
  nodes[2].resources.reset();
  change([](std::uint32_t, Resources& own) { own.machine_name = "box"; });
  EXPECT_THAT(hosts_on_each(), ElementsAre(3));
  change([](std::uint32_t index, Resources& own) { own.cores_id = index; });
  EXPECT_THAT(hosts_on_each(), ElementsAre(1, 1, 1));
}

TEST_F(Mustered, NodesMustFitEachLimitOnMemoryThatTheyShare) {
  add(RoleKind::kHost, 10, 0.2);
  const auto set_free = [&](std::uint64_t on_the_machine, std::uint64_t in_each) {
    change([&](std::uint32_t index, Resources& own) {
      own.free_memory = {{0, on_the_machine * kMegabyte}, {index + 1, in_each * kMegabyte}};
    });
  };
  set_free(2000, 200);
  EXPECT_EQ(lack(), "");
  set_free(2000, 30);
  EXPECT_THAT(lack(), HasSubstr("0.03 GB is free"));
  set_free(300, 200);
  EXPECT_THAT(lack(), HasSubstr("0.30 GB is free"));
  change([](std::uint32_t, Resources& own) { own.held_memory = 70 * kMegabyte; });
  EXPECT_EQ(lack(), "");
}

TEST_F(Mustered, ClonesShareNoMemory) {
  add(RoleKind::kHost, 10, 2);
  change([](std::uint32_t, Resources& own) { own.free_memory = {{0, 200 * kMegabyte}}; });
  EXPECT_EQ(lack(), "");
}

TEST_F(Mustered, TwoMembersMustHaveRoomForThePlans) {
  add(RoleKind::kHost, 1, 2);
  add(RoleKind::kStore, 3);
  change([](std::uint32_t index, Resources& own) { own.free_disk = 20 * kMegabyte * index; });
  EXPECT_EQ(lack(), "");
  change([](std::uint32_t index, Resources& own) { own.free_disk = 6 * kMegabyte * index; });
  EXPECT_THAT(lack(), HasSubstr("store-1 and store-2"));
}

TEST_F(Mustered, TwoCollectorsMustHaveRoomForTheReports) {
  add(RoleKind::kHost, 10, 2);
  add(RoleKind::kCollector, 3);
  change([](std::uint32_t index, Resources& own) { own.free_disk = 20 * kMegabyte * index; });
  EXPECT_EQ(lack(), "");
  change([](std::uint32_t index, Resources& own) { own.free_disk = 5 * kMegabyte * index; });
  EXPECT_THAT(lack(), HasSubstr("collector-1 and collector-2"));
}

}  // namespace
}  // namespace layercast
