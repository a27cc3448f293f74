#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "core/planner/channels/chain/recursion.h"
#include "core/planner/channels/loss_kind.h"
#include "core/planner/probability/estimate.h"
#include "support/radio_links.h"

namespace layercast {
namespace {

constexpr std::uint32_t kPackets = 32;
constexpr int kSources = 12;

UsedSlots block() {
  return UsedSlots::evenly(Timeline(FrameTiming{kPackets, 1000}, Spread{}, 1000), kPackets);
}

Estimate sampled(const LossModel& model, double rarity, std::size_t batches) {
  std::vector<std::uint32_t> all(kPackets);
  std::iota(all.begin(), all.end(), 0);
  PathSampler sampler(block(), PathMix::leaning({&model}, rarity), 0);
  PathBatch batch;
  Rounds rounds(batches);
  for (std::size_t key = 0; key < batches; ++key) {
    sampler.draw(key, batch);
    const PerLane<std::int32_t> heard = count_set(batch.heard, all);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      if (heard[lane] < kSources)
        rounds.add(key, batch.weight[lane] / static_cast<double>(batches * kLanes));
    }
  }
  return rounds.estimate(0);
}

// Where no block meets two spells.
double by_recursion(LossModel model, double margin_db, SlowDrift drift) {
  double failure = 0;
  double all = 0;
  for (int step = -SlowDrift::kMostSteps; step <= SlowDrift::kMostSteps; ++step) {
    model.radio = link_with({margin_db + drift.offset_db(step)}, std::nullopt);
    const std::vector<double> counts = exact_counts(PhoneChannel({&model}, 0), block());
    const double weight = std::exp(-std::pow(drift.offset_db(step) / drift.deviation_db, 2) / 2);
    failure += weight * std::accumulate(counts.begin(), counts.begin() + kSources, 0.0);
    all += weight;
  }
  return failure / all;
}

// S342. So few plain paths would see about five failures.
TEST(LeaningDrift, FindsRareFailuresAsOftenAsTheRecursion) {
  constexpr SlowDrift kDrift{4, 1e9};
  constexpr double kMarginDb = 15;
  for (LossModel model : {LossModel(), LossModel{TimedBursts{{0.05, 0.05}, 20}}}) {
    const double exact = by_recursion(model, kMarginDb, kDrift);
    model.radio = link_with({kMarginDb}, std::nullopt, kDrift);
    const Estimate found = sampled(model, 1e-4, 100);
    EXPECT_NEAR(found.mean, exact, 4 * std::sqrt(found.variance));
    EXPECT_LT(std::sqrt(found.variance), 0.1 * exact);
  }
}

TEST(LeaningDrift, AgreesWithPlainPathsWhereABlockMeetsSeveralSpells) {
  for (const double every_s : {0.1, 0.4, 1.5}) {
    const LossModel model{.radio = link_with({5}, Fading{2}, {4, every_s})};
    const Estimate plain = sampled(model, 1, 100);
    const Estimate leaning = sampled(model, 0.005, 100);
    EXPECT_NEAR(leaning.mean, plain.mean, 4 * std::sqrt(leaning.variance + plain.variance));
    EXPECT_LT(std::sqrt(leaning.variance), 0.05 * plain.mean);
  }
}

TEST(LeaningDrift, GivesAllModesTheSameWeights) {
  const LossModel model{.radio = link_with({12, 5}, Fading{2}, {3, 1})};
  std::array<PathBatch, 2> batches;
  for (const std::uint8_t mode : {0, 1})
    PathSampler(block(), PathMix::leaning({&model}, 0.005), mode).draw(1, batches[mode]);
  EXPECT_EQ(batches[0].weight, batches[1].weight);
  EXPECT_NE(std::ranges::min(batches[0].weight), 1);
}

}  // namespace
}  // namespace layercast
