#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/coding/chunked_layer.h"
#include "core/coding/encoder.h"
#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"
#include "core/scenario/cap.h"
#include "core/scenario/chunks.h"
#include "core/scenario/source.h"

namespace layercast {
namespace {

Scenario in_chunks(Scenario scenario, std::uint32_t chunk_ms) {
  scenario.video.chunk_ms = chunk_ms;
  scenario.spread_ms = 500;
  return scenario;
}

// Two videos are alike up to some chunk and differ in every byte after it. Until the next chunk is
// handed over, no packet may tell them apart. Returns how many early packets there were.
std::size_t expect_no_byte_before_its_time(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  const Timeline timeline = scenario.timeline();
  const std::vector<Bytes> video = read_video_layers(scenario, 1);
  const std::vector<Bytes> layers = read_layers(scenario, 1);
  const Plan plan = planner.plan(7, 1, layers);
  const EncodedSegment encoded(plan, layers);
  std::size_t early = 0;
  for (std::uint64_t ms = 0; ms < scenario.segment_ms; ms += scenario.video.chunk_ms) {
    std::vector<Bytes> other = video;
    for (Bytes& layer : other) {
      for (std::size_t at = divide_up(layer.size() * ms, scenario.segment_ms); at < layer.size();
           ++at)
        layer[at] ^= 0xff;
    }
    other = in_even_chunks(scenario, other);
    const EncodedSegment rival(planner.plan(7, 1, other), other);
    const double next_ms = std::min<double>(ms + scenario.video.chunk_ms, scenario.segment_ms);
    early = 0;
    for (std::uint32_t slot = 0; timeline.block_slot_ms(slot) < next_ms; ++slot) {
      EXPECT_TRUE(std::ranges::equal(encoded.packet(slot), rival.packet(slot)))
          << "slot " << slot << " after " << ms << " ms";
      early += encoded.packet(slot).empty() ? 0 : 1;
    }
  }
  for (std::size_t layer = 0; layer < video.size(); ++layer)
    EXPECT_EQ(joined_chunks(layers[layer]), video[layer]);
  return early;
}

TEST(EarlyStart, NoPacketHasAByteThatIsYetToBeFilmed) {
  Random random(Stream::kLosses, {1});
  std::size_t early = 0;
  for (int trial = 0; trial < 12; ++trial) {
    SCOPED_TRACE(trial);
    const std::vector packets{1 + random.below(40), random.below(60), 1 + random.below(120)};
    Scenario scenario = in_chunks(one_group(packets, fades(0.2, 60), 300 + random.below(500)),
                                  40 + random.below(400));
    scenario.best_effort = true;
    scenario.video.streams.front().variation = trial % 3 * 0.3;
    if (trial % 2 == 1) scenario.air = AirWindows{.period_ms = 80, .on_ms = 30};
    // More than the layers can fill.
    if (trial % 4 == 0) scenario.early_slots = 400;
    if (trial == 5) scenario.coding.scheme = Scheme::kPlain;
    early += expect_no_byte_before_its_time(Planner(scenario));
  }
  EXPECT_GT(early, 500);
}

TEST(EarlyStart, APlanKnowsNothingOfItsSegmentsOwnSizes) {
  Scenario scenario = in_chunks(one_group({40, 80}, fades(0.2, 60), 500), 100);
  scenario.video.streams.front().variation = 0.4;
  const Planner planner(scenario);
  const std::vector<Bytes> empty = in_even_chunks(scenario, std::vector<Bytes>(2));
  EXPECT_EQ(planner.plan(1, 0, read_layers(scenario, 0)), planner.plan(1, 0, empty));
  EXPECT_EQ(room_for_video(scenario), (LayerSizes{896, 1792}));
  // The bitrate is the video's, and not the room's.
  double bits = 0;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    for (const std::uint32_t bytes : layer_sizes(scenario, segment)) bits += 8.0 * bytes;
  }
  EXPECT_NEAR(assess(planner).mean_kbps / (bits / 1000 / scenario.segments), 1, 0.01);
}

TEST(EarlyStart, ACapHoldsEachLayerToARoomOfItsOwn) {
  Scenario scenario = in_chunks(one_group({40, 80}, fades(0.2, 60), 1), 100);
  scenario.video.streams.front().variation = 0.5;
  scenario.budget = min_budget(scenario).value() * 92 / 100;
  scenario.video.capped = true;
  const Planner planner(scenario);
  ASSERT_TRUE(assess(planner).feasible);
  const Scenario& settled = planner.scenario();
  EXPECT_THAT(trimmed_by_cap(settled)->bytes_kept,
              testing::AllOf(testing::Ge(0.95), testing::Lt(1)));
  for (std::uint32_t segment = 0; segment < settled.segments; ++segment) {
    LayerSizes sizes = uncut_sizes(settled, segment);
    std::ranges::transform(sizes, room_for_video(settled), sizes.begin(), std::ranges::min);
    EXPECT_EQ(layer_sizes(settled, segment), sizes);
  }
  EXPECT_GT(expect_no_byte_before_its_time(planner), 0);
}

TEST(EarlyStart, AnotherPlannerJoinsTheRunWithTheSamePlans) {
  const Planner first(in_chunks(one_group({40, 80}, fades(0.2, 60), 260), 100));
  ASSERT_GT(first.scenario().early_slots, 0);
  const std::vector<Bytes> layers = read_layers(first.scenario(), 0);
  EXPECT_EQ(Planner(first.scenario(), first.hint()).plan(1, 0, layers), first.plan(1, 0, layers));
}

TEST(EarlyStart, ItSavesSlotsOnlyUnderFades) {
  EXPECT_LE(min_budget(example("kestrel-arena", {"video.chunk_ms=100"})).value(), 890);
  EXPECT_LE(min_budget(example("long-fades", {"video.chunk_ms=100"})).value(), 1000);
  const Planner calm(in_chunks(one_group({40, 80}, independent(0.2), 260), 100));
  EXPECT_EQ(calm.scenario().early_slots, 0);
}

TEST(ChunkedLayer, OnlyZerosAndWholeChunksPass) {
  EXPECT_EQ(joined_chunks(Bytes{0, 5, 0, 0, 0, 0, 8, 0, 3, 0, 0, 0, 9, 0}), (Bytes{0, 8, 9}));
  EXPECT_EQ(joined_chunks(Bytes{5, 0, 0, 0, 7}), std::nullopt);
  EXPECT_EQ(joined_chunks(Bytes{2, 0, 0, 0, 7}), std::nullopt);
  EXPECT_EQ(joined_chunks(Bytes{0, 3, 0}), std::nullopt);
}

}  // namespace
}  // namespace layercast
