#include "cluster/control/run/air_holder.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

RunOnAir match() { return {"Derby", 10, 100, 500, "ann@desk"}; }

NodeState heard(RoleKind role, RoleStatus status) {
  return {.node = {.role = role}, .reachable = true, .status = std::move(status)};
}
NodeState tower(RoleStatus status) { return heard(RoleKind::kTower, std::move(status)); }
NodeState silent_tower() { return {.node = {.role = RoleKind::kTower}}; }
NodeState member() { return heard(RoleKind::kStore, {.run = 7, .run_on_air = match()}); }

// 0 if the air is free.
RunId holder_of(const std::vector<NodeState>& nodes, bool are_struck = false,
                const std::set<RunId>& given_up = {}) {
  const auto holder = air_holder(
      nodes, [=](const Node& /*node*/) { return are_struck; }, given_up);
  return holder ? holder->id : 0;
}

TEST(AirHolder, IsATowersRunUnlessTheOtherHasALaterOne) {
  const NodeState sender = tower({.run = 7, .serial = 2, .run_on_air = match()});
  EXPECT_EQ(holder_of({tower({.run = 6, .serial = 1}), sender}), 7);
  EXPECT_EQ(holder_of({tower({.run = 8, .serial = 3}), sender}), 0);
}

TEST(AirHolder, MayBeARunToComeThatThisOperatorHasNotGivenUp) {
  const NodeState waiting = tower({.run = 7, .serial = 2, .run_to_come = match()});
  EXPECT_EQ(holder_of({waiting}), 7);
  EXPECT_EQ(holder_of({waiting}, false, {7}), 0);
}

TEST(AirHolder, IsNamedByOthersWhileFaultsHoldTheTowersOrTheyLackTheTime) {
  EXPECT_EQ(holder_of({silent_tower(), member()}, /*are_struck=*/true), 7);
  EXPECT_EQ(holder_of({tower({}), member()}), 7);
  EXPECT_EQ(holder_of({tower({.run = 7}), member()}), 7);
}

TEST(AirHolder, IsNotNamedByANodeThatMayHaveMissedItsEnd) {
  EXPECT_EQ(holder_of({silent_tower(), member()}), 0);
  EXPECT_EQ(holder_of({tower({.run = 8}), member()}), 0);
  EXPECT_EQ(holder_of({tower({.run = 7, .airing = {.next_slot = 900}}), member()}), 0);
}

// Q305.
TEST(AirHolder, IsARunPastItsLastBlockWhileAHostStillPlaysIt) {
  const NodeState playing = heard(RoleKind::kHost, {.run = 7, .run_on_air = match()});
  const NodeState done = heard(RoleKind::kHost, {.run = 7});
  const NodeState unheard{.node = {.role = RoleKind::kHost}};
  NodeState sender = tower({.run = 7, .airing = {.next_slot = 900}, .awaits_seals = true});
  EXPECT_EQ(holder_of({sender, done, playing}), 7);
  EXPECT_EQ(holder_of({sender, done}), 0);
  EXPECT_FALSE(may_an_unheard_host_play(std::vector{sender, done}));
  EXPECT_TRUE(may_an_unheard_host_play(std::vector{sender, done, unheard}));
  sender.status.awaits_seals = false;
  EXPECT_EQ(holder_of({sender, playing}), 0);
  EXPECT_FALSE(may_an_unheard_host_play(std::vector{sender, unheard}));
}

TEST(AirHolder, TheRefusalSaysWhoseRunItIsAndWhenItEnds) {
  const std::chrono::system_clock::time_point now(1h);
  EXPECT_STREQ(refusal_for({7, match()}, now).what(),
               "run 0000000000000007, \"Derby\", is on air for \"ann@desk\", and ends in about "
               "45 s, at 1970-01-01T01:00:45Z. Wait for it, or end it with --replace");
  EXPECT_THAT(refusal_for({7, match(), false}, now).what(),
              testing::HasSubstr("is about to go on air for \"ann@desk\""));
}

}  // namespace
}  // namespace layercast
