#pragma once

#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// What a phone that loses nothing plays. Renditions below it need not be sent.
inline std::uint32_t highest_sent(const Video& video, const Allocation& allocation) {
  if (!video.renditions) return layers_sent(allocation);
  const std::vector<LayerAllocation>& layers = allocation.layers;
  auto top = static_cast<std::uint32_t>(layers.size());
  while (top > 0 && layers[top - 1].packets < layers[top - 1].source_packets) --top;
  return top;
}

}  // namespace layercast::inline scenario
