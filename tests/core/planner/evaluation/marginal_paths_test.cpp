#include "core/planner/evaluation/marginal_paths.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"

namespace layercast {
namespace {

// One sample is off by a tenth or so, which is why it takes the mean of several.
double kept_over_all_harm(const LayerCode& code) {
  constexpr std::uint32_t kSlots = 90;
  std::vector<std::uint32_t> slots(kSlots);
  std::iota(slots.begin(), slots.end(), 0);
  const PlacedLayer dense({56, kSlots}, slots);
  const PlacedLayer coded({56, kSlots, code}, slots);
  Random random(Stream::kPlanSearch, {});
  std::vector<PathBatch> batches(64, {std::vector<Lanes>(kSlots), {}});
  const std::vector<float> stakes(batches.size() * kLanes, 1);
  const std::span<const float> ones = std::span(stakes).first(kLanes);
  double of_all = 0;
  double of_kept = 0;
  for (int sample = 0; sample < 32; ++sample) {
    for (PathBatch& batch : batches) {
      for (Lanes& slot : batch.heard) {
        for (std::uint64_t& word : slot.words) word = random.next();
        for (std::uint64_t& word : slot.words) word |= random.next();
      }
      of_all += dot(ones, near_misses(batch, coded)) - dot(ones, near_misses(batch, dense));
    }
    const MarginalPaths kept(batches, dense, PathOutcomes(batches, dense), stakes);
    EXPECT_EQ(kept.harm(dense), 0);
    of_kept += kept.harm(coded) * static_cast<double>(stakes.size());
  }
  return of_kept / of_all;
}

TEST(MarginalPaths, TellTheHarmThatAllThePathsWould) {
  EXPECT_NEAR(kept_over_all_harm({.groups = 4, .globals = 12}), 1, 0.1);
  EXPECT_NEAR(kept_over_all_harm({.groups = 14, .globals = 8}), 1, 0.1);
}

}  // namespace
}  // namespace layercast
