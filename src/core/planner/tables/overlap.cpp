#include "core/planner/tables/overlap.h"

#include <algorithm>

#include "core/planner/probability/chance.h"
#include "core/planner/run/bisection.h"
#include "core/planner/sampling/path_set.h"

namespace layercast::inline planner {
namespace {

constexpr double kMostOverlap = 64;

// For each path, 1 if it is among those that hear fewest of the slots, as many as have the chance
// `rarity`.
std::vector<float> worst_paths(std::span<const PathBatch> batches,
                               std::span<const std::uint32_t> slots, double rarity) {
  std::vector<float> heard;
  std::vector<double> chances(slots.size() + 1);
  for (const PathBatch& batch : batches) {
    const PerLane<std::int32_t> counts = count_set(batch.heard, slots);
    heard.insert(heard.end(), counts.begin(), counts.end());
    for (std::size_t path = 0; path < kLanes; ++path) chances[counts[path]] += batch.weight[path];
  }
  std::size_t most = 0;
  for (double sum = chances[0]; sum < rarity * heard.size() / 2 && most < slots.size();)
    sum += chances[++most];
  for (float& count : heard) count = count <= most ? 1 : 0;
  return heard;
}

double log_hazard_of(std::span<const PathBatch> batches, std::span<const float> fails) {
  double failing = 0;
  double all = 0;
  PerLane<float> ones;
  ones.fill(1);
  for (std::size_t batch = 0; batch < batches.size(); ++batch) {
    failing += dot(batches[batch].weight, fails.subspan(batch * kLanes, kLanes));
    all += dot(batches[batch].weight, ones);
  }
  return log_hazard(failing / all);
}

}  // namespace

std::vector<float> overlaps(const TypicalSegment& segment, const Lane& lane,
                            std::span<const std::size_t> order) {
  constexpr int kHalvings = 10;
  std::vector<float> found(segment.slots.size(), 1);
  if (lane.end - lane.first == 1) return found;
  const UsedSlots& slots = segment.block.slots;
  const std::size_t batches = batches_for(slots, lane.rarity < 0.05 ? 24 : 4, 2);
  PathSet paths(slots, {lane.paths_for(lane.rarity)}, batches, 0);
  std::vector<float> earlier;
  for (const std::size_t layer : order) {
    const std::uint8_t mode = segment.modes[layer];
    if (layer < lane.first || layer >= lane.end || segment.slots[layer].empty() ||
        PhoneChannel(lane.phone, mode).is_memoryless()) {
      continue;
    }
    const std::span<const PathBatch> drawn = paths.in_mode(mode);
    const std::vector<float> own = worst_paths(drawn, segment.slots[layer], lane.rarity);
    earlier.resize(own.size());
    const Quad one = Quad{} + static_cast<float>(log_hazard_of(drawn, earlier));
    const Quad other = Quad{} + static_cast<float>(log_hazard_of(drawn, own));
    std::ranges::transform(earlier, own, earlier.begin(), std::ranges::max);
    const double either = log_hazard_of(drawn, earlier);
    found[layer] = static_cast<float>(largest_for_which(1, kMostOverlap, kHalvings, [&](float p) {
      return joined(one, other, Quad{} + p)[0] > either;
    }));
  }
  return found;
}

}  // namespace layercast::inline planner
