#include "results/tally/rare_misses.h"

#include <gtest/gtest.h>

#include <cmath>

#include "core/base/random.h"
#include "results/tally/share.h"

namespace layercast {
namespace {

// 100 phones, and 10 segments of 16 slots.
Scenario scenario_with(LossProcess process) {
  return {.segments = 10,
          .budget = 16,
          .video = {.sizes = {{10'000}}},
          .groups = {{"all", 0, 100, 1, 1, {std::move(process)}}}};
}

double variance_of(const Scenario& scenario, LayerCode code = {}) {
  RareMisses rare(scenario);
  rare.add({.allocation = {{{.source_packets = 10, .packets = 16, .code = code}},
                           std::vector<std::uint8_t>(16, 1)}});
  return rare.unmet(0).variance;
}

constexpr RandomCode kPlainBinary{.field = Field::kBinary, .copies = 0};

TEST(RareMisses, SingularCoefficientsFailAllPhonesThatLoseNothing) {
  double regular = 1;
  for (int column = 0; column < 10; ++column) regular *= 1 - std::ldexp(1, column - 16);
  EXPECT_NEAR(variance_of(scenario_with(IndependentLoss{}), kPlainBinary),
              99 * regular * (1 - regular), 1e-4);
}

TEST(RareMisses, TheDefaultCodeHasHardlyAny) {
  EXPECT_LT(variance_of(scenario_with(IndependentLoss{{0.1, 0.1}})), 1e-3);
}

TEST(RareMisses, ASeatCountsInEverySegment) {
  Scenario scenario = scenario_with(IndependentLoss{{0, 0.6}});
  scenario.budget = 1;
  RareMisses rare(scenario);
  rare.add({.allocation = {{{.source_packets = 1, .packets = 1}}, {1}}});
  // One packet fails as often as it is lost, which is even over the range.
  EXPECT_NEAR(rare.unmet(0).variance, 9 * 0.6 * 0.6 / 12, 0.03);
}

TEST(RareMisses, APeakCostsWhatAPlanMayLetItAndNothingWhereTheLargestFits) {
  const auto peak_of = [](const Scenario& scenario) {
    RareMisses rare(scenario);
    rare.add({.allocation = {{{.source_packets = 10, .packets = 16}},
                             std::vector<std::uint8_t>(16, 1)}});
    return rare.unmet(0).clump;
  };
  Scenario scenario = scenario_with(IndependentLoss{});
  scenario.segments = 1000;
  scenario.video.streams[0].variation = 0.9;
  EXPECT_NEAR(peak_of(scenario), 1 - scenario.plan_for, 1e-9);
  scenario.shed_peaks = true;
  EXPECT_EQ(peak_of(scenario), 1);
  scenario.video.streams[0].variation = 0.1;
  EXPECT_LT(peak_of(scenario), 1e-6);
}

TEST(RareMisses, ABadDrawFailsThePhonesThatLoseTheSamePackets) {
  Scenario scenario = scenario_with(SlotBursts{{0.5, 0.5}, 1});
  scenario.budget = 20;
  RareMisses rare(scenario);
  rare.add(
      {.allocation = {{{.source_packets = 10, .packets = 20}}, std::vector<std::uint8_t>(20, 1)}});
  // Half of all pairs hear the same ten packets, whose rows are singular once in 255 times.
  EXPECT_NEAR(rare.unmet(0).variance, 99 * 0.5 / 255, 0.02);
}

TEST(RareMisses, AnOutageCostsWhatItsOverlapWithTheRunDoes) {
  std::vector<std::uint8_t> lost(100);
  std::fill_n(lost.begin(), 4, 1);
  const TraceReplay trace{{std::make_shared<const LossTrace>(lost)}, 1000};
  // Of 100 starts, 7 meet all 4 seconds, and two each meet 1, 2 and 3.
  const double square = (7 * 16 + 2 * (1 + 4 + 9)) / 100.0;
  Scenario scenario = scenario_with(trace);
  scenario.budget = 1;
  RareMisses rare(scenario);
  rare.add({.allocation = {{{.source_packets = 1, .packets = 1}}, {1}}});
  EXPECT_NEAR(rare.unmet(0).variance, (square - 0.4 * 0.4 - 10 * 0.04 * 0.96) / 10, 1e-9);
}

TEST(RareMisses, LeavesOutARunWhoseChannelRestartsAndAPlanOfAnotherShape) {
  Scenario stored = scenario_with(IndependentLoss{});
  stored.channel_restarts = true;
  EXPECT_EQ(variance_of(stored, kPlainBinary), 0);
  Scenario other = scenario_with(IndependentLoss{});
  other.budget = 200;
  EXPECT_EQ(variance_of(other, kPlainBinary), 0);
}

TEST(RareMisses, TheIntervalHoldsTheTruthThoughMostRunsMeetNoBadDraw) {
  const double variance = variance_of(scenario_with(IndependentLoss{}), kPlainBinary);
  constexpr double kSingular = 0.01553;
  Random random(Stream::kCoefficients, {1});
  int covered = 0;
  for (int run = 0; run < 1000; ++run) {
    ShareSample sample;
    for (int segment = 0; segment < 10; ++segment) {
      sample.add_segment(random.uniform() < kSingular ? 0 : 100, 100);
    }
    const ShareInterval interval = *sample.interval({variance});
    covered += interval.low <= 1 - kSingular && 1 - kSingular <= interval.high;
  }
  EXPECT_GE(covered, 950);
}

TEST(RareMisses, OneBadDrawDoesNotRuleOutThatTheyAreRare) {
  ShareSample sample({.within_phones = true});
  for (int segment = 0; segment < 100; ++segment) sample.add_segment(segment > 0 ? 100 : 0, 100);
  // One run in 20 meets a bad draw if each has 0.0513 on average.
  EXPECT_NEAR(sample.interval()->high, 1 - 0.0513 / 100, 1e-4);
}

}  // namespace
}  // namespace layercast
