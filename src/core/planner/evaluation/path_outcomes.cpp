#include "core/planner/evaluation/path_outcomes.h"

#include <algorithm>
#include <array>
#include <limits>

#include "core/planner/probability/likely_rank.h"

namespace layercast::inline planner {
namespace {

// With so many spare rows, a singular system has a chance below 1e-12.
std::uint32_t ample_spare(const RandomCode& code) {
  if (code.density < 1) return std::numeric_limits<std::int32_t>::max();
  return code.field == Field::kBinary ? 40 : 5;
}

void judge_by_law(const PathBatch& batch, const PlacedLayer& layer, std::int32_t* spares,
                  float* failures) {
  const std::uint32_t sources = layer.allocation.source_packets;
  std::array<float, kLawSpare + 2> law;
  for (std::int64_t spare = -1; float& failure : law)
    failure = static_cast<float>(layer.allocation.failure_by_count(spare++));
  const PerLane<std::int32_t> heard = count_set(batch.heard, layer.slots);
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    spares[lane] = heard[lane] - static_cast<std::int32_t>(sources);
    failures[lane] = law[std::clamp<std::int32_t>(spares[lane] + 1, 0, kLawSpare + 1)];
  }
}

void judge_by_rank(const PathBatch& batch, const PlacedLayer& layer, auto& rank,
                   std::int32_t* spares, float* failures) {
  const std::uint32_t ample = ample_spare(layer.allocation.as_random());
  const auto needed = static_cast<std::int32_t>(layer.allocation.source_packets);
  const PerLane<std::int32_t> sources = count_set(batch.heard, layer.source_slots());
  const PerLane<std::int32_t> rows = count_set(batch.heard, layer.row_slots());
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    spares[lane] = sources[lane] + rows[lane] - needed;
    failures[lane] = spares[lane] < 0 ? 1 : 0;
  }
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (static_cast<std::uint32_t>(spares[lane]) < ample)
      failures[lane] = static_cast<float>(rank.failure(needed - sources[lane], rows[lane]));
  }
}

}  // namespace

PathOutcomes::PathOutcomes(std::span<const PathBatch> batches, const PlacedLayer& layer,
                           SparseOdds sparse)
    : spare(batches.size() * kLanes), failure(spare.size()) {
  const RandomCode code = layer.allocation.as_random();
  for (std::size_t first = 0; const PathBatch& batch : batches) {
    if (layer.allocation.has_count_law()) {
      judge_by_law(batch, layer, &spare[first], &failure[first]);
    } else if (sparse == SparseOdds::kLikely && layer.is_sparse()) {
      judge_by_rank(batch, layer, LikelyRankOdds::of(code), &spare[first], &failure[first]);
    } else {
      judge_by_rank(batch, layer, RankOdds::of(code), &spare[first], &failure[first]);
    }
    first += kLanes;
  }
  if (!layer.is_sparse()) return;
  for (const std::int32_t packets : spare) ideal_failure.push_back(packets < 0 ? 1 : 0);
}

void add_failures(const PathBatch& batch, const PlacedLayer& layer, PerLane<float>& fails,
                  SparseOdds sparse) {
  const PathOutcomes outcomes({&batch, 1}, layer, sparse);
  for (std::size_t lane = 0; lane < kLanes; ++lane)
    fails[lane] += outcomes.failure[lane] * (1 - fails[lane]);
}

}  // namespace layercast::inline planner
