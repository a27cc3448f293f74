#include "core/planner/evaluation/xor_paths.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"
#include "core/planner/probability/rank.h"

namespace layercast {
namespace {

// Light rows with few dense ones fail often, and a weight that varies shows a wrong scale.
TEST(XorPaths, SampleFailuresAsDecodingEveryPathFindsThem) {
  const LayerAllocation allocation{60, 90, {.weight = 8, .globals = 3}};
  std::vector<std::uint32_t> slots(allocation.packets);
  std::iota(slots.rbegin(), slots.rend(), 0);
  const PlacedLayer layer(allocation, slots);
  Random random(Stream::kPlanSearch, {1});
  double sampled = 0;
  double decoded = 0;
  for (std::uint64_t key = 1; key <= 400; ++key) {
    PathBatch batch{.heard = std::vector<Lanes>(slots.size()), .weight{}, .key = key};
    for (Lanes& slot : batch.heard) {
      for (std::uint64_t& word : slot.words) word = random.next() | random.next();
    }
    for (float& weight : batch.weight) weight = static_cast<float>(random.uniform());
    PerLane<std::int32_t> spare = count_set(batch.heard, slots);
    for (std::int32_t& count : spare) count -= 60;

    const XorPaths paths(batch, layer);
    PerLane<float> failures{};
    paths.sample_failures(spare, failures);
    sampled += dot(batch.weight, failures);
    for (std::size_t path = 0; path < kLanes; ++path) {
      ASSERT_LE(batch.weight[path] * failures[path], kHeaviestPath + 1);
      const XorOutcome outcome = paths.decode(path);
      if (spare[path] < 0 || outcome.shortfall == 0) continue;
      decoded +=
          batch.weight[path] * RankOdds::of({}).failure(outcome.shortfall, outcome.dense_heard);
    }
  }
  ASSERT_GT(decoded, 1000);
  EXPECT_NEAR(sampled / decoded, 1, 0.1);
}

}  // namespace
}  // namespace layercast
