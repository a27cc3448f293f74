#include "results/verdict/stream_costs.h"

#include <algorithm>

namespace layercast::inline results {

std::vector<StreamCost> stream_costs(const Scenario& scenario, const Verdict& verdict) {
  const Video& video = scenario.video;
  if (video.streams.size() == 1 || verdict.stored_plans == 0) return {};
  std::vector<double> packets(video.streams.size());
  double all = 0;
  for (std::size_t layer = 0; layer < verdict.packets.size(); ++layer) {
    const auto sent = static_cast<double>(verdict.packets[layer]);
    packets[video.stream_of(layer)] += sent;
    all += sent;
  }
  std::vector<StreamCost> costs(packets.size());
  for (std::size_t stream = 0; stream < costs.size(); ++stream) {
    costs[stream] = {.name = video.streams[stream].name,
                     .audience = scenario.audience_of(stream),
                     .air_share = packets[stream] / std::max(all, 1.0),
                     .mean_slots = scenario.stated(packets[stream]) / verdict.stored_plans};
  }
  return costs;
}

}  // namespace layercast::inline results
