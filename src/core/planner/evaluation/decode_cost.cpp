#include "core/planner/evaluation/decode_cost.h"

#include <algorithm>
#include <vector>

#include "core/planner/evaluation/xor_paths.h"

namespace layercast::inline planner {
namespace {

void add(DecodeCost& sum, const DecodeCost& cost, double weight) {
  sum += {weight * cost.multiply_adds, weight * cost.ns};
}

// A few paths of each word stand for them all.
void add_xor_rows(DecodeCost& sum, const PathBatch& batch, const PlacedLayer& layer,
                  std::uint32_t packet_bytes, std::span<const float> gets_there) {
  constexpr std::size_t kEvery = 16;
  const LayerAllocation& allocation = layer.allocation;
  const XorPaths paths(batch, layer);
  for (std::size_t path = 0; path < kLanes; path += kEvery) {
    const XorOutcome outcome = paths.decode(path);
    if (outcome.shortfall > outcome.dense_heard) continue;
    add(sum,
        xor_cost(allocation.source_packets, packet_bytes, outcome.lost, allocation.code.weight,
                 outcome.shortfall, outcome.inactive),
        kEvery * (gets_there.empty() ? 1.0 : gets_there[path]));
  }
}

void add_random_rows(DecodeCost& sum, const PathBatch& batch, const PlacedLayer& layer,
                     std::uint32_t packet_bytes, std::span<const float> gets_there) {
  const std::uint32_t sources = layer.allocation.source_packets;
  const PerLane<std::int32_t> unknowns = count_unknowns(batch.heard, layer);
  const PerLane<std::int32_t> rows = count_set(batch.heard, layer.global_slots);
  std::vector<double> by_unknowns(sources + 1);
  double repairs = 0;
  for (std::size_t path = 0; path < kLanes; ++path) {
    if (rows[path] >= unknowns[path])
      by_unknowns[unknowns[path]] += gets_there.empty() ? 1 : gets_there[path];
    repairs += rows[path];
  }
  const LayerCode& code = layer.allocation.code;
  for (std::uint32_t lost = 0; lost <= sources; ++lost) {
    if (by_unknowns[lost] == 0) continue;
    const double heard = std::max<double>(repairs / kLanes, lost);
    add(sum,
        {multiply_adds(code, sources, lost, heard),
         decode_ns(code, sources, lost, heard, packet_bytes)},
        by_unknowns[lost]);
  }
}

}  // namespace

DecodeCost mean_decode_cost(std::span<const PathBatch> batches, const PlacedLayer& layer,
                            std::uint32_t packet_bytes, std::span<const float> gets_there) {
  const auto add_batch = layer.allocation.code.weight > 0 ? add_xor_rows : add_random_rows;
  DecodeCost sum;
  for (std::size_t batch = 0; batch < batches.size(); ++batch)
    add_batch(sum, batches[batch], layer, packet_bytes,
              gets_there.empty() ? gets_there : gets_there.subspan(batch * kLanes));
  const auto paths = static_cast<double>(batches.size() * kLanes);
  return {sum.multiply_adds / paths, sum.ns / paths};
}

}  // namespace layercast::inline planner
