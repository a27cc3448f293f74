// A mean over a group takes every spot, and finds a cliff wherever it lies in a range.
#include <gtest/gtest.h>

#include <cmath>

#include "core/planner/channels/phone_sets.h"
#include "core/planner/report/assessment.h"
#include "core/planner/report/peaks.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

// Every `period`th packet is lost.
std::shared_ptr<const LossTrace> spot(std::size_t period) {
  std::vector<std::uint8_t> lost(100 * period);
  for (std::size_t packet = 0; packet < lost.size(); packet += period) lost[packet] = 1;
  return std::make_shared<const LossTrace>(std::move(lost));
}

// That a phone hears at least `sources` of the packets.
double hears_enough(std::uint32_t sources, std::uint32_t packets, double loss) {
  std::vector<double> heard{1};
  for (std::uint32_t packet = 0; packet < packets; ++packet) {
    heard.push_back(0);
    for (std::size_t count = heard.size(); count-- > 0;)
      heard[count] = heard[count] * loss + (count > 0 ? heard[count - 1] * (1 - loss) : 0);
  }
  double sum = 0;
  for (std::size_t count = sources; count < heard.size(); ++count) sum += heard[count];
  return sum;
}

TEST(GroupMean, BoundsACliffAnywhereInARangeFromAboveAndClosely) {
  for (const double coverage : {1.0, 0.7}) {
    const Group group{.coverage = coverage, .loss = {IndependentLoss{{0.01, 0.95}}}};
    const std::vector<WeightedPhone> phones = judged_phones(group);
    for (int thousandths = 1; thousandths < 1000; ++thousandths) {
      const double failing = thousandths / 1000.0;
      const auto charged = [&](std::span<const WeightedPhone> some) {
        double sum = 0;
        for (const auto& [phone, weight] : some)
          sum += phone.placement > coverage * (1 - failing) ? weight : 0;
        return sum;
      };
      ASSERT_GE(charged(phones), failing - 1e-9);
      ASSERT_LE(charged(phones), 1.05 * failing + 0.004);
      ASSERT_GE(charged(in_wider_stretches(phones)), failing - 1e-9);
    }
  }
}

TEST(GroupMean, ChargesASpotWithItsWorstPhonesWhereAModeAddsARange) {
  Group group{.loss = {TraceReplay{{spot(20), spot(10), spot(5)}, 10}}};
  group.loss.modes.push_back({{0, 0.5}});
  double mean = 0;
  for (const auto& [phone, weight] : judged_phones(group))
    mean += weight * mean_loss(in_mode(group.loss, 0), phone.placement);
  double truth = 0;
  for (int seat = 0; seat < 3000; ++seat)
    truth += mean_loss(in_mode(group.loss, 0), (seat + 0.5) / 3000) / 3000;
  EXPECT_GE(mean, truth);
  EXPECT_LE(mean, 1.05 * truth);
}

TEST(GroupMean, WeighsEachModesSpotsEquallyHoweverManyTheOthersHave) {
  const auto spots = [](std::size_t count) {
    TraceReplay replay = std::get<TraceReplay>(trace_with_outage(0).process);
    replay.spots.resize(count, replay.spots.front());
    return replay;
  };
  Group group{.phones = 1000, .target_layer = 1, .loss = independent(0)};
  group.loss.modes = {{.trace = spots(7)}, {.trace = spots(5)}};
  for (const ModeLoss& mode : group.loss.modes) {
    std::vector<double> weights(mode.trace->spots.size());
    for (const WeightedPhone& each : judged_phones(group))
      weights[mode.trace->index_at(each.phone.placement)] += each.weight;
    for (const double weight : weights) EXPECT_NEAR(weight * weights.size(), 1, 1e-9);
  }
  EXPECT_EQ(worst_candidates(group, 1).size(), 7 + 5 - 1);
}

TEST(GroupMean, TheSmallestBudgetKeepsThePromiseOnAWideRange) {
  Scenario scenario = one_group({500}, {IndependentLoss{{0.01, 0.95}}}, 1);
  scenario.protect = Protect::kGroup;
  scenario.promise = 0.88;
  scenario.plan_for = 0.94;
  scenario.groups[0].phones = 100'000;
  const std::uint32_t budget = min_budget(scenario).value();
  // No phone in the better 80% fails.
  double share = 0.8;
  for (int seat = 160; seat < 200; ++seat)
    share += hears_enough(500, budget, 0.01 + 0.94 * (seat + 0.5) / 200) / 200;
  EXPECT_GT(share, 0.88);
  EXPECT_LT(share, 0.9);
}

TEST(GroupMean, TheVideoHeadroomIsThatOfOneBadSpotInFifty) {
  TraceReplay replay{{}, 5};
  replay.spots.assign(49, spot(20));
  replay.spots.push_back(spot(3));
  Scenario scenario = one_group({100}, {replay}, 200);
  scenario.coding.scheme = Scheme::kSystematic;
  EXPECT_NEAR(video_headroom(Planner(scenario)).value(), 1.33, 0.02);
}

TEST(GroupMean, TheBitrateIsRightWithManyGroupsAndIsThatOfTheJudgedPhones) {
  constexpr std::uint32_t kGroups = 40;
  constexpr int kSeats = 200;
  Scenario scenario = one_group({38, 88, 125, 250}, {IndependentLoss{{0, 0.5}}}, 680);
  scenario.coding = {.scheme = Scheme::kSystematic, .packets = {100, 130, 170, 280}};
  scenario.groups[0].target_layer = 1;
  for (std::uint32_t index = 1; index < kGroups; ++index) {
    scenario.groups.push_back(
        {std::to_string(index), scenario.phones(), 10'000, 1, 0.5, scenario.groups[0].loss});
  }
  const auto kbps_up_to = [&](double worst) {
    double kbps = 0;
    for (int seat = 0; seat < kSeats; ++seat) {
      double chance = 1;
      for (std::size_t layer = 0; layer < scenario.video.layers(); ++layer) {
        const std::uint32_t bytes = scenario.video.sizes[0][layer];
        chance *= hears_enough(bytes / scenario.packet_bytes, scenario.coding.packets[layer],
                               worst * (seat + 0.5) / kSeats);
        kbps += chance * bytes * 8 / scenario.segment_ms / kSeats;
      }
    }
    return kbps;
  };
  const Assessment assessment = assess(Planner(scenario));
  EXPECT_NEAR(assessment.mean_kbps / kbps_up_to(0.5), 1, 0.01);
  EXPECT_NEAR(assessment.groups[1].judged_kbps / kbps_up_to(0.25), 1, 0.01);
  EXPECT_EQ(assessment.groups[1].kbps_certainty, Certainty::kSampled);
}

}  // namespace
}  // namespace layercast
