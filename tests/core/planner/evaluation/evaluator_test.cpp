#include "core/planner/evaluation/evaluator.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/phone/crowd_channel.h"
#include "core/planner/evaluation/run_certificate.h"
#include "core/planner/measures.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"
#include "core/planner/segment/profile.h"

namespace layercast {
namespace {

// Own packets, spread evenly over a block that runs on into the next frame.
struct EvenBlock {
  EvenBlock(const std::vector<std::uint32_t>& sources, const Packets& packets,
            const LossModel& loss)
      : scenario(one_group(sources, loss, std::accumulate(packets.begin(), packets.end(), 0U))) {
    scenario.coding.packets = packets;
    scenario.spread_ms = 400;
    slots = UsedSlots::evenly(scenario.timeline(), scenario.budget);
    const Block block(scenario.timeline(), scenario.budget);
    Allocation allocation{.schedule = Profile::even(sources.size()).deal(block, packets)};
    for (std::size_t layer = 0; layer < sources.size(); ++layer)
      allocation.layers.push_back({sources[layer], packets[layer]});
    layers = place(allocation);
  }

  PhoneModel phone() const { return {&scenario.groups[0].loss}; }

  // The share of outcomes in which the phones' own channel leaves some layer short of packets.
  double measured_failure(std::uint32_t tries) const {
    constexpr std::uint32_t kPhonesPerSegment = 4;
    CrowdChannel channel(scenario);
    Reception reception;
    std::uint32_t failures = 0;
    for (std::uint32_t outcome = 0; outcome < tries; ++outcome) {
      if (outcome % kPhonesPerSegment == 0) channel.tune(outcome, {});
      channel.draw(outcome % scenario.phones(), reception);
      failures += std::ranges::any_of(layers, [&](const PlacedLayer& layer) {
        return std::ranges::count_if(layer.slots, [&](std::uint32_t slot) {
                 return reception.hears(slot);
               }) < layer.allocation.source_packets;
      });
    }
    return 1.0 * failures / tries;
  }

  Scenario scenario;
  UsedSlots slots;
  std::vector<PlacedLayer> layers;
};

LossModel with_shared_fades(LossModel own) {
  own.group_fades = {0.05, 80};
  own.cell_fades = {0.02, 30};
  return own;
}

TEST(Evaluator, WeightedPathsFindARareFailureThatIsKnownExactly) {
  for (const LossModel& loss : {fades(0.2, 80),
                                independent(0.45),
                                {GilbertElliott{0.01, 0.04, 0.05, 0.8}},
                                {GilbertElliott{.p = 0.02, .r = 0.1, .step_ms = 10}},
                                with_shared_fades(fades(0.2, 30)),
                                {.process = TimedBursts{{0.1, 0.1}, 60}, .extra{0.25, 0.25}}}) {
    const EvenBlock block({100}, {220}, loss);
    PathSet paths(block.slots, {PathMix::leaning(block.phone(), 0.005)}, 64, 1);
    const LayerResult sampled{.batches = paths.in_mode(0),
                              .paths{paths.in_mode(0), block.layers[0]}};
    const double exact = exact_failure({block.phone(), 0}, block.slots, block.layers[0]).value();
    EXPECT_LT(exact, 0.03);
    EXPECT_NEAR(sampled.mean_of(sampled.paths.failure) / exact, 1, 0.08) << exact;
  }
}

TEST(Evaluator, LayersThatFailTogetherCountOnceAsForThePhonesOwnChannel) {
  for (const LossModel& loss :
       {fades(0.25, 150), with_shared_fades(fades(0.2, 120)), trace_with_outage(90)}) {
    const EvenBlock block({10, 20, 30}, {27, 53, 80}, loss);
    Evaluator evaluator(block.slots, block.phone(), {.rarity = 0.03, .batches = 32});
    const double measured = block.measured_failure(100'000);
    EXPECT_NEAR(evaluator.odds(block.layers).failure / measured, 1, 0.08);
    EXPECT_GT(union_bound(evaluator.exact_results(block.layers)), 1.8 * measured);
  }
}

TEST(Certifier, NeverPassesAnAllocationThatJustFails) {
  for (std::uint32_t attempt = 0; attempt < 10; ++attempt) {
    const EvenBlock block({10, 20, 30}, {27, 53, 80 + attempt}, fades(0.25, 130));
    const Odds truth =
        Evaluator(block.slots, block.phone(), {.rarity = 0.02, .batches = 500}).odds(block.layers);
    const auto passes = [&](double limit) {
      return certify_worst(one_case(block.slots, block.layers), block.phone(), {limit}).bound <=
             limit;
    };
    EXPECT_FALSE(passes(truth.failure - 3 * truth.error));
    EXPECT_TRUE(passes(1.03 * (truth.failure + 3 * truth.error)));
  }
}

// Few cases have the recursion for a guess, and many have none.
TEST(Certifier, BoundsTheWeightedSumOverAnyCasesAndPhonesClosely) {
  for (const std::uint32_t segments : {1, 3, 20}) {
    Scenario scenario = one_group({20, 30}, {TimedBursts{{0.1, 0.25}, 100}}, 130);
    scenario.segments = segments;
    scenario.video.streams[0].variation = 0.3;
    scenario.spread_ms = 0;
    scenario.coding.packets = {55, 75};
    scenario.groups[0].loss.corrupt = 1e-4;
    const Planner planner(scenario);
    const PlannedRun& run = planner.memory().run();
    const LossModel* const loss = &scenario.groups[0].loss;
    const Promise promise{
        .phones{{{loss, 1}, 0.2}, {{loss, 0.6}, 0.3}, {{loss, 0}, 0.5}}, .end = 2, .is_mean = true};
    double truth = 0;
    for (std::size_t index = 0; index < run.classes().size(); ++index) {
      for (const auto& [phone, weight] : promise.phones) {
        const Reach reach =
            reach_at(run.broadcast(index, 0), phone, 2, {0.02, 600 / segments, index});
        truth += run.classes()[index].share * weight * (1 - reach.chance.back());
      }
    }
    for (const double times : {0.995, 1.06}) {
      const std::array claims{Claim{&promise, times * truth}};
      const Finding found = certify(run, claims, Effort::kUsual).front();
      EXPECT_EQ(found.bound <= times * truth, times > 1) << segments;
      EXPECT_GT(found.bound, truth) << segments;
    }
  }
}

}  // namespace
}  // namespace layercast
