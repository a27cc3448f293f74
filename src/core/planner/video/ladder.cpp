#include "core/planner/video/ladder.h"

#include <algorithm>

#include "core/planner/report/alternatives.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/cap.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {

Scenario at_mean_sizes(Scenario scenario) {
  Video& video = scenario.video;
  video.capped = false;
  video.cap.reset();
  const LayerSizes mean = Problem(scenario).mean_sizes();
  video.sizes.assign(1, mean);
  for (VideoStream& stream : video.streams) {
    stream.variation = 0;
    stream.files.clear();
  }
  video.hashes.clear();
  scenario.coding.packets.clear();
  return scenario;
}

std::uint32_t most_layer_bytes(const Scenario& scenario) {
  std::uint32_t packet_bytes = scenario.packet_bytes;
  for (const Mode& mode : scenario.modes)
    packet_bytes = std::min<std::uint32_t>(packet_bytes, mode.packet_bytes);
  return kMaxLayerPackets * packet_bytes;
}

// It searches the bytes of the largest layer, from the most that the limits allow.
std::optional<LayerSizes> highest_ladder(const Scenario& scenario) {
  constexpr std::int64_t kParts = 400;
  Scenario steady = at_mean_sizes(scenario);
  const LayerSizes mean = steady.video.sizes.front();
  const std::int64_t now = std::ranges::max(mean);
  if (now == 0) return std::nullopt;
  const std::int64_t most = most_layer_bytes(steady);

  const std::optional<std::uint32_t> needed = min_budget(steady);
  const std::int64_t guess = std::min(most, now * steady.budget / needed.value_or(steady.budget));
  const auto fits_without = [&](std::int64_t bytes) {
    steady.video.sizes.front() = with_largest_layer(mean, most - bytes);
    return fits(steady);
  };
  // The search's grain must not take away from a video that fits as it is.
  const std::int64_t least = now <= most && fits_without(most - now) ? now : 1;
  const std::optional<std::uint32_t> cut =
      first_enough(most - guess, 0, most - least, fits_without, 1 + guess / kParts);
  if (!cut) return std::nullopt;
  return with_largest_layer(mean, most - *cut);
}

}  // namespace layercast::inline planner
