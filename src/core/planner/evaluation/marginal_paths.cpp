#include "core/planner/evaluation/marginal_paths.h"

#include <algorithm>
#include <numeric>

namespace layercast::inline planner {
namespace {

constexpr std::size_t kKeptBatches = 2;

constexpr float kJustEnough = 1.0F / 16;
constexpr float kOneToSpare = 1.0F / 128;

}  // namespace

PerLane<float> near_misses(const PathBatch& batch, const PlacedLayer& layer) {
  const PerLane<std::int32_t> unknowns = count_unknowns(batch.heard, layer);
  const PerLane<std::int32_t> rows = count_set(batch.heard, layer.global_slots);
  PerLane<float> misses;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const std::int32_t spare = rows[lane] - unknowns[lane];
    misses[lane] =
        (spare < 0 ? 1 : 0) + (spare == 0 ? kJustEnough : 0) + (spare == 1 ? kOneToSpare : 0);
  }
  return misses;
}

PlacedLayer by_packet(const LayerAllocation& layer) {
  std::vector<std::uint32_t> numbers(layer.packets);
  std::iota(numbers.begin(), numbers.end(), 0);
  return {layer, std::move(numbers)};
}

MarginalPaths::MarginalPaths(std::span<const PathBatch> batches, const PlacedLayer& dense,
                             const PathOutcomes& outcomes, std::span<const float> stakes) {
  std::vector<double> scores(stakes.size());
  for (std::size_t path = 0; path < scores.size(); ++path) {
    const double distance = 2 + outcomes.spare[path];
    if (outcomes.spare[path] >= 0) scores[path] = stakes[path] / (distance * distance);
  }
  const double step = std::accumulate(scores.begin(), scores.end(), 0.0) / (kKeptBatches * kLanes);
  double until_next = step / 2;
  std::size_t kept = 0;
  for (std::size_t path = 0; path < scores.size() && step > 0; ++path) {
    until_next -= std::min(scores[path], step);
    if (until_next > 0) continue;
    until_next += step;
    if (kept % kLanes == 0) kept_.push_back({std::vector<Lanes>(dense.slots.size()), {}});
    const std::size_t lane = kept++ % kLanes;
    kept_.back().weight[lane] = static_cast<float>(
        stakes[path] * std::max(step / scores[path], 1.0) / static_cast<double>(scores.size()));
    const std::span<const Lanes> from = batches[path / kLanes].heard;
    const std::span<Lanes> to = kept_.back().heard;
    for (std::size_t packet = 0; packet < to.size(); ++packet) {
      const std::uint64_t heard =
          from[dense.slots[packet]].words[path % kLanes / kWordLanes] >> path % kWordLanes & 1;
      to[packet].words[lane / kWordLanes] |= heard << lane % kWordLanes;
    }
  }
  dense_harm_ = harm(by_packet(dense.allocation));
}

double MarginalPaths::harm(const PlacedLayer& coded) const {
  double sum = 0;
  for (const PathBatch& batch : kept_) sum += dot(batch.weight, near_misses(batch, coded));
  return std::max(sum - dense_harm_, 0.0);
}

}  // namespace layercast::inline planner
