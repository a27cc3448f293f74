#include "core/scenario/cap.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/bytes.h"
#include "core/scenario/source.h"

namespace layercast::inline scenario {
namespace {

std::uint64_t total_of(const LayerSizes& sizes) {
  return std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
}

// The least number from `low` for which a rising condition holds, or else `high`.
std::uint32_t least_for_which(std::uint32_t low, std::uint32_t high, const auto& holds) {
  while (low < high) {
    const std::uint32_t middle = std::midpoint(low, high);
    if (holds(middle)) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return high;
}

}  // namespace

std::uint32_t weighted_slots(const Cap& cap, const LayerSizes& sizes) {
  double slots = 0;
  for (std::size_t layer = 0; layer < sizes.size(); ++layer)
    slots += cap.slots_per_packet[layer] * divide_up(sizes[layer], cap.packet_bytes[layer]);
  return static_cast<std::uint32_t>(std::min<double>(std::ceil(slots), ~0U));
}

LayerSizes with_largest_layer(LayerSizes sizes, std::uint32_t bytes) {
  const std::uint64_t largest = std::max(std::ranges::max(sizes), 1U);
  for (std::uint32_t& size : sizes) size = divide_up(std::uint64_t{size} * bytes, largest);
  return sizes;
}

LayerSizes cut_to_cap(const Cap& cap, LayerSizes sizes) {
  if (weighted_slots(cap, sizes) <= cap.slots) return sizes;
  const auto is_full = [&](std::uint32_t bytes) {
    return weighted_slots(cap, with_largest_layer(sizes, bytes + 1)) > cap.slots;
  };
  return with_largest_layer(sizes, least_for_which(1, std::ranges::max(sizes), is_full));
}

std::uint32_t slots_that_cut_nothing(const Scenario& scenario) {
  std::uint32_t most = 1;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment)
    most = std::max(most, weighted_slots(*scenario.video.cap, uncut_sizes(scenario, segment)));
  return most;
}

std::optional<Trimmed> trimmed_by_cap(const Scenario& scenario) {
  if (!scenario.video.cap) return std::nullopt;
  Trimmed trimmed;
  std::uint64_t all_before = 0;
  std::uint64_t all_after = 0;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const std::uint64_t before = total_of(uncut_sizes(scenario, segment));
    const std::uint64_t after = total_of(layer_sizes(scenario, segment));
    all_before += before;
    all_after += after;
    if (after == before) continue;
    ++trimmed.segments;
    trimmed.worst_cut = std::max(trimmed.worst_cut, 1.0 * (before - after) / before);
  }
  if (all_before > 0) trimmed.bytes_kept = 1.0 * all_after / all_before;
  return trimmed;
}

Scenario with_cap_tightened(Scenario scenario) {
  if (!scenario.video.cap) return scenario;
  Cap& cap = *scenario.video.cap;
  // No cut takes a layer's last packet.
  const std::uint32_t fewest = weighted_slots(cap, LayerSizes(scenario.video.layers(), 1));
  const auto keeps_enough = [&](std::uint32_t slots) {
    cap.slots = slots;
    return trimmed_by_cap(scenario)->bytes_kept >= scenario.video.keep_bytes;
  };
  cap.slots =
      least_for_which(fewest, std::max(fewest, slots_that_cut_nothing(scenario)), keeps_enough);
  return scenario;
}

}  // namespace layercast::inline scenario
