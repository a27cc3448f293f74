#include "core/scenario/layer_limit.h"

#include <algorithm>

namespace layercast::inline scenario {

std::uint64_t most_layer_bytes(const Scenario& scenario, std::size_t mode) {
  return std::uint64_t{scenario.video.most_layer_packets} * scenario.packet_bytes_in(mode);
}

bool has_room_for_layer(const Scenario& scenario, std::size_t mode, std::size_t layer) {
  const Video& video = scenario.video;
  const double growth = 1 + video.streams[video.stream_of(layer)].variation;
  const auto most = static_cast<double>(most_layer_bytes(scenario, mode));
  return std::ranges::all_of(video.sizes,
                             [&](const LayerSizes& row) { return row[layer] * growth <= most; });
}

bool is_mode_open(const Scenario& scenario, std::size_t mode, std::size_t layer) {
  return scenario.packet_bytes_in(mode) == scenario.packet_bytes ||
         has_room_for_layer(scenario, mode, layer);
}

bool is_mode_open_to_all(const Scenario& scenario, std::size_t mode) {
  for (std::size_t layer = 0; layer < scenario.video.layers(); ++layer) {
    if (!is_mode_open(scenario, mode, layer)) return false;
  }
  return true;
}

}  // namespace layercast::inline scenario
