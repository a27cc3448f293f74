#include "core/channel/fit/fit.h"

#include <gmock/gmock.h>

#include "core/channel/block_sampler.h"
#include "core/channel/fit/loss_counts.h"
#include "core/channel/fit/rhythm.h"
#include "core/channel/reception.h"

namespace layercast {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::uint8_t> draw(const BlockSampler& sampler, const LossModel& model,
                               std::uint32_t phone) {
  std::vector<std::uint8_t> lost(sampler.timeline().slots());
  Reception reception;
  reception.receive(lost.size(), [&](SlotWords words) {
    sampler.draw(model.process, 0, Random(Stream::kLosses, {1, phone}), 0, words);
  });
  for (std::uint32_t slot = 0; slot < lost.size(); ++slot) lost[slot] = !reception.hears(slot);
  return lost;
}

std::vector<std::uint8_t> record(const LossModel& model, std::uint32_t packets, double interval_ms,
                                 std::uint32_t phone = 2) {
  return draw(BlockSampler({{packets, packets * interval_ms}, {}, 0}), model, phone);
}

TraceFit fit_of(std::vector<std::uint8_t> lost, double interval_ms) {
  return fit_trace({{std::make_shared<LossTrace>(std::move(lost))}, interval_ms}, {});
}

// How many of 400 spread packets each of many segments loses, from the fewest to the most.
std::vector<std::uint32_t> sorted_losses(const LossModel& model) {
  const BlockSampler sampler({{2400, 960}, {}, 0});
  std::vector<std::uint32_t> losses(20'000);
  for (std::uint32_t phone = 0; phone < losses.size(); ++phone) {
    const std::vector<std::uint8_t> lost = draw(sampler, model, phone);
    for (std::size_t slot = 0; slot < lost.size(); slot += 6) losses[phone] += lost[slot];
  }
  std::ranges::sort(losses);
  return losses;
}

// The share of the true channel's segments that overwhelm a plan made for 99.5% under the model.
double failure_of_plan(const LossModel& model, const LossModel& truth) {
  const std::vector<std::uint32_t> expected = sorted_losses(model);
  const std::uint32_t spare = expected[expected.size() * 995 / 1000];
  const std::vector<std::uint32_t> met = sorted_losses(truth);
  return static_cast<double>(met.end() - std::ranges::upper_bound(met, spare)) /
         static_cast<double>(met.size());
}

TEST(LossCounts, OfAModelAreThoseOfItsPhones) {
  const TimedBursts model{{0.2, 0.2}, 30};
  const LossCounts counts(model, {400, 960});
  const std::vector<std::uint32_t> sampled = sorted_losses({model});
  EXPECT_NEAR(counts.quantile(0.5), sampled[sampled.size() / 2], 2);
  EXPECT_NEAR(counts.quantile(0.99), sampled[sampled.size() * 99 / 100], 5);
  EXPECT_NEAR(counts.variance(), variance_of_losses(model, {400, 960}), 1e-6);
}

TEST(LossCounts, OfATraceSeeEveryPhaseOfAPeriod) {
  // One packet in four is lost, and the window's packets are four apart.
  std::vector<std::uint8_t> lost(1024);
  for (std::size_t packet = 0; packet < lost.size(); packet += 4) lost[packet] = 1;
  const LossCounts counts(LossTrace(lost), 5, {50, 1000});
  EXPECT_EQ(counts.quantile(0.7), 0);
  EXPECT_EQ(counts.quantile(0.8), 50);
}

TEST(Fit, IsSafeForTheSpotWithTheMostLossAndForThatWithTheLongestFades) {
  const auto fades =
      std::make_shared<LossTrace>(record({TimedBursts{{0.1, 0.1}, 150}}, 100'000, 10));
  const auto steady =
      std::make_shared<LossTrace>(record({IndependentLoss{{0.15, 0.15}}}, 100'000, 10));
  const TraceFit fit = fit_trace({{fades, steady}, 10}, {});
  EXPECT_GE(fit.loss, steady->mean_loss());
  EXPECT_LE(failure_of_plan({TimedBursts{{fit.loss, fit.loss}, fit.burst_ms}},
                            {TimedBursts{{0.1, 0.1}, 150}}),
            0.005);
}

// A trace's few worst segments decide, so the burst varies by a fifth from one trace to the next.
TEST(Fit, FindsTheFadesThatMadeALongTrace) {
  std::vector<double> bursts;
  for (std::uint32_t phone = 0; phone < 7; ++phone) {
    const TraceFit fit = fit_of(record({TimedBursts{{0.2, 0.2}, 60}}, 1'000'000, 2, phone), 2);
    EXPECT_NEAR(fit.loss, 0.2, 0.01);
    EXPECT_THAT(fit.disagreements, IsEmpty());
    bursts.push_back(fit.burst_ms);
  }
  std::ranges::sort(bursts);
  EXPECT_GE(bursts.front(), 60);
  EXPECT_LE(bursts[3], 76);
  EXPECT_LE(bursts.back(), 90);
}

TEST(Fit, InventsNoFadesForIndependentLoss) {
  const TraceFit fit = fit_of(record({IndependentLoss{{0.2, 0.2}}}, 1'000'000, 0.4), 0.4);
  EXPECT_LT(fit.burst_ms, 1);
  EXPECT_THAT(fit.disagreements, IsEmpty());
}

TEST(Fit, SeesLongFadesBehindShortOutages) {
  const LossModel truth{GilbertElliott{0.002, 0.004, 0.05, 0.5}};
  const std::vector<std::uint8_t> lost = record(truth, 1'000'000, 0.4);
  const double mean = LossTrace(lost).mean_loss();
  const TraceFit fit = fit_of(lost, 0.4);
  ASSERT_LT(fit.mean_outage_ms, 1);

  const LossModel fitted{TimedBursts{{fit.loss, fit.loss}, fit.burst_ms}};
  const LossModel by_mean_outage{TimedBursts{{mean, mean}, fit.mean_outage_ms}};
  EXPECT_LE(failure_of_plan(fitted, truth), 0.005);
  EXPECT_GT(failure_of_plan(by_mean_outage, truth), 0.2);
}

TEST(Fit, SaysThatOneVeryLongOutageIsNotLikeItsModel) {
  for (const std::uint32_t outage : {200, 2000, 20'000}) {
    std::vector<std::uint8_t> lost = record({IndependentLoss{{0.05, 0.05}}}, 100'000, 10);
    std::fill_n(lost.begin() + 5000, outage, 1);
    const TraceFit fit = fit_of(lost, 10);
    EXPECT_THAT(fit.disagreements, Contains(HasSubstr("one very long outage"))) << outage;
    EXPECT_GE(fit.comparisons.back().model + 1, fit.comparisons.back().replay) << outage;
  }
}

TEST(Fit, RaisesTheLossWhereNoBurstsAreBadEnough) {
  // One second in a hundred loses every third packet, and the others nothing.
  std::vector<std::uint8_t> lost(100'000);
  for (std::size_t i = 0; i < lost.size(); i += 3) lost[i] = i / 200 % 100 == 0;
  const TraceFit fit = fit_of(lost, 10);
  EXPECT_GT(fit.loss, 0.004);
  EXPECT_THAT(fit.disagreements, Contains(HasSubstr("loss is raised")));
}

TEST(Fit, SaysWhenItsTotalFadesMakeAPlanImpossible) {
  const TraceFit fit = fit_of(record({GilbertElliott{0.005, 0.005, 0, 0.95}}, 100'000, 10), 10);
  EXPECT_THAT(fit.disagreements, Contains(HasSubstr("no budget will do")));
}

TEST(Fit, SaysThatARhythmIsNotLikeItsModel) {
  for (const auto& [period, outage] : {std::pair(8, 1), {100, 10}, {250, 3}}) {
    std::vector<std::uint8_t> lost = record({IndependentLoss{{0.02, 0.02}}}, 60'000, 10);
    for (auto at = lost.begin(); at != lost.end(); at += period) std::fill_n(at, outage, 1);
    EXPECT_THAT(fit_of(lost, 10).disagreements, Contains(HasSubstr("rhythm"))) << period;
  }
}

TEST(Fit, FindsNoRhythmInBursts) {
  for (const double burst_ms : {10, 100, 1000}) {
    for (const double loss : {0.003, 0.03, 0.3}) {
      for (std::uint32_t phone = 0; phone < 20; ++phone) {
        const LossTrace trace(record({TimedBursts{{loss, loss}, burst_ms}}, 15'000, 20, phone));
        EXPECT_FALSE(has_rhythm(trace, 800)) << burst_ms << " " << loss << " " << phone;
      }
    }
  }
}

TEST(Fit, IsSafeAtThePromiseAsWellAsAtPlanFor) {
  std::vector<std::uint8_t> lost = record({IndependentLoss{{0.02, 0.02}}}, 120'000, 10);
  for (auto at = lost.begin(); at != lost.end(); at += 3000) std::fill_n(at, 40, 1);
  const TraceFit fit = fit_of(lost, 10);
  const LossCounts model(TimedBursts{{fit.loss, fit.loss}, fit.burst_ms}, {250, 1000});
  EXPECT_GE(model.quantile(0.99) + 1, LossCounts(LossTrace(lost), 10, {250, 1000}).quantile(0.99));
}

TEST(Fit, KeepsThePromiseOfASmallLayerAtEveryOffsetOfTheTrace) {
  constexpr std::size_t kFrames = 400;
  constexpr std::uint32_t kPackets = 11;
  for (std::uint32_t phone = 0; phone < 4; ++phone) {
    const auto lost = record({IndependentLoss{{0.3, 0.3}}}, 50 * kFrames, 20, phone);
    const TraceFit fit = fit_of(lost, 20);
    EXPECT_LT(fit.loss, 0.4);
    const LossCounts model(TimedBursts{{fit.loss, fit.loss}, fit.burst_ms}, {kPackets, 1000});
    for (std::size_t offset = 0; offset < 50; ++offset) {
      std::size_t failures = 0;
      for (std::size_t frame = 0; frame < kFrames; ++frame) {
        std::uint32_t count = 0;
        for (std::size_t packet = 0; packet < kPackets; ++packet)
          count += lost[(offset + 50 * frame + 50 * packet / kPackets) % lost.size()];
        if (count > model.quantile(0.995)) ++failures;
      }
      EXPECT_LE(failures, kFrames / 100) << phone << " " << offset;
    }
  }
}

TEST(Fit, NeedsNoBurstsForNoLossOrTotalLoss) {
  for (const std::uint8_t fate : {0, 1}) {
    const TraceFit fit = fit_of(std::vector<std::uint8_t>(500, fate), 10);
    EXPECT_EQ(fit.loss, fate);
    EXPECT_EQ(fit.burst_ms, 0);
    EXPECT_THAT(fit.disagreements, IsEmpty());
  }
}

}  // namespace
}  // namespace layercast
