#include "core/planner/evaluation/decode_cost.h"

#include <algorithm>
#include <optional>
#include <vector>

namespace layercast::inline planner {
namespace {

void add(DecodeCost& sum, const DecodeCost& cost, double weight) {
  sum += {weight * cost.multiply_adds, weight * cost.ns};
}

// A few groups stand for them all.
void add_groups(DecodeCost& sum, const PathBatch& batch, const PlacedLayer& layer,
                std::uint32_t packet_bytes, const PerLane<float>& decodes) {
  constexpr std::size_t kMostLookedAt = 3;
  const std::size_t groups = layer.pieces.size();
  const std::size_t looked_at = std::min(groups, kMostLookedAt);
  for (std::size_t pick = 0; pick < looked_at; ++pick) {
    const std::size_t group = (2 * pick + 1) * groups / (2 * looked_at);
    const std::uint32_t begin = group == 0 ? 0 : layer.pieces[group - 1].end;
    const auto slots = std::span(layer.piece_slots).subspan(begin, layer.pieces[group].end - begin);
    const std::uint32_t size = layer.pieces[group].size;
    const auto sources =
        count_set(batch.heard, slots.first(std::min<std::size_t>(size, slots.size())));
    const auto all = count_set(batch.heard, slots);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const std::uint32_t lost = size - sources[lane];
      if (lost == 0 || decodes[lane] == 0) continue;
      add(sum,
          group_cost(size, lost, size - std::min<std::uint32_t>(all[lane], size), packet_bytes),
          decodes[lane] * static_cast<double>(groups) / looked_at);
    }
  }
}

}  // namespace

DecodeCost mean_decode_cost(std::span<const PathBatch> batches, const PlacedLayer& layer,
                            std::uint32_t packet_bytes, std::span<const float> gets_there) {
  const LayerCode& code = layer.allocation.code;
  const std::uint32_t sources = layer.allocation.source_packets;
  const bool has_local_rows = code.groups > 1;
  std::vector<double> by_unknowns(sources + 1);
  double repairs = 0;
  DecodeCost sum;
  for (std::size_t batch = 0; batch < batches.size(); ++batch) {
    const PerLane<std::int32_t> unknowns = count_unknowns(batches[batch].heard, layer);
    const PerLane<std::int32_t> rows = count_set(batches[batch].heard, layer.global_slots);
    PerLane<float> decodes{};
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      if (rows[lane] >= unknowns[lane])
        decodes[lane] = gets_there.empty() ? 1 : gets_there[batch * kLanes + lane];
      by_unknowns[unknowns[lane]] += decodes[lane];
      repairs += rows[lane];
    }
    if (has_local_rows) add_groups(sum, batches[batch], layer, packet_bytes, decodes);
  }

  const auto paths = static_cast<double>(batches.size() * kLanes);
  for (std::uint32_t unknowns = 0; unknowns <= sources; ++unknowns) {
    if (by_unknowns[unknowns] == 0) continue;
    const double rows = std::max<double>(repairs / paths, unknowns);
    add(sum,
        has_local_rows ? layer_cost(sources, unknowns, packet_bytes)
                       : DecodeCost{multiply_adds(code, sources, unknowns, rows),
                                    decode_ns(code, sources, unknowns, rows, packet_bytes)},
        by_unknowns[unknowns]);
  }
  return {sum.multiply_adds / paths, sum.ns / paths};
}

}  // namespace layercast::inline planner
