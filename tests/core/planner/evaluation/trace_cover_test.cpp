#include "core/planner/evaluation/trace_cover.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/planner/probability/rank.h"

namespace layercast {
namespace {

constexpr std::uint32_t kFrames = 7;
constexpr std::uint32_t kSteps = 16;

// Two dense layers in slots at sixteenths of a packet, on a trace of a few whole frames. One that
// repeats has the same frame again and again, and a part of one at its seam.
struct SmallCase {
  SmallCase(std::uint64_t seed, bool repeats) {
    Random random(Stream::kLayerSizes, {seed});
    frame = 5 + random.below(40);
    lost.resize(std::size_t{frame} * kFrames);
    for (std::uint8_t& fate : lost) fate = random.below(5) == 0 ? 1 : 0;
    if (repeats) {
      lost.resize(lost.size() - 1 - random.below(frame - 1));
      for (std::size_t at = frame; at < lost.size(); ++at) lost[at] = lost[at - frame];
    }
    loss = {TraceReplay{{std::make_shared<const LossTrace>(lost)}, 1}};
    slots.frame_ms = frame;
    std::array<std::vector<std::uint32_t>, 2> of_layer;
    const std::uint32_t gap = 1 + random.below(12);
    for (std::uint32_t step = 0; step < 2 * frame * kSteps; step += 1 + random.below(gap)) {
      of_layer[random.below(2)].push_back(slots.size());
      slots.offsets.push_back(step);
      slots.ms.push_back(1.0 * step / kSteps);
    }
    for (const std::vector<std::uint32_t>& its : of_layer) {
      const auto packets = static_cast<std::uint32_t>(its.size());
      layers.emplace_back(LayerAllocation{packets * (55 + random.below(20)) / 100, packets}, its);
    }
  }

  double failure_at(std::uint32_t step) const {
    double success = 1;
    for (const PlacedLayer& layer : layers) {
      const std::uint32_t sources = layer.allocation.source_packets;
      std::uint32_t unknowns = sources;
      std::uint32_t rows = 0;
      for (std::uint32_t number = 0; number < layer.slots.size(); ++number) {
        if (lost[(step + slots.offsets[layer.slots[number]]) / kSteps % lost.size()] == 0)
          number < sources ? --unknowns : ++rows;
      }
      success *= 1 - RankOdds::of({}).failure(unknowns, rows);
    }
    return 1 - success;
  }

  std::uint32_t frame = 0;
  std::vector<std::uint8_t> lost;
  LossModel loss;
  UsedSlots slots;
  std::vector<PlacedLayer> layers;
};

TEST(TraceCover, FindsWhatTryingEveryOffsetDoes) {
  std::uint32_t failing = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const bool repeats = seed % 3 == 0;
    const SmallCase small(seed, repeats);
    const std::uint32_t frames = repeats ? 1 : kFrames;
    double worst = 0;
    for (std::uint32_t step = 0; step < small.lost.size() / frames * kSteps; ++step) {
      double sum = 0;
      for (std::uint32_t frame = 0; frame < frames; ++frame)
        sum += small.failure_at(step + frame * small.frame * kSteps);
      worst = std::max(worst, sum / frames);
    }
    double mean = 0;
    for (std::uint32_t step = 0; step < small.lost.size() * kSteps; ++step)
      mean += small.failure_at(step) / (small.lost.size() * kSteps);
    failing += worst > 0.01 && worst < 0.99 ? 1 : 0;
    const PhoneModel phone{.loss = &small.loss, .segments = kFrames};
    EXPECT_NEAR(*mean_on_trace(small.slots, phone, small.layers, 0.01), mean + 5e-6, 6e-6) << seed;
    const double tight = prove_on_trace(small.slots, phone, small.layers, 0.01, true)->bound;
    EXPECT_GE(tight, worst - 1e-12) << seed;
    EXPECT_LE(tight, worst + 2e-5) << seed;
    EXPECT_GE(prove_on_trace(small.slots, phone, small.layers, 0.01, false)->bound, worst - 1e-12);
  }
  EXPECT_GT(failing, 15);
}

}  // namespace
}  // namespace layercast
