#include "core/scenario/layer_limit.h"

#include <algorithm>

namespace layercast::inline scenario {

std::uint64_t most_layer_bytes(const Scenario& scenario, std::size_t mode) {
  return std::uint64_t{scenario.video.most_layer_packets} * scenario.packet_bytes_in(mode);
}

bool is_mode_open(const Scenario& scenario, std::size_t mode, std::size_t layer) {
  // A scenario is refused unless its largest mode is open, and one that a search makes up needs
  // one.
  if (scenario.packet_bytes_in(mode) == scenario.packet_bytes) return true;
  const Video& video = scenario.video;
  const double growth = 1 + video.streams[video.stream_of(layer)].variation;
  const auto most = static_cast<double>(most_layer_bytes(scenario, mode));
  return std::ranges::all_of(video.sizes,
                             [&](const LayerSizes& row) { return row[layer] * growth <= most; });
}

bool is_mode_open_to_all(const Scenario& scenario, std::size_t mode) {
  for (std::size_t layer = 0; layer < scenario.video.layers(); ++layer) {
    if (!is_mode_open(scenario, mode, layer)) return false;
  }
  return true;
}

}  // namespace layercast::inline scenario
