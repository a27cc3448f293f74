#include "cluster/host/receivers/start_cost.h"

#include <algorithm>

namespace layercast::inline host {

std::uint32_t most_to_restart(const StartCost& cost, const Scenario& scenario, double cores) {
  // With their exits and the host's notice of those, a restart takes a good twice the CPU of the
  // starts. The rest is slack.
  constexpr double kUsableShare = 1.0 / 4;
  // What goes on side by side gains only half as much as it might, but is no slower than in turn.
  const double in_turn = to_seconds(cost.fork + cost.own);
  const double side_by_side = 2 * std::max(to_seconds(cost.fork), in_turn / cores);
  const double time =
      kUsableShare * to_seconds(kSegmentsToResume * scenario.times().frame_length() - cost.set_up);
  const double each =
      std::max(std::min(side_by_side, in_turn / std::min(cores, 1.0)), to_seconds(Duration(1)));
  return static_cast<std::uint32_t>(std::clamp(time / each, 1.0, 1e9));
}

// With a margin, so that the advice still holds when the cost is measured again.
std::string remedy_for_restarts(std::uint32_t most) {
  return "--receivers-per-host " + std::to_string(std::max(1U, most / 2)) + " or longer segments";
}

}  // namespace layercast::inline host
