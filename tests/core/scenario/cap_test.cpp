#include "core/scenario/cap.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/base/random.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

// Three segments of 40 weighted slots, and one of 160.
Scenario with_one_peak(std::uint32_t slots) {
  Scenario scenario{.segments = 4};
  scenario.video.sizes = {{1000, 2000}, {4000, 8000}, {1000, 2000}, {1000, 2000}};
  scenario.video.capped = true;
  scenario.video.cap = Cap{slots, {2, 1}, {100, 100}};
  return scenario;
}

TEST(Cap, CutsOnlyTheSegmentsThatAreOverIt) {
  const Scenario scenario = with_one_peak(80);
  EXPECT_EQ(layer_sizes(scenario, 0), (LayerSizes{1000, 2000}));
  EXPECT_EQ(layer_sizes(scenario, 1), (LayerSizes{2000, 4000}));
  EXPECT_EQ(read_layers(scenario, 1)[1].size(), 4000U);
  EXPECT_DOUBLE_EQ(video_kbps(scenario), 30);
  const Trimmed trimmed = trimmed_by_cap(scenario).value();
  EXPECT_EQ(trimmed.segments, 1U);
  EXPECT_DOUBLE_EQ(trimmed.bytes_kept, 15.0 / 21);
  EXPECT_DOUBLE_EQ(trimmed.worst_cut, 0.5);
}

TEST(Cap, IsTightenedToTheFewestSlotsThatKeepTheBytes) {
  Scenario scenario = with_one_peak(1000);
  scenario.video.keep_bytes = 15.0 / 21;
  EXPECT_EQ(with_cap_tightened(scenario).video.cap->slots, 80U);
  scenario.video.keep_bytes = 1;
  EXPECT_EQ(with_cap_tightened(scenario).video.cap->slots, 160U);
}

TEST(Cap, CutsAllLayersAlikeAndNoFurtherThanItMust) {
  Random random(Stream::kLayerSizes, {1});
  for (std::uint32_t slots = 10; slots < 500; ++slots) {
    const Cap cap{slots, {5.287, 2.894, 1.304, 0}, {40, 100, 100, 100}};
    LayerSizes sizes(4);
    for (std::uint32_t& bytes : sizes) bytes = random.below(4) == 0 ? 0 : random.below(9000);
    const LayerSizes cut = cut_to_cap(cap, sizes);
    EXPECT_LE(weighted_slots(cap, cut), slots);
    if (cut == sizes) continue;
    const std::uint32_t largest = std::ranges::max(cut);
    EXPECT_GT(weighted_slots(cap, with_largest_layer(sizes, largest + 1)), slots);
    for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
      EXPECT_NEAR(cut[layer], 1.0 * sizes[layer] * largest / std::ranges::max(sizes), 1);
      EXPECT_EQ(cut[layer] == 0, sizes[layer] == 0);
    }
  }
}

}  // namespace
}  // namespace layercast
