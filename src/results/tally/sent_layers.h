#pragma once

#include <array>
#include <bitset>
#include <cstdint>

#include "core/scenario/scenario.h"

namespace layercast::inline results {

// Which layers of a segment had enough packets for a phone that lost none. All, without a plan.
class SentLayers {
 public:
  SentLayers() = default;
  SentLayers(const Video& video, const Allocation& allocation) {
    for (std::size_t stream = 0; stream < video.streams.size(); ++stream) {
      const Ladder ladder = video.ladder(stream, allocation.layers.size());
      OfStream& its = streams_[stream];
      its.sent = ladder.highest_sent(allocation);
      for (std::size_t index = 0; index < ladder.layers(); ++index) {
        const LayerAllocation& layer = allocation.layers[ladder.first + index];
        its.unsent[index] =
            ladder.renditions ? index >= its.sent : layer.packets < layer.source_packets;
      }
    }
  }

  bool is_shed(const Group& group) const {
    return group.target_layer > streams_[group.stream].sent;
  }
  // Whether none of the group's phones could have got any higher.
  bool is_ceiling(const Group& group, std::size_t layer) const {
    return streams_[group.stream].unsent[layer];
  }

 private:
  struct OfStream {
    std::uint32_t sent = kMaxLayers;
    std::bitset<kMaxLayers + 1> unsent;
  };

  std::array<OfStream, kMaxLayers> streams_;
};

}  // namespace layercast::inline results
