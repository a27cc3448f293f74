// Bounds against every offset and every phase, tried one by one.
#include "core/planner/evaluation/certifier.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "core/base/random.h"
#include "core/planner/measures.h"
#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

// One layer in all slots of a frame.
struct OneLayer {
  OneLayer(const LayerAllocation& allocation, const LossModel& loss,
           std::optional<AirWindows> air = {})
      : scenario(one_group({allocation.source_packets}, loss, allocation.packets)) {
    scenario.spread_ms = 0;
    scenario.air = air;
    slots = UsedSlots::evenly(scenario.timeline(), allocation.packets);
    std::vector<std::uint32_t> all(allocation.packets);
    std::iota(all.begin(), all.end(), 0);
    layers.emplace_back(allocation, all);
  }

  PhoneModel phone() const { return {.loss = &scenario.groups[0].loss, .segments = 100'000}; }
  Cases cases() const { return one_case(slots, layers); }
  double bound(double limit) const { return certify_worst(cases(), phone(), {limit, true}).bound; }

  Scenario scenario;
  UsedSlots slots;
  std::vector<PlacedLayer> layers;
};

LayerAllocation shuffled(std::uint32_t sources, std::uint32_t packets) {
  const LayerAllocation layer{sources, packets, shuffled_code(sources, packets)};
  EXPECT_TRUE(layer.has_count_law());
  return layer;
}

LossModel replay_of(std::vector<std::uint8_t> lost, double interval_ms) {
  return {TraceReplay{{std::make_shared<const LossTrace>(std::move(lost))}, interval_ms}};
}

// Over the frames of the trace, with each frame's other losses by recursion.
double failure_at(const OneLayer& block, double offset_ms) {
  PhoneChannel channel(block.phone(), 0);
  const auto trace = std::exchange(channel.trace, nullptr);
  const auto frames = static_cast<int>(trace->packets() * channel.trace_interval_ms / 1000);
  double sum = 0;
  for (int frame = 0; frame < frames; ++frame) {
    const auto is_lost = [&](std::uint32_t slot) {
      const double ms = offset_ms + 1000 * frame + block.slots.ms[slot];
      const auto packet = static_cast<std::size_t>(ms / channel.trace_interval_ms);
      return trace->lost()[packet % trace->packets()] != 0;
    };
    sum += exact_failure(channel, block.slots, block.layers[0].without(is_lost)).value();
  }
  return sum / frames;
}

TEST(Certifier, BoundsEveryOffsetOfATraceClosely) {
  for (std::uint64_t seed = 0; seed < 18; ++seed) {
    Random random(Stream::kLayerSizes, {seed});
    std::vector<std::uint8_t> lost(400);
    for (std::size_t packet = 0; packet < lost.size(); ++packet)
      lost[packet] = random.below(packet % 5 == 0 ? 2 : 12) == 0;
    LossModel loss = replay_of(lost, 25);
    if (seed % 3 == 1) loss.extra = {0.1, 0.1};
    if (seed % 3 == 2) loss.group_fades = {0.03, 20};
    const OneLayer block(
        seed < 12 ? LayerAllocation{20, 26 + random.below(8)} : shuffled(60, 80 + random.below(20)),
        loss);
    double worst = 0;
    for (double offset_ms = 0.013; offset_ms < 1000; offset_ms += 0.5)
      worst = std::max(worst, failure_at(block, offset_ms));
    const double bound = block.bound(0.005);
    EXPECT_GE(bound, worst * (1 - 1e-4)) << seed;
    if (seed % 3 < 2) {
      EXPECT_LE(bound, 1.5 * worst + 1e-4) << seed;
    }
  }
}

TEST(Certifier, BoundsEveryOffsetCloselyUnderHeavySharedFades) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Random random(Stream::kLayerSizes, {seed});
    std::vector<std::uint8_t> lost(seed < 4 ? 400 : 40);
    for (std::size_t packet = 0; packet < lost.size(); ++packet)
      lost[packet] = packet % 40 < 8 || random.below(8) == 0;
    LossModel loss = replay_of(lost, 25);
    loss.group_fades = {0.4, 60};
    if (seed % 2 == 1) loss.extra = {0.1, 0.1};
    const OneLayer block(
        {20, 130, RandomCode{.field = seed % 4 < 2 ? Field::kBinary : Field::kBytes}}, loss,
        AirWindows{500, 400});
    double worst = 0;
    for (double offset_ms = 0.013; offset_ms < 1000; offset_ms += 2.3)
      worst = std::max(worst, failure_at(block, offset_ms));
    const double bound = block.bound(worst);
    EXPECT_GE(bound, worst) << seed;
    EXPECT_LE(bound, 1.5 * worst) << seed;
  }
}

// Only within a hundredth of a packet do all four of these slots meet a loss in every frame.
TEST(Certifier, FindsANarrowOffsetThatAStrayLossHides) {
  for (const std::size_t packets : {12'000, 120'000, 1'200'000}) {
    std::vector<std::uint8_t> lost(packets);
    for (std::size_t packet = 0; packet < packets; packet += 50) lost[packet] = 1;
    lost[1620] = 1;
    OneLayer block({1, 4}, replay_of(lost, 5));
    block.slots.ms = {0, 254.95, 500, 754.95};
    PhoneModel phone = block.phone();
    phone.segments = 30;
    EXPECT_GT(certify_worst(block.cases(), phone, {0.005}).bound, 0.9) << packets;
  }
}

