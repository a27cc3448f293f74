#pragma once

#include <bitset>

#include "core/scenario/renditions.h"

namespace layercast::inline results {

// Which layers of a segment had enough packets for a phone that lost none. All, without a plan.
class SentLayers {
 public:
  SentLayers() = default;
  SentLayers(const Video& video, const Allocation& allocation)
      : sent_(highest_sent(video, allocation)) {
    for (std::size_t index = 0; index < allocation.layers.size(); ++index) {
      const LayerAllocation& layer = allocation.layers[index];
      unsent_[index] = video.renditions ? index >= sent_ : layer.packets < layer.source_packets;
    }
  }

  bool is_shed(std::uint32_t target) const { return target > sent_; }

  // Whether no phone could have got any higher.
  bool is_ceiling(std::size_t layer) const { return unsent_[layer]; }

 private:
  std::uint32_t sent_ = kMaxLayers;
  std::bitset<kMaxLayers + 1> unsent_;
};

}  // namespace layercast::inline results
