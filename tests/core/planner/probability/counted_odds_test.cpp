#include "core/planner/probability/counted_odds.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "core/base/random.h"
#include "core/coding/shortfall.h"
#include "core/planner/segment/policy.h"

namespace layercast {
namespace {

constexpr std::uint32_t kDraws = 200;

// Fades of one length at random places, or at a period.
std::vector<bool> some_losses(Random& random, std::uint32_t packets, std::uint32_t losses) {
  std::vector<bool> lost(packets);
  const double period = 2 + random.uniform() * random.below(packets);
  const double phase = random.uniform();
  if (random.below(2) == 0) {
    for (std::uint32_t packet = 0; packet < packets; ++packet)
      lost[packet] = std::fmod(packet / std::floor(period) + phase, 1) * packets < losses;
    return lost;
  }
  const std::uint32_t fade = 1 + random.below(losses);
  for (std::uint32_t fades = losses / fade; fades > 0; --fades)
    std::fill_n(lost.begin() + random.below(packets - fade + 1), fade, true);
  return lost;
}

double estimated_failure(const LayerAllocation& layer, const std::vector<bool>& lost) {
  std::vector<std::uint32_t> slots(layer.packets);
  std::iota(slots.begin(), slots.end(), 0);
  const CountedOdds odds(PlacedLayer(layer, slots));
  CountedOdds::Heard heard{};
  for (std::size_t kind = 0; kind < heard.size(); ++kind) {
    for (const std::uint32_t slot : odds.slots(kind)) heard[kind] += lost[slot] ? 0 : 1;
  }
  return odds.failure(heard);
}

double decoded_failure(const LayerAllocation& layer, const std::vector<bool>& lost) {
  std::vector<std::uint64_t> heard(layer.packets / 64 + 1);
  for (std::uint32_t packet = 0; packet < layer.packets; ++packet)
    heard[packet / 64] |= std::uint64_t{!lost[packet]} << packet % 64;
  ShortfallFinder finder;
  double sum = 0;
  for (std::uint32_t draw = 0; draw < kDraws; ++draw) {
    finder.reset(layer, draw);
    const XorOutcome outcome = finder.find(heard);
    if (outcome.shortfall > 0)
      sum += RankOdds::of({}).failure(outcome.shortfall, outcome.dense_heard);
  }
  return sum / kDraws;
}

TEST(CountedOdds, ErrHighForXorRowsOnAnyPatternOfLosses) {
  Random random(Stream::kLayerSizes, {1});
  std::uint32_t passed = 0;
  for (std::uint32_t pattern = 0; pattern < 2000; ++pattern) {
    const std::uint32_t sources = 8 + random.below(200);
    const std::uint32_t others = 4 + random.below(2 * sources);
    const CodeRule rule{3 + 4 * random.uniform(), 1.5 + 15 * random.uniform()};
    const LayerAllocation layer = rule.applied_to({sources, sources + others});
    if (layer.code.weight == 0) continue;
    const std::vector<bool> lost = some_losses(
        random, layer.packets, others - 3 - random.below(1 + others / 4) % (others - 3));
    const double estimate = estimated_failure(layer, lost);
    if (estimate > 0.1) continue;
    passed += estimate < 0.005 ? 1 : 0;
    EXPECT_LE(decoded_failure(layer, lost),
              estimate + 3 * std::sqrt(estimate / kDraws) + 1.0 / kDraws)
        << "pattern " << pattern;
  }
  EXPECT_GT(passed, 500);
}

TEST(CountedOdds, KnowThatBlocksLostWholeTakeDenseRows) {
  const LayerAllocation layer{100, 400, {.weight = 10, .globals = 4}};
  std::vector<bool> lost(layer.packets);
  std::fill_n(lost.begin(), 200, true);
  EXPECT_EQ(decoded_failure(layer, lost), 1);
  EXPECT_EQ(estimated_failure(layer, lost), 1);
}

}  // namespace
}  // namespace layercast
