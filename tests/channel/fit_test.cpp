#include "channel/fit.h"

#include <gmock/gmock.h>

#include "channel/channel.h"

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

Fit fit_of(std::vector<std::uint8_t> lost, double interval_ms) {
  return fit_trace({std::make_shared<LossTrace>(std::move(lost)), interval_ms}, {});
}

// The share of segments that lose more than `spare` of 400 packets.
double share_losing_more(const LossModel& model, std::uint32_t spare) {
  constexpr int kPhones = 20'000;
  const SlotTiming timing{2400, 960};
  Reception reception;
  int failures = 0;
  for (int phone = 0; phone < kPhones; ++phone) {
    Channel(model, timing, 0).draw(5, phone, 0, reception);
    std::uint32_t lost = 0;
    for (std::uint32_t slot = 0; slot < timing.slots; slot += 6) lost += !reception.hears(slot);
    failures += lost > spare;
  }
  return static_cast<double>(failures) / kPhones;
}

TEST(Fit, FindsTheFadesThatMadeALongTrace) {
  const Fit fit = fit_of(record({TimedBursts{{0.2, 0.2}, 60}}, 1'000'000, 2), 2);
  EXPECT_NEAR(fit.loss, 0.2, 0.01);
  EXPECT_THAT(fit.burst_ms, testing::AllOf(testing::Ge(60), testing::Le(75)));
  EXPECT_THAT(fit.disagreements, IsEmpty());
}

TEST(Fit, InventsNoFadesForIndependentLoss) {
  const Fit fit = fit_of(record({IndependentLoss{{0.2, 0.2}}}, 1'000'000, 0.4), 0.4);
  EXPECT_LT(fit.burst_ms, 1);
  EXPECT_THAT(fit.disagreements, IsEmpty());
}

TEST(Fit, SeesLongFadesBehindShortOutages) {
  const LossModel truth{GilbertElliott{0.002, 0.004, 0.05, 0.5}};
  const Fit fit = fit_of(record(truth, 1'000'000, 0.4), 0.4);
  ASSERT_LT(fit.mean_outage_ms, 1);

  const LossModel fitted{TimedBursts{{fit.loss, fit.loss}, fit.burst_ms}};
  const LossModel by_mean_outage{TimedBursts{{fit.loss, fit.loss}, fit.mean_outage_ms}};
  constexpr std::uint32_t kSpare = 150;
  EXPECT_GT(share_losing_more(truth, kSpare), 0.005);
  EXPECT_GT(share_losing_more(fitted, kSpare), 0.9 * share_losing_more(truth, kSpare));
  EXPECT_EQ(share_losing_more(by_mean_outage, kSpare), 0);
}

TEST(Fit, SaysThatOneVeryLongOutageIsNotLikeItsModel) {
  for (const std::uint32_t outage : {200, 2000, 20'000}) {
    std::vector<std::uint8_t> lost = record({IndependentLoss{{0.05, 0.05}}}, 100'000, 10);
    std::fill_n(lost.begin() + 5000, outage, 1);
    const Fit fit = fit_of(lost, 10);
    EXPECT_THAT(fit.disagreements, Contains(HasSubstr("one very long outage"))) << outage;
    EXPECT_GE(fit.comparisons.back().model + 1, fit.comparisons.back().replay) << outage;
  }
}

TEST(Fit, RaisesTheLossWhereNoBurstsAreBadEnough) {
  // One second in a hundred loses every third packet, and the others nothing.
  std::vector<std::uint8_t> lost(100'000);
  for (std::size_t i = 0; i < lost.size(); i += 3) lost[i] = i / 200 % 100 == 0;
  const Fit fit = fit_of(lost, 10);
  EXPECT_GT(fit.loss, 0.004);
  EXPECT_THAT(fit.disagreements, Contains(HasSubstr("loss is raised")));
}

TEST(Fit, NeedsNoBurstsForNoLossOrTotalLoss) {
  for (const std::uint8_t fate : {0, 1}) {
    const Fit fit = fit_of(std::vector<std::uint8_t>(500, fate), 10);
    EXPECT_EQ(fit.loss, fate);
    EXPECT_EQ(fit.burst_ms, 0);
    EXPECT_THAT(fit.disagreements, IsEmpty());
  }
}

}  // namespace
}  // namespace layercast