TEST(Certifier, BoundsEveryPhaseOfALargeBlock) {
  for (const std::uint32_t packets : {60, 700, 1523}) {
    for (const double p : {1.0, 0.6}) {
      const LossModel loss{GilbertElliott{.p = p, .r = 1, .step_ms = 50}};
      const OneLayer block({packets * (p == 1 ? 49 : 52) / 100, packets}, loss, AirWindows{80, 20});
      double worst = 0;
      double mean = 0;
      constexpr int kPhases = 500;
      for (int phase = 0; phase < kPhases; ++phase) {
        const PhoneModel phone{&loss, 1, (phase + 0.37) / kPhases};
        const double failure = exact_failure({phone, 0}, block.slots, block.layers[0]).value();
        worst = std::max(worst, failure);
        mean += failure / kPhases;
      }
      EXPECT_GE(block.bound(0.005), worst * (1 - 1e-9)) << packets << " " << p;
      const std::array phones{WeightedPhone{block.phone()}};
      EXPECT_GE(certify_mean(block.cases(), phones, {mean}).bound, 0.99 * mean);
    }
  }
}

// The chain alternates, and a phone hears one of two bursts, unless they lie two steps apart.
TEST(Certifier, FindsAPhaseThatIsATenThousandthWide) {
  OneLayer block({900, 2000}, {GilbertElliott{.p = 1, .r = 1, .step_ms = 50}});
  for (std::size_t slot = 0; slot < block.slots.size(); ++slot)
    block.slots.ms[slot] = slot < 1000 ? 7 : 57.005;
  EXPECT_NEAR(block.bound(0.005), 0.5, 0.01);
  const std::array phones{WeightedPhone{block.phone()}};
  EXPECT_NEAR(certify_mean(block.cases(), phones, {1}).bound, 5e-5, 1e-6);
}

// XOR rows fail on paths with many packets to spare, where dense rows next to never do.
TEST(Certifier, NeverPassesXorRowsThatFailTooOften) {
  for (std::uint32_t packets = 420; packets < 441; packets += 3) {
    const OneLayer block(shuffled(400, packets), fades(0.03, 1));
    const std::vector<double> counts = exact_counts({block.phone(), 0}, block.slots);
    double failure = 0;
    for (std::int64_t spare = -400; const double chance : counts)
      failure += chance * shuffled(400, packets).failure_by_count(spare++);
    ASSERT_GT(failure, 1.3 * OneLayer({400, packets}, fades(0.03, 1)).bound(1)) << packets;
    EXPECT_NEAR(block.bound(0.7 * failure) / failure, 1, 1e-3) << packets;
    EXPECT_NEAR(block.bound(2 * failure) / failure, 1, 1e-3) << packets;
  }
}

// The proof lets the trace and the fades never lose the same packet, and would ask for over 2,000.
TEST(Certifier, SamplesTheMeanOfATraceUnderHeavySharedFades) {
  Scenario scenario = example("measured-venue/venue", {"shed_peaks=true", "spread_ms=750"});
  scenario.groups.resize(1);
  scenario.groups[0].loss.group_fades = {0.4, 100};
  EXPECT_NEAR(min_budget(scenario).value(), 680, 30);
}

TEST(Certifier, ProvesAnyPlanForOnATraceWhereSizesVary) {
  std::vector<std::uint8_t> lost(16'000);
  for (std::size_t packet = 0; packet < lost.size(); ++packet) lost[packet] = packet % 8 < 2;
  for (const Protect protect : {Protect::kWorstPhone, Protect::kGroup}) {
    Scenario scenario = one_group({20}, replay_of(lost, 12.5), 200);
    scenario.video.streams[0].variation = 0.2;
    scenario.shed_peaks = true;
    scenario.protect = protect;
    scenario.promise = 0.999999;
    scenario.plan_for = 0.9999999;
    EXPECT_LT(min_budget(scenario).value_or(~0U), 60);
  }
}

// The layer's first half is on even slots, and its second on odd ones. Strict alternation leaves it
// half of its packets, and one slip in the middle may leave it none.
TEST(Certifier, BoundsEveryLossOfARangeThatAlternates) {
  constexpr std::uint32_t kPackets = 40;
  for (const std::uint32_t gap : {2, 50, 2000}) {
    OneLayer block({8, kPackets * gap}, {SlotBursts{{0, 0.5}, 1}});
    std::vector<std::uint32_t> own;
    while (own.size() < kPackets) own.push_back(own.size() * gap + own.size() * 2 / kPackets);
    block.slots = block.slots.only(own);
    std::iota(own.begin(), own.end(), 0);
    block.layers = {{{8, kPackets}, own}};

    double worst = 0;
    double mean = 0;
    for (int step = 0; step < 1600; ++step) {
      const double back = std::pow(0.99, step);
      const PhoneChannel channel({&block.scenario.groups[0].loss, 1 - back}, 0);
      const double failure = exact_failure(channel, block.slots, block.layers[0]).value();
      worst = std::max(worst, failure);
      mean += 0.01 * back * failure;
    }
    double bound = 0;
    for (const PhoneModel& phone : worst_candidates(block.scenario.groups[0], 1))
      bound = std::max(bound, certify_worst(block.cases(), phone, {1}).bound);
    EXPECT_GE(bound, worst) << gap;
    EXPECT_LE(bound, 1.11 * worst) << gap;
    bound = certify_mean(block.cases(), judged_phones(block.scenario.groups[0]), {1}).bound;
    EXPECT_GE(bound, mean) << gap;
    EXPECT_LE(bound, 1.12 * mean) << gap;
  }
}

}  // namespace
}  // namespace layercast
