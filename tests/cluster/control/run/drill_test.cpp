#include "cluster/control/run/drill.h"

#include <gmock/gmock.h>

#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DrillTest : public testing::Test {
 protected:
  DrillTest() {
    loop.run_until([this] { return ordered.size() + said.size() == 3; }, kPatience);
  }

  bool send(const std::string& node, Duration /*now*/, const std::optional<Strike>& strike) {
    if (strike) ordered.insert(node);
    return true;
  }

  Loop loop;
  const RunSettings settings{.scenario = {.faults = {{FaultKind::kKill, "tower-1", 0, 2},
                                                     {FaultKind::kRestart, "host-1", 0, 0},
                                                     {FaultKind::kKill, "host-2", 0, 2}}},
                             .left_out = {1}};
  std::set<std::string> ordered;
  std::vector<std::string> said;
  const RehearsalOptions options{
      .announce = [this](const std::string& news) { said.push_back(news); }};
  EventLog events;
  Drill drill{loop,   settings,         options,
              events, BootClock::now(), std::bind_front(&DrillTest::send, this)};
};

TEST_F(DrillTest, SparesAHostThatWasLeftOut) {
  EXPECT_THAT(ordered, ElementsAre("host-1", "tower-1"));
  EXPECT_THAT(said, ElementsAre(HasSubstr("kill host-2 did not happen")));
}

TEST_F(DrillTest, LogsOnlyWhatTheNodesOwnSupervisorSays) {
  EXPECT_FALSE(drill.hear("host-1", {1s, 0}));
  EXPECT_FALSE(drill.hear("host-1", {1s, 9}));
  EXPECT_THAT(events.log().events, IsEmpty());

  EXPECT_TRUE(drill.hear("host-1", {1s, 1, true}));
  EXPECT_TRUE(drill.hear("tower-1", {2s, 0}));
  EXPECT_THAT(events.log().events, ElementsAre(NodeEvent{2, "tower-1", "kill", 2},
                                               NodeEvent{1, "host-1", "restart", 0}));
  EXPECT_EQ(events.log().unfinished_faults, 1);
  EXPECT_TRUE(drill.awaits_word());

  EXPECT_TRUE(drill.hear("tower-1", {2s, 0, true}));
  EXPECT_FALSE(drill.hear("tower-1", {2s, 0}));
  EXPECT_FALSE(drill.awaits_word());
}

}  // namespace
}  // namespace layercast
