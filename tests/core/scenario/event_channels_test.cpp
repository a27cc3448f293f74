#include "core/scenario/event_channels.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::Field;

ChannelEvent bursts(double at_s, double for_s, double loss, double burst_ms) {
  return {at_s, for_s, {0}, {TimedBursts{{loss, loss}, burst_ms}}};
}

auto of_events(const auto&... events) {
  return Field(&EventChannel::events, ElementsAre(events...));
}

class EventChannels : public testing::Test {
 protected:
  LossModel calm{IndependentLoss{{0.1, 0.2}}};
  Scenario scenario{.segments = 1000,
                    .budget = 10,
                    .video = {.sizes = {{1000, 2000}}},
                    .groups = {{"near", 0, 4, 2, 1, calm}, {"far", 4, 4, 1, 1, calm}}};
};

TEST_F(EventChannels, AddUpOnlyTheEventsThatOverlap) {
  scenario.events = {bursts(30, 10, 0.5, 20), bursts(10, 10, 0.1, 20), bursts(20, 15, 0.2, 50),
                     bursts(2000, 10, 0.9, 20)};
  const std::vector<EventChannel> channels = event_channels(scenario);
  ASSERT_THAT(channels, ElementsAre(of_events(1), of_events(2, 0)));
  EXPECT_DOUBLE_EQ(mean_loss(channels[0].loss, 1), 1 - 0.8 * 0.9);
  EXPECT_DOUBLE_EQ(mean_loss(channels[1].loss, 1), 1 - 0.8 * 0.8 * 0.5);
  EXPECT_FALSE(channels[1].has_shared_fades);
}

TEST_F(EventChannels, LeaveOutWhatTheMarginCovers) {
  scenario.events = {bursts(10, 3, 1, 20)};
  EXPECT_TRUE(event_channels(scenario).empty());
  scenario.events.push_back(bursts(20, 3, 1, 20));
  EXPECT_EQ(event_channels(scenario).size(), 2U);
}

TEST_F(EventChannels, LongFadesAreRareAndDoNotCoverShortOnes) {
  scenario.events = {bursts(0, 9, 0.02, 100), bursts(10, 9, 0.02, 20'000)};
  EXPECT_THAT(hardest(event_channels(scenario)), ElementsAre(of_events(0), of_events(1)));
}

TEST_F(EventChannels, NeitherMoreLossNorLongerFadesCoverTheOther) {
  scenario.events = {bursts(0, 9, 0.1, 20), bursts(10, 9, 0.5, 20), bursts(20, 9, 0.1, 300),
                     bursts(30, 9, 0.5, 20)};
  EXPECT_THAT(hardest(event_channels(scenario)), ElementsAre(of_events(1), of_events(2)));
}

}  // namespace
}  // namespace layercast
