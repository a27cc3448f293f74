#include "support/verdict_test.h"

namespace layercast {
namespace {

constexpr Outcome kDown{0, Cause::kMissed, Absence::kDown};
constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};
constexpr Outcome kLate{1, Cause::kMissed};
constexpr Outcome kOffAir{0, Cause::kOffAir};

class FaultCostsTest : public VerdictTest {
 protected:
  void SetUp() override { begin(two_hosts(8, 30)); }

  void harm(std::uint32_t host, Range segments, Outcome outcome) {
    for (std::uint32_t segment = segments.begin; segment < segments.end; ++segment) {
      std::ranges::fill(batch(host, segment).outcomes, outcome);
    }
  }

  // The segments that each fault cost, and then the unexplained ones.
  std::string segments_of(std::vector<NodeEvent> faults) {
    run->directory().write_log({.events = std::move(faults)});
    told = json();
    Json segments = Json::array();
    for (Json fault : told["events"]) segments.push_back(fault["cost"]["segments"]);
    segments.push_back(Json(told["unexplained_cost"])["segments"]);
    return segments.dump();
  }

  Json told;
};

TEST_F(FaultCostsTest, EachKindOfHarmGoesToItsOwnFaultOnItsOwnHost) {
  harm(0, {3, 9}, kDown);
  harm(0, {9, 10}, kLate);
  harm(1, {4, 7}, kPaused);
  EXPECT_EQ(segments_of({{5.2, "host-1", "kill", 1},
                         {5.2, "tower-1", "kill", 3},
                         {5.3, "host-2", "pause", 2},
                         {5.5, "host-2", "cut", 0.2},
                         {6, "collector-1", "pause", 5}}),
            "[[[3,10]],null,[[4,7]],null,null,null]");
  EXPECT_EQ(told["events"][0]["cost"], Json::parse(R"({"phones": 4, "hosts": ["host-1"],
      "segments": [[3, 10]], "absent": 24, "absences": {"down": 24}, "degraded": 4,
      "causes": {"missed": 4}, "unreported": 0, "missed": 2,
      "groups": [{"name": "near", "missed": 2, "miss_causes": {"missed": 2}}],
      "shared_with": [], "shared_with_more": false})"));
}

TEST_F(FaultCostsTest, AHostThatIsKilledAgainBeforeItIsBackSplitsItsGap) {
  harm(0, {3, 14}, kDown);
  EXPECT_EQ(segments_of({{4.5, "host-1", "restart"}, {10.5, "host-1", "restart"}}),
            "[[[3,9]],[[9,14]],null]");
}

TEST_F(FaultCostsTest, AHostThatVanishesJustAfterADeadlineIsChargedWithThatSegmentsDoubt) {
  harm(0, {8, 9}, {0, Cause::kInDoubt});
  batch(0, 8).doubt = Doubt::kMemory;
  harm(1, {8, 9}, kLate);
  const double just_after = to_seconds(run->directory().settings().scenario.deadline_of(8)) + 0.1;
  EXPECT_EQ(segments_of({{just_after, "host-1", "unreachable"}, {just_after, "host-2", "kill"}}),
            "[[[8,9]],null,[[8,9]]]");
}

TEST_F(FaultCostsTest, OverloadIsNoFaultsDoing) {
  harm(0, {2, 20}, kLate);
  harm(1, {12, 13}, kLate);
  EXPECT_EQ(segments_of({{10, "host-1", "pause", 0.1},
                         {9, "host-2", "cut", 1},
                         {12, "tower-2", "kill", 2},
                         {14.5, "host-2", "cut", 1}}),
            "[null,null,null,null,[[2,20]]]");
}

TEST_F(FaultCostsTest, SilenceTakesBothTowersOrMostOfTheStore) {
  for (const std::uint32_t host : {0, 1}) {
    harm(host, {3, 6}, kOffAir);
    harm(host, {20, 23}, kOffAir);
    harm(host, {28, 29}, kOffAir);
  }
  EXPECT_EQ(segments_of({{1, "tower-1", "kill", 25},
                         {3.5, "tower-2", "pause", 1},
                         {4, "store-3", "restart"},
                         {4, "host-1", "cut", 1},
                         {9, "store-1", "kill", 12},
                         {10, "store-2", "pause", 12}}),
            "[[[3,6]],[[3,6]],null,null,[[20,23]],[[20,23]],[[28,29]]]");
  EXPECT_EQ(told["events"][0]["cost"]["shared_with"], Json{1});
  EXPECT_EQ(told["events"][0]["cost"]["phones"], 8);
}

TEST_F(FaultCostsTest, ACostNamesOnlyItsFirstPartners) {
  harm(0, {3, 4}, kPaused);
  harm(1, {3, 4}, kPaused);
  std::vector<NodeEvent> faults(kPartnersNamed + 1, {3.5, "host-1", "pause", 1});
  faults.resize(2 * kPartnersNamed + 3, {3.5, "host-2", "pause", 1});
  segments_of(faults);
  for (std::size_t fault = 0; fault < faults.size(); ++fault) {
    const Json& cost = told["events"][fault]["cost"];
    EXPECT_EQ(cost["shared_with"].size(), kPartnersNamed);
    EXPECT_EQ(std::ranges::count(cost["shared_with"], Json(fault)), 0);
    EXPECT_EQ(cost["shared_with_more"], faults[fault].node == "host-2");
    EXPECT_EQ(cost["absent"], 4);
  }
}

TEST_F(FaultCostsTest, UnreportedOutcomesGoToTheFaultThatTheHostNeverCameBackFrom) {
  std::erase_if(batches, [](const Batch& one) { return one.host == 1 && one.segment >= 20; });
  run->directory().write_off({1});
  EXPECT_EQ(segments_of({{20.5, "host-2", "cut", 0.5}, {22.1, "host-2", "unreachable"}}),
            "[null,[[20,30]],null]");
  EXPECT_EQ(told["events"][1]["cost"]["missed"], 40);
}

TEST_F(FaultCostsTest, AFaultThatOutlastsARunThatEndedEarlyHoldsUpWhatWasAired) {
  std::erase_if(batches, [](const Batch& one) { return one.segment >= (one.host == 0 ? 1 : 6); });
  EXPECT_EQ(segments_of({{1.5, "host-1", "kill", 9}, {2, "host-2", "kill", 1}}),
            "[[[1,6]],null,null]");
  EXPECT_EQ(told["events"][0]["cost"]["unreported"], 5 * 4);
}

TEST_F(FaultCostsTest, TheTowersTellHowFarARunWithNoBatchGot) {
  batches.clear();
  run->store(std::vector{seal(SendRecord{.run = 42, .incarnation = 1, .segment = 4})});
  EXPECT_EQ(segments_of({{0, "host-1", "kill", 9}}), "[[[0,5]],null]");
}

TEST_F(FaultCostsTest, TheEndOfARunThatWasCutShortIsNobodysFault) {
  std::erase_if(batches, [](const Batch& one) { return one.segment >= 10 + one.host; });
  EXPECT_EQ(segments_of({}), "[null]");
  EXPECT_EQ(told["verdict"], "incomplete");
  EXPECT_EQ(
      told["reasons"],
      Json{"The run was cut short, or its end has not been fetched: it lacks segments 10-29."});
  EXPECT_EQ(told["notes"], Json::array());
}

TEST_F(FaultCostsTest, AFaultIsNotChargedWithSegmentsThatNobodyPlayed) {
  std::erase_if(batches, [](const Batch& one) { return one.segment >= 7 + 3 * one.host; });
  const SendRecord last{.run = 42, .incarnation = 1, .segment = 12};
  run->store(std::vector{seal(last)});
  EXPECT_EQ(segments_of({{8, "host-1", "kill", 10}}), "[[[7,10]],null]");
}

TEST_F(FaultCostsTest, ARelayIsChargedWithTheSlotsThatItsChildrenLack) {
  for (const std::uint32_t segment : {6, 20}) {
    harm(1, Range::only(segment), {0, Cause::kFeed});
    batch(1, segment).missing_slots.add({0, 2});
    batch(0, segment).children.add(Range::only(1));
  }
  harm(1, {4, 5}, kLate);
  EXPECT_EQ(segments_of({{4.5, "host-1", "restart"}}), "[[[6,7]],[[4,5],[20,21]]]");
}

TEST_F(FaultCostsTest, ACrashIsNotPutDownToACorruptingChannel) {
  RunSettings settings = two_hosts(8, 30);
  for (Group& group : settings.scenario.groups) group.loss.corrupt = 0.01;
  begin(settings);
  harm(0, {3, 5}, {0, Cause::kFailed});
  batch(0, 4).crashed_seats.add({0, 4});
  EXPECT_EQ(segments_of({}), "[[[4,5]]]");
  EXPECT_EQ(verdict().totals.causes.corrupted, 4);
}

}  // namespace
}  // namespace layercast
