#include "support/verdict_test.h"

namespace layercast {
namespace {

class EventCostsTest : public VerdictTest {
 protected:
  void begin_with(std::vector<ChannelEvent> events, std::uint32_t spread_ms = 0) {
    RunSettings settings = two_hosts(8, 10);
    settings.scenario.events = std::move(events);
    settings.scenario.spread_ms = spread_ms;
    begin(settings);
  }
};

TEST_F(EventCostsTest, SharesDuringAndOutsideAreEachGroupsOwn) {
  begin_with({{2, 3, {0}}, {4, 2, {0, 1}}});
  outcome(0, 2) = outcome(0, 4) = outcome(1, 4) = outcome(0, 5) = outcome(2, 9) = kBaseOnly;
  outcome(3, 3) = {0, Cause::kMissed};
  outcome(7, 2) = kNoLayer;

  const Json told = json();
  const Json& first = told["channel_events"][0];
  EXPECT_EQ(first["groups"][0]["share"], 8 / 12.0);
  EXPECT_EQ(first["groups"][1]["share"], 11 / 12.0);
  EXPECT_EQ(first["groups"][1]["struck"], false);
  EXPECT_EQ(first["missed"], 3);
  EXPECT_EQ(first["phones_missed"], 2);
  EXPECT_EQ(first["missed_segments"], Json::parse("[[2, 3], [4, 5]]"));
  EXPECT_EQ(first["usual_missed"], 12 / 24.0);
  EXPECT_EQ(told["channel_events"][1]["phones_missed"], 2);
  EXPECT_EQ(told["groups"][0]["outside_events"]["share"], 23 / 24.0);
  EXPECT_EQ(told["groups"][1]["outside_events"]["share"], 31 / 32.0);
}

TEST_F(EventCostsTest, TakesEverySegmentWhoseSpreadReachesIntoIt) {
  begin_with({{3.5, 1.5, {0}}, {3.75, 0.01, {0}}, {0, 100, {1}}, {50, 1, {1}}}, 750);
  const Json events = json()["channel_events"];
  const auto segments = [&](int event) {
    return std::pair<int, int>(events[event]["first_segment"], events[event]["segments"]);
  };
  EXPECT_EQ(segments(0), std::pair(2, 3));
  EXPECT_EQ(segments(1), std::pair(3, 1));
  EXPECT_EQ(segments(2), std::pair(0, 10));
  EXPECT_EQ(segments(3).second, 0);
  EXPECT_TRUE(events[2]["usual_missed"].is_null());
}

TEST_F(EventCostsTest, AFailureIsTheChannelsOnlyWhereAndWhileThatCorrupts) {
  begin_with({{2, 2, {0}, {.corrupt = 0.01}}, {6, 2, {0}}});
  outcome(0, 2) = outcome(1, 3) = outcome(7, 3) = outcome(0, 6) = {0, Cause::kFailed};
  const Json told = json();
  EXPECT_EQ(told["channel_events"][0]["missed"], 2);
  EXPECT_EQ(told["channel_events"][0]["phones_missed"], 2);
  EXPECT_EQ(told["channel_events"][1]["missed"], 0);
  EXPECT_EQ(told["unexplained_cost"]["missed"], 2);
}

TEST_F(EventCostsTest, ASegmentThatIsPartlyStruckDoesNotWidenTheInterval) {
  const auto width = [&](ChannelEvent event, std::uint32_t spread_ms, std::uint32_t at_edges) {
    RunSettings settings = two_hosts(2000, 30);
    settings.scenario.events = {std::move(event)};
    settings.scenario.spread_ms = spread_ms;
    begin(settings);
    for (std::uint32_t segment = 9; segment < 20; ++segment) {
      const std::uint32_t misses = segment == 9 || segment == 19 ? at_edges : 1000;
      for (std::uint32_t phone = 0; phone < misses; ++phone) outcome(phone, segment) = kBaseOnly;
    }
    const Json interval = json()["groups"][0]["confidence_interval"];
    return interval[1].get<double>() - interval[0].get<double>();
  };
  EXPECT_LT(width({10, 10, {0}}, 750, 50), 0.02);
  EXPECT_LT(width({9.9, 9.2, {0}}, 0, 50), 0.02);
}

}  // namespace
}  // namespace layercast
