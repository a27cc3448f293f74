// A segment of random bytes under a plan that a test dictates, with no planner.
#pragma once

#include <algorithm>
#include <vector>

#include "core/base/random.h"
#include "core/coding/encoder.h"

namespace layercast {

inline Bytes random_bytes(std::size_t size, std::uint64_t seed) {
  Random random(Stream::kLayerBytes, {seed});
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return random.next(); });
  return bytes;
}

// As a wish, it stands for the shuffled code of the layer's own counts and the plan's version.
inline constexpr LayerCode kAnyShuffled = ShuffledCode();

struct LayerWish {
  std::uint32_t bytes = 0;
  std::uint32_t packets = 0;
  LayerCode code;
  std::uint8_t mode = 0;
};

struct MadeUpSegment {
  // The layers go on air one after another. With a retired code, the plan is of version 4.
  MadeUpSegment(const std::vector<LayerWish>& wishes, std::uint32_t packet_bytes,
                std::uint64_t seed = 1)
      : plan{.run = 77, .segment = 5, .packet_bytes = packet_bytes, .seed = seed} {
    add_layers(wishes);
  }

  // With the payload of each mode.
  MadeUpSegment(const std::vector<LayerWish>& wishes, std::initializer_list<std::uint32_t> modes)
      : MadeUpSegment({}, std::max(modes)) {
    plan.mode_bytes = modes;
    add_layers(wishes);
  }

  void add_layers(const std::vector<LayerWish>& wishes) {
    for (const LayerWish& wish : wishes) {
      layers.push_back(random_bytes(wish.bytes, plan.seed + layers.size()));
      LayerAllocation layer{0, wish.packets, wish.code, wish.mode};
      layer.source_packets = divide_up(wish.bytes, plan.packet_bytes_of(layer));
      if (wish.code == kAnyShuffled) any_shuffled.push_back(layers.size() - 1);
      if (is_retired(wish.code)) plan.coding_version = 4;
      plan.allocation.layers.push_back(layer);
      std::vector<std::uint8_t>& schedule = plan.allocation.schedule;
      schedule.insert(schedule.end(), wish.packets, layers.size());
    }
    fit_version();
  }

  void fit_version() {
    for (const std::size_t index : any_shuffled) {
      LayerAllocation& layer = plan.allocation.layers[index];
      const std::optional<DrawnCode> drawn = DrawnCode::of({layer.source_packets, layer.packets});
      layer.code = shuffled_code(layer.source_packets, layer.packets);
      if (plan.coding_version < kCodingVersion) layer.code = drawn ? *drawn : LayerCode();
    }
    plan.contents = contents_of(plan, layers);
  }

  // The same segment, as an earlier version planned it.
  MadeUpSegment in_version(std::uint32_t version) const {
    MadeUpSegment earlier = *this;
    earlier.plan.coding_version = version;
    earlier.fit_version();
    return earlier;
  }

  // The checksums follow whatever a test has changed, such as the run or the segment.
  EncodedSegment encode() const {
    Plan sent = plan;
    sent.contents = contents_of(plan, layers);
    return {sent, layers};
  }

  Plan plan;
  std::vector<Bytes> layers;
  std::vector<std::size_t> any_shuffled;
};

}  // namespace layercast
