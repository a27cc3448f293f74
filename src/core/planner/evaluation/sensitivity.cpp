#include "core/planner/evaluation/sensitivity.h"

#include <algorithm>
#include <array>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// Beyond these, a failure is too near 0 or 1 to show a slope.
constexpr double kLeastFailure = 1e-14;
constexpr double kMostFailure = 0.999;

// The paths that fail if they hear `width` packets fewer.
struct Margin {
  std::int32_t width = 1;
  double chance = 0;
};

// The narrowest margin that holds half as many paths as fail.
Margin margin_of(const LayerResult& result, double failure) {
  const LayerAllocation& layer = result.layer->allocation;
  const std::span<const std::int32_t> spare = result.paths.spare;
  std::vector<float> weights(layer.packets - layer.source_packets + 2);
  for (std::size_t path = 0; path < spare.size(); ++path) {
    weights[std::min<std::size_t>(static_cast<std::uint32_t>(spare[path]), weights.size() - 1)] +=
        result.weight(path);
  }
  Margin margin{.width = 0};
  while (margin.width + 1U < weights.size() &&
         margin.chance <= std::min(failure, 1 - failure) / 2) {
    margin.chance += weights[margin.width++] / static_cast<double>(spare.size());
  }
  return margin;
}

// A phone with no packet to spare fails if the one that is withdrawn is among the K that it heard.
// Across a wider margin the slope is a chord.
double decay_across(const Margin& margin, double failure, const LayerAllocation& layer) {
  const double heard_share = (layer.source_packets + margin.width - 1.0) / layer.packets;
  if (margin.width == 1) {
    return log_hazard(failure + margin.chance * heard_share) - log_hazard(failure);
  }
  return (log_hazard(failure + margin.chance) - log_hazard(failure)) * heard_share / margin.width;
}

// Layers that fade together are decided within a packet or two of each other, so only the paths
// that are nearest to the layer's edge can tell. It takes the fewest that make a fair sample.
double pivotal_share(const LayerResult& result, std::span<const std::int32_t> failing) {
  constexpr std::size_t kEnoughPaths = 48;
  constexpr std::uint32_t kWidest = 63;
  struct Ring {
    std::size_t paths = 0;
    double weight = 0;
    double decisive = 0;
  };
  std::array<Ring, kWidest + 1> rings{};
  for (std::size_t path = 0; path < failing.size(); ++path) {
    const std::int32_t spare = result.paths.spare[path];
    const auto distance = static_cast<std::uint32_t>(spare < 0 ? -1 - spare : spare);
    if (distance > kWidest) continue;
    Ring& ring = rings[distance];
    ++ring.paths;
    ring.weight += result.weight(path);
    if (failing[path] == (spare < 0 ? 1 : 0)) ring.decisive += result.weight(path);
  }
  Ring near;
  for (const Ring& ring : rings) {
    if (near.paths >= kEnoughPaths) break;
    near = {near.paths + ring.paths, near.weight + ring.weight, near.decisive + ring.decisive};
  }
  return near.weight > 0 ? near.decisive / near.weight : 1;
}

Sensitivity sensitivity_of(const LayerResult& result, std::span<const std::int32_t> failing) {
  constexpr double kUnseenShare = 1e-3;
  constexpr double kUsualShareHeard = 0.7;
  const LayerAllocation& layer = result.layer->allocation;
  Sensitivity found;
  if (result.exact && layer.packets > 0) {
    found.failure = result.exact->failure;
    found.decay = decay_across({.chance = result.exact->just_enough}, found.failure, layer);
  }
  if (result.is_sampled()) {
    const double ideal = found.failure;
    const double sampled = result.mean_of(result.paths.failure);
    found.failure = result.exact
                        ? ideal + std::max(sampled - result.mean_of(result.paths.control()), 0.0)
                        : sampled;
    found.pivotal = pivotal_share(result, failing);
    if (!result.exact || found.failure > 2 * ideal) {
      const Margin margin = margin_of(result, sampled);
      // Sparse rows mostly fail for a lost packet that none of them holds.
      const bool is_sparse = layer.code.density < 1 && found.failure > 0;
      found.failure = std::max(found.failure, kUnseenShare * margin.chance);
      found.decay = is_sparse ? kUsualShareHeard * layer.code.density
                              : decay_across(margin, found.failure, layer);
    }
  }

  // Without a slope, guess that twice the packets would do, or that the spare ones are all needed.
  if (layer.source_packets == 0) return {.failure = 0};
  if (found.failure > kMostFailure || layer.packets < layer.source_packets) {
    return {kMostFailure, 8.0 / std::max(layer.packets, layer.source_packets)};
  }
  if (found.failure < kLeastFailure) {
    return {kLeastFailure, -log_hazard(kLeastFailure) / (layer.packets - layer.source_packets + 1)};
  }
  return found;
}

}  // namespace

std::vector<Sensitivity> sensitivities(std::span<const LayerResult> results) {
  std::vector<std::int32_t> failing;  // For each path, how many layers.
  for (const LayerResult& result : results) {
    const std::span<const std::int32_t> spare = result.paths.spare;
    failing.resize(std::max(failing.size(), spare.size()));
    for (std::size_t path = 0; path < spare.size(); ++path)
      failing[path] += spare[path] < 0 ? 1 : 0;
  }
  std::vector<Sensitivity> found;
  for (const LayerResult& result : results) found.push_back(sensitivity_of(result, failing));
  return found;
}

}  // namespace layercast::inline planner
