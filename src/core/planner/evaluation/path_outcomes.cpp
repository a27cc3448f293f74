#include "core/planner/evaluation/path_outcomes.h"

#include <algorithm>
#include <limits>

#include "core/planner/evaluation/xor_paths.h"
#include "core/planner/probability/likely_rank.h"
#include "core/planner/probability/rank.h"

namespace layercast::inline planner {
namespace {

// With so many spare rows, a singular system has a chance below 1e-12.
std::uint32_t ample_spare(const LayerCode& code) {
  if (code.density < 1) return std::numeric_limits<std::int32_t>::max();
  return code.field == Field::kBinary ? 40 : 5;
}

}  // namespace

PathOutcomes::PathOutcomes(const PathBatch& batch, const PlacedLayer& layer, RowOdds odds) {
  const LayerCode& code = layer.allocation.code;
  const auto sources = static_cast<std::int32_t>(layer.allocation.source_packets);
  const std::span<const std::uint32_t> slots = layer.slots;
  const PerLane<std::int32_t> known = count_set(batch.heard, slots.first(layer.sources_sent()));
  const PerLane<std::int32_t> rows = count_set(batch.heard, slots.subspan(layer.sources_sent()));
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    spare[lane] = known[lane] + rows[lane] - sources;
    control[lane] = spare[lane] < 0 ? 1 : 0;
  }
  if (code.weight > 0) {
    const auto times = static_cast<float>(odds.xor_one_in);
    if ((batch.key / 2 + layer.slots.front()) % odds.xor_one_in == 0)
      decoded_weight = times * times * XorPaths(batch, layer).sample_failures(spare, failure);
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      failure[lane] = control[lane] + times * failure[lane];
    return;
  }

  const std::uint32_t ample = ample_spare(code);
  RankOdds& bound = RankOdds::of(code);
  const bool is_likely = odds.sparse == SparseOdds::kLikely && code.density < 1;
  failure = control;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (static_cast<std::uint32_t>(spare[lane]) >= ample) continue;
    const std::uint32_t unknowns = sources - known[lane];
    failure[lane] = static_cast<float>(is_likely ? likely_failure(code, unknowns, rows[lane])
                                                 : bound.failure(unknowns, rows[lane]));
  }
  if (layer.is_dense()) control = failure;
}

double add_failures(const PathBatch& batch, const PlacedLayer& layer, PerLane<float>& fails,
                    RowOdds odds) {
  const PathOutcomes outcomes(batch, layer, odds);
  for (std::size_t lane = 0; lane < kLanes; ++lane)
    fails[lane] += outcomes.failure[lane] * (1 - fails[lane]);
  return outcomes.decoded_weight;
}

}  // namespace layercast::inline planner
