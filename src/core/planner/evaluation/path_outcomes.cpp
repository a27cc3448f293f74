#include "core/planner/evaluation/path_outcomes.h"

#include <limits>

#include "core/planner/evaluation/xor_paths.h"
#include "core/planner/probability/likely_rank.h"

namespace layercast::inline planner {
namespace {

// With so many spare rows, a singular system has a chance below 1e-12.
std::uint32_t ample_spare(const LayerCode& code) {
  if (code.density < 1) return std::numeric_limits<std::int32_t>::max();
  return code.field == Field::kBinary ? 40 : 5;
}

void judge_xor_rows(const PathBatch& batch, const PlacedLayer& layer, std::span<std::int32_t> spare,
                    std::span<float> ideal, std::span<float> failures, bool decodes) {
  const PerLane<std::int32_t> heard = count_set(batch.heard, layer.slots);
  for (std::size_t path = 0; path < kLanes; ++path) {
    spare[path] = heard[path] - static_cast<std::int32_t>(layer.allocation.source_packets);
    failures[path] = ideal[path] = spare[path] < 0 ? 1 : 0;
  }
  XorPaths(batch, layer).sample_failures(spare, failures, decodes);
}

}  // namespace

PathOutcomes::PathOutcomes(std::span<const PathBatch> batches, const PlacedLayer& layer,
                           SparseOdds sparse)
    : spare(batches.size() * kLanes),
      failure(spare.size()),
      ideal_failure(layer.is_dense() ? 0 : spare.size()) {
  const LayerCode& code = layer.allocation.code;
  const std::uint32_t ample = ample_spare(code);
  RankOdds& bound = RankOdds::of(code);
  LikelyRankOdds* const likely =
      sparse == SparseOdds::kLikely && code.density < 1 ? &LikelyRankOdds::of(code) : nullptr;

  for (std::size_t batch = 0; batch < batches.size(); ++batch) {
    const std::span<const Lanes> heard = batches[batch].heard;
    if (code.weight > 0) {
      const auto of_batch = [&](auto& all) {
        return std::span(all).subspan(batch * kLanes, kLanes);
      };
      judge_xor_rows(batches[batch], layer, of_batch(spare), of_batch(ideal_failure),
                     of_batch(failure), sparse != SparseOdds::kPeeled);
      continue;
    }
    const PerLane<std::int32_t> unknowns = count_unknowns(heard, layer);
    const PerLane<std::int32_t> rows = count_set(heard, layer.global_slots);
    std::int32_t* const spares = &spare[batch * kLanes];
    float* const failures = &failure[batch * kLanes];
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      spares[lane] = rows[lane] - unknowns[lane];
      failures[lane] = spares[lane] < 0 ? 1 : 0;
    }
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      if (static_cast<std::uint32_t>(spares[lane]) >= ample) continue;
      failures[lane] =
          static_cast<float>(likely != nullptr ? likely->failure(unknowns[lane], rows[lane])
                                               : bound.failure(unknowns[lane], rows[lane]));
    }
    if (ideal_failure.empty()) continue;
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      ideal_failure[batch * kLanes + lane] = spares[lane] < 0 ? 1 : 0;
  }
}

void add_failures(const PathBatch& batch, const PlacedLayer& layer, PerLane<float>& fails,
                  SparseOdds sparse) {
  const PathOutcomes outcomes({&batch, 1}, layer, sparse);
  for (std::size_t lane = 0; lane < kLanes; ++lane)
    fails[lane] += outcomes.failure[lane] * (1 - fails[lane]);
}

}  // namespace layercast::inline planner
