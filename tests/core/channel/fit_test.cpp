#include "core/channel/fit.h"

#include <gmock/gmock.h>

#include "core/channel/channel.h"

namespace layercast {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::uint8_t> record(const LossModel& model, std::uint32_t packets,
                                 double interval_ms) {
  Reception reception;
  Channel(model, {packets, packets * interval_ms}, 0).draw(1, 2, 3, reception);
  std::vector<std::uint8_t> lost(packets);
  for (std::uint32_t i = 0; i < packets; ++i) lost[i] = !reception.hears(i);
  return lost;
}

TraceFit fit_of(std::vector<std::uint8_t> lost, double interval_ms) {
  return fit_trace({{std::make_shared<LossTrace>(std::move(lost))}, interval_ms}, {});
}

// How many of 400 spread packets each of many segments loses, from the fewest to the most.
std::vector<std::uint32_t> sorted_losses(const LossModel& model) {
  const FrameTiming timing{2400, 960};
  std::vector<std::uint32_t> losses(40'000);
  Reception reception;
  for (std::uint32_t phone = 0; phone < losses.size(); ++phone) {
    Channel(model, timing, 0).draw(5, phone, 0, reception);
    for (std::uint32_t slot = 0; slot < timing.slots; slot += 6)
      losses[phone] += !reception.hears(slot);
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

TEST(Fit, FindsTheFadesThatMadeALongTrace) {
  const TraceFit fit = fit_of(record({TimedBursts{{0.2, 0.2}, 60}}, 1'000'000, 2), 2);
  EXPECT_NEAR(fit.loss, 0.2, 0.01);
  EXPECT_THAT(fit.burst_ms, testing::AllOf(testing::Ge(60), testing::Le(75)));
  EXPECT_THAT(fit.disagreements, IsEmpty());
}

TEST(Fit, InventsNoFadesForIndependentLoss) {
  const TraceFit fit = fit_of(record({IndependentLoss{{0.2, 0.2}}}, 1'000'000, 0.4), 0.4);
  EXPECT_LT(fit.burst_ms, 1);
  EXPECT_THAT(fit.disagreements, IsEmpty());
}

TEST(Fit, SeesLongFadesBehindShortOutages) {
  const LossModel truth{GilbertElliott{0.002, 0.004, 0.05, 0.5}};
  const TraceFit fit = fit_of(record(truth, 1'000'000, 0.4), 0.4);
  ASSERT_LT(fit.mean_outage_ms, 1);

  const LossModel fitted{TimedBursts{{fit.loss, fit.loss}, fit.burst_ms}};
  const LossModel by_mean_outage{TimedBursts{{fit.loss, fit.loss}, fit.mean_outage_ms}};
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
