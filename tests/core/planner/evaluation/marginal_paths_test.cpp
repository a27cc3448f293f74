#include "core/planner/evaluation/marginal_paths.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"

namespace layercast {
namespace {

TEST(MarginalPaths, TellTheHarmThatAllThePathsWould) {
  constexpr std::uint32_t kSlots = 90;
  Random random(Stream::kPlanSearch, {});
  std::vector<PathBatch> batches(64, {std::vector<Lanes>(kSlots), {}});
  for (PathBatch& batch : batches) {
    for (Lanes& slot : batch.heard) {
      for (std::uint64_t& word : slot.words) word = random.next() | random.next();
    }
  }
  std::vector<std::uint32_t> slots(kSlots);
  std::iota(slots.begin(), slots.end(), 0);
  const PlacedLayer dense({56, kSlots}, slots);
  const std::vector<float> stakes(batches.size() * kLanes, 1);
  const MarginalPaths kept(batches, dense, PathOutcomes(batches, dense), stakes);
  EXPECT_EQ(kept.harm(dense), 0);

  for (const LayerCode code :
       {LayerCode{.groups = 4, .globals = 12}, LayerCode{.groups = 14, .globals = 8}}) {
    const PlacedLayer coded({56, kSlots, code}, slots);
    double harm = 0;
    for (const PathBatch& batch : batches) {
      const std::span<const float> ones = std::span(stakes).first(kLanes);
      harm += dot(ones, near_misses(batch, coded)) - dot(ones, near_misses(batch, dense));
    }
    EXPECT_NEAR(kept.harm(coded) * stakes.size() / harm, 1, 0.2) << code.groups;
  }
}

}  // namespace
}  // namespace layercast
