#include <gtest/gtest.h>

#include "cluster/control/run/event_log.h"
#include "cluster/control/run/state_writer.h"
#include "cluster/control/status/readiness.h"
#include "support/stored_run.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = 7;

class Operator : public testing::Test {
 protected:
  Operator() {
    for (const Node& node : cluster.layout().nodes) {
      nodes.push_back({.node = node, .reachable = true, .start = 1, .status = {kRun, true}});
    }
  }

  NodeState& state(const std::string& name) {
    return nodes[&cluster.node(name) - cluster.layout().nodes.data()];
  }

  void sees(const std::string& name, bool reachable, std::uint64_t start, Duration now) {
    const NodeState before = state(name);
    state(name).reachable = reachable;
    state(name).start = start;
    events.changed(before, state(name), now);
  }

  TestCluster cluster{2};
  std::vector<NodeState> nodes;
  EventLog events;
};

TEST_F(Operator, CanStartWithoutItsSparesButNotWithoutAHost) {
  state("tower-2").reachable = false;
  state("collector-1").status.ready = false;
  EXPECT_TRUE(readiness(nodes, kRun).enough);

  state("host-2").status.run = kRun - 1;
  EXPECT_FALSE(readiness(nodes, kRun).enough);
  EXPECT_NE(readiness(nodes, kRun).missing.find("host-2 is not ready"), std::string::npos);
}

TEST_F(Operator, HeedsOnlyTheObstaclesOfItsOwnRun) {
  state("host-1").status = {kRun - 1, false, "too many processes"};
  EXPECT_EQ(readiness(nodes, kRun).obstacle, "");
  state("host-1").status.run = kRun;
  EXPECT_EQ(readiness(nodes, kRun).obstacle, "host-1: too many processes");
}

TEST_F(Operator, TellsOnceOfWhatHindersATower) {
  const NodeState well = state("tower-1");
  NodeState hindered = well;
  hindered.status.obstacle = "the disk is full";
  EXPECT_TRUE(is_tower_newly_hindered(well, hindered, kRun));
  EXPECT_FALSE(is_tower_newly_hindered(hindered, hindered, kRun));
  EXPECT_FALSE(is_tower_newly_hindered(hindered, well, kRun));
  EXPECT_FALSE(is_tower_newly_hindered(well, hindered, kRun + 1));
}

TEST_F(Operator, RewritesOnlyTheFileThatChanged) {
  StoredRun run;
  const Path nodes_file = run.directory().path() / "nodes.json";
  StateWriter writer(cluster.loop, run.directory(), [&] {
    return StateWriter::State{nodes, events.log()};
  });
  writer.save_now();
  ASSERT_TRUE(remove(nodes_file));

  for (const char* host : {"host-1", "host-2"}) {
    sees(host, false, 1, 2s);
    writer.save_soon();
  }
  writer.save_now();
  EXPECT_EQ(run.directory().log().events.size(), 2);
  EXPECT_FALSE(exists(nodes_file));

  state("host-1").pid = 99;
  writer.save_now();
  EXPECT_EQ(read_file(nodes_file), nodes_json(nodes));
}

TEST_F(Operator, TellsADeathFromASilence) {
  sees("host-1", false, 1, 2s);
  sees("host-2", false, 1, 3s);
  sees("host-1", true, 2, 4s);
  sees("host-2", true, 1, 8s);
  const RunLog& log = events.log();
  ASSERT_EQ(log.events.size(), 2);
  EXPECT_EQ(log.events[0].what, "died");
  EXPECT_EQ(log.events[0].for_s, 2);
  EXPECT_EQ(log.events[1].what, "unreachable");
  EXPECT_EQ(log.node_restarts, 1);
}

TEST_F(Operator, DatesASilenceByTheLastWordAndThenByTheHostsOwnAccount) {
  for (const char* host : {"host-1", "host-2"}) {
    state(host).silence = 3s;
    sees(host, false, 1, 14s);
    sees(host, true, 1, 17s);
  }
  EXPECT_TRUE(events.stood_still("host-1", std::vector<Standstill>{{11500ms, 16500ms}}));
  EXPECT_TRUE(events.stood_still("host-2", std::vector<Standstill>{{14s, 14500ms}}));
  EXPECT_EQ(events.log().events, (std::vector<NodeEvent>{{11.5, "host-1", "pause", 5},
                                                         {11, "host-2", "unreachable", 6},
                                                         {14, "host-2", "pause", 0.5}}));
}

TEST_F(Operator, BlamesNoNodeForItsOwnStandstill) {
  events.awake(2s);
  for (const char* node : {"host-1", "host-2", "tower-1"}) sees(node, false, 1, 18s);
  sees("host-1", true, 1, 18200ms);
  sees("host-2", true, 2, 18300ms);
  for (Duration now = 18400ms; now < 25s; now += 200ms) events.awake(now);
  sees("tower-2", false, 1, 25s);

  std::vector<std::string> told;
  for (const NodeEvent& event : events.log().events) told.push_back(event.node + " " + event.what);
  EXPECT_EQ(told, (std::vector<std::string>{"host-2 died", "tower-1 unreachable",
                                            "tower-2 unreachable"}));
  EXPECT_EQ(events.log().events.at(1).at_s, 18);
}

TEST_F(Operator, LogsEachStandstillOfAHostOnceUnlessAFaultCoversIt) {
  events.recorded(std::vector<Fault>{{FaultKind::kPause, "host-1", 2, 1}}, {2s});
  std::vector<Standstill> told{{1950ms, 3050ms}};
  EXPECT_FALSE(events.stood_still("host-1", told));
  told.push_back({5s, 5500ms});
  EXPECT_TRUE(events.stood_still("host-1", told));
  EXPECT_FALSE(events.stood_still("host-1", told));
  EXPECT_EQ(events.log().events.back(), (NodeEvent{5, "host-1", "pause", 0.5}));

  EXPECT_TRUE(events.stood_still("host-2", told));
  EXPECT_EQ(events.log().events.size(), 4);
}

TEST_F(Operator, LogsItsOwnFaultOnce) {
  const std::vector<Fault> faults{{FaultKind::kKill, "tower-1", 2, 3}};
  events.ordered(faults[0], 2s);
  sees("tower-1", false, 1, 2010ms);
  EXPECT_TRUE(events.recorded(faults, {2s}));
  EXPECT_FALSE(events.recorded(faults, {2s}));
  sees("tower-1", true, 2, 5100ms);
  ASSERT_EQ(events.log().events.size(), 1);
  EXPECT_EQ(events.log().events[0].what, "kill");
  EXPECT_EQ(events.log().node_restarts, 1);
}

TEST_F(Operator, HearsEachChangeOfANode) {
  struct Settable : Role {
    RoleStatus status() const override { return value; }
    RoleStatus value;
  } role;
  const TestNode tower(cluster, "tower-1");
  const StatusService service(tower.context, role);
  Network network(cluster.loop, cluster.directory.keys_of(kOperator));
  NodeState heard;
  const StatusMonitor monitor(
      network, cluster.layout(),
      [&](const NodeState& /*before*/, const NodeState& now) { heard = now; });

  ASSERT_TRUE(cluster.loop.run_until([&] { return heard.reachable; }, kPatience));
  EXPECT_FALSE(heard.status.ready);
  role.value = {kRun, true};
  ASSERT_TRUE(cluster.loop.run_until([&] { return heard.status.ready; }, kPatience));
  EXPECT_EQ(heard.node.name(), "tower-1");
  EXPECT_EQ(heard.data_directory, tower.context.data_directory);
}

}  // namespace
}  // namespace layercast
