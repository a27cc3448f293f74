#include "core/scenario/source.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace layercast {
namespace {

TEST(Source, SyntheticBytesArePinnedAndDifferBySeedSegmentAndLayer) {
  Scenario scenario{.video = {.sizes = {{9, 9, 0}}}};
  const std::vector<Bytes> layers = read_layers(scenario, 0);
  EXPECT_THAT(layers[0], testing::ElementsAre(198, 134, 83, 110, 170, 232, 236, 14, 136));
  EXPECT_NE(layers[0], layers[1]);
  EXPECT_TRUE(layers[2].empty());
  EXPECT_NE(layers[0], read_layers(scenario, 1)[0]);
  scenario.seed = 2;
  EXPECT_NE(layers[0], read_layers(scenario, 0)[0]);
}

TEST(Source, TheBitrateIsOfTheRowsThatAreSentAndFollowsTheSegmentsLength) {
  Scenario scenario{.segments = 3, .video = {.sizes = {{1000, 2000}, {2000, 4000}}}};
  EXPECT_DOUBLE_EQ(video_kbps(scenario), 32);
  scenario.segment_ms = 500;
  EXPECT_DOUBLE_EQ(video_kbps(scenario), 64);
}

TEST(Source, VariationFillsItsRangeAndMovesEachLayerAlone) {
  const Scenario scenario{.video = {.sizes = {{1000, 1000}}, .streams = {{.variation = 0.25}}}};
  std::vector<std::uint32_t> sizes;
  int base_larger = 0;
  for (std::uint32_t segment = 0; segment < 5000; ++segment) {
    const LayerSizes row = layer_sizes(scenario, segment);
    sizes.push_back(row[0]);
    base_larger += row[0] > row[1];
  }
  EXPECT_EQ(std::ranges::min(sizes), 750);
  EXPECT_EQ(std::ranges::max(sizes), 1250);
  EXPECT_NEAR(base_larger, 2500, 150);
  EXPECT_EQ(read_layers(scenario, 17)[0].size(), sizes[17]);
}

}  // namespace
}  // namespace layercast
