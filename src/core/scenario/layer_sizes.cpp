// Apart from source.cpp, whose formatting library a receiver does not load.
#include <cmath>

#include "core/base/random.h"
#include "core/scenario/cap.h"
#include "core/scenario/source.h"

namespace layercast::inline scenario {

LayerSizes uncut_sizes(const Scenario& scenario, std::uint32_t segment) {
  const Video& video = scenario.video;
  LayerSizes sizes = video.sizes[segment % video.sizes.size()];
  Random random(Stream::kLayerSizes, {scenario.seed, segment});
  for (std::size_t layer = 0; std::uint32_t & size : sizes) {
    const double variation = video.streams[video.stream_of(layer++)].variation;
    const double factor = 1 + variation * (2 * random.uniform() - 1);
    size = static_cast<std::uint32_t>(std::round(size * factor));
  }
  return sizes;
}

LayerSizes layer_sizes(const Scenario& scenario, std::uint32_t segment) {
  const std::optional<Cap>& cap = scenario.video.cap;
  return cap ? cut_to_cap(*cap, uncut_sizes(scenario, segment)) : uncut_sizes(scenario, segment);
}

}  // namespace layercast::inline scenario
