#include "core/planner/report/headroom.h"

#include <gtest/gtest.h>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/planner/measures.h"
#include "core/planner/report/assessment.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

TEST(Headroom, IsWhereTheGroupFallsToThePromise) {
  const Planner planner(one_group({40, 80}, {TimedBursts{{0.1, 0.15}, 20}}, 200));
  const Allocation allocation = assess(planner).limiting.allocation;
  ASSERT_EQ(size_classes(planner.scenario()).size(), 1);  // So every segment has this plan.
  ASSERT_EQ(layers_sent(allocation), 2);
  const Headroom room = headroom(planner.scenario(), allocation).front();
  const auto success_in = [&](const LossModel& loss) {
    Scenario changed = planner.scenario();
    changed.groups[0].loss = loss;
    return successes_when_sent(changed, planner.memory().run()).front();
  };
  EXPECT_NEAR(success_in(fades(*room.loss, 20)), 0.99, 0.002);
  EXPECT_NEAR(success_in({TimedBursts{{0.1, 0.15}, *room.burst_ms}}), 0.99, 0.002);
  EXPECT_DOUBLE_EQ(*room.burst_ms, 20 * *room.fades);
}

TEST(Headroom, EndsAtTheFirstFadesThatFailThoughFarLongerOnesAreTooRareTo) {
  for (const LossModel& loss : {fades(0.006, 20), LossModel{TimedBursts{{0.002, 0.01}, 20}}}) {
    Scenario scenario = one_group({500}, loss, 560);
    scenario.coding.scheme = Scheme::kSystematic;
    const Planner planner(scenario);
    const auto success_at = [&](double burst_ms) {
      Scenario changed = planner.scenario();
      std::get<TimedBursts>(changed.groups[0].loss.process).burst_ms = burst_ms;
      return successes_when_sent(changed, planner.memory().run()).front();
    };
    ASSERT_GT(success_at(20 * kLongestFadesTried), 0.99);
    ASSERT_LT(success_at(250), 0.99);
    const double longest = headroom(planner).front().burst_ms.value();
    EXPECT_LT(longest, 250);
    EXPECT_NEAR(success_at(longest), 0.99, 0.001);
  }
}

TEST(Headroom, TheLineOfQualityFallsAsPhonesDo) {
  constexpr std::uint32_t kSegments = 200;
  constexpr std::uint32_t kPhones = 20;
  const Planner planner(example("bad-day", {}, 400));
  const std::vector<Bytes> layers = read_layers(planner.scenario(), 0);
  const LayerSizes sizes = layer_sizes(planner.scenario(), 0);
  Plan plan = plan_of(planner);
  Scenario crowd = planner.scenario();
  crowd.events.clear();
  crowd.groups = {crowd.groups.back()};
  crowd.groups[0].first_phone = 0;
  for (const auto& [loss, reach] :
       quality_by_loss(crowd, crowd.groups[0], plan.allocation, std::array{0.55, 0.6, 0.7, 0.75})) {
    std::get<TimedBursts>(crowd.groups[0].loss.process).loss = {loss, loss};
    Phones phones(crowd);
    double bytes = 0;
    for (plan.segment = 0; plan.segment < kSegments; ++plan.segment) {
      plan.contents = contents_of(plan, layers);
      const EncodedSegment encoded(plan, layers);
      phones.tune(encoded.air());
      for (std::uint32_t phone = 0; phone < kPhones; ++phone)
        bytes += std::accumulate(sizes.begin(), sizes.begin() + phones.play(phone).layer, 0.0);
    }
    const double kbps = 8 * bytes / kSegments / kPhones / crowd.segment_ms;
    EXPECT_NEAR(reach.mean_kbps(crowd, crowd.groups[0], sizes) / kbps, 1, 0.07) << loss;
  }
}

TEST(Headroom, IsOnlyGivenForKeysThatTheChannelCanHave) {
  const Scenario steady = one_group({40}, independent(0.1), 80);
  const Allocation allocation = assess(Planner(steady)).limiting.allocation;
  const Headroom room = headroom(steady, allocation).front();
  EXPECT_FALSE(room.fades);
  EXPECT_GT(room.burst_ms, 20);
  EXPECT_FALSE(headroom(one_group({40}, trace_with_outage(10), 80), allocation).front().loss);
  EXPECT_EQ(headroom(one_group({40}, independent(0.6), 80), allocation).front().loss, room.loss);
}

// Under a plan with these packets for 40.
Headroom headroom_with(std::uint32_t packets, const LossModel& loss) {
  const Planner planner(one_group({40}, independent(0), packets));
  Scenario scenario = planner.scenario();
  scenario.groups[0].loss = loss;
  return headroom(scenario, assess(planner).limiting.allocation).front();
}

TEST(Headroom, IsNoNumberWhereNoValueKeepsThePromise) {
  for (LossModel loss :
       {independent(0.02), fades(0.02, 50), LossModel{GilbertElliott{0.01, 0.2, 0.05, 0.9}}}) {
    loss.group_fades = {0.4, 20};
    const Headroom room = headroom_with(50, loss);
    EXPECT_FALSE(room.loss || room.fades || room.burst_ms);
    EXPECT_TRUE(room.no_loss_will_do && room.no_fades_will_do);
  }
}

TEST(Headroom, IsFoundFarBelowThePresentValue) {
  // Without repair, all 40 packets must arrive in 99% of the segments.
  EXPECT_NEAR(headroom_with(40, independent(0.1)).loss.value(), 0.01 / 40, 1e-5);
  const double longest = headroom_with(60, fades(0.1, 20)).burst_ms.value();
  EXPECT_NEAR(headroom_with(60, fades(0.1, 5000)).burst_ms.value(), longest, 0.05 * longest);
}

TEST(Headroom, QualityFallsAsLossGrows) {
  Scenario given = one_group({40, 80}, fades(0.15, 20), 246);
  // At 45% loss the top layer hears its 80 packets on average, and the base has plenty.
  given.coding.packets = {100, 146};
  const Planner planner(given);
  const Scenario& scenario = planner.scenario();
  const std::vector<QualityAtLoss> curve =
      quality_by_loss(scenario, scenario.groups[0], assess(planner).limiting.allocation,
                      std::array{0.0, 0.45, 1.0});
  EXPECT_NEAR(curve[0].reach.mean_kbps(scenario, scenario.groups[0], scenario.video.sizes[0]),
              120 * 16 * 8 / 1000.0, 1e-3);
  EXPECT_NEAR(curve[1].reach.chance.back(), 0.5, 0.15);
  EXPECT_EQ(curve[2].reach.chance.back(), 0);
}

}  // namespace
}  // namespace layercast
