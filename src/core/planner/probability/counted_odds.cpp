#include "core/planner/probability/counted_odds.h"

#include <algorithm>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// Chernoff's bound on a Poisson count.
double more_than(std::int32_t most, double mean) {
  const double ratio = mean / (most + 1);
  return most < 0 || ratio >= 1 ? 1 : whole_power(ratio * portable_exp(1 - ratio), most + 1);
}

}  // namespace

CountedOdds::CountedOdds(const PlacedLayer& layer)
    : layer_(layer.allocation), rank_(&RankOdds::of(layer_.code)) {
  for (std::uint32_t number = 0; number < layer.slots.size(); ++number) {
    const PacketKind kind = layer_.role_of(number).kind;
    slots_[kind == PacketKind::kXor      ? 1
           : kind == PacketKind::kGlobal ? 2
                                         : 0]
        .push_back(layer.slots[number]);
  }
}

double CountedOdds::with_xor_rows(const Heard& heard) const {
  if (spare(heard) < 0 || layer_.code.copies > 1) return 1;
  if (lost(heard) == 0) return 0;
  const auto [sources_heard, xor_rows, dense_rows] = heard;
  const std::uint32_t sources = layer_.source_packets;
  const std::uint32_t weight = layer_.code.weight;

  // A packet is in one row of each round.
  const double in_no_row =
      lost(heard) * portable_exp(-1.0 * xor_rows / xor_rows_in_round(sources, weight));
  const auto whole_blocks = static_cast<std::int32_t>(lost(heard) / (sources / weight));
  const double wasted = xor_rows * whole_power(1.0 * sources_heard / sources, weight);
  return std::min(more_than(dense_rows - std::max(whole_blocks - 1, 0), in_no_row) +
                      more_than(spare(heard), wasted) + whole_power(0.5, spare(heard)),
                  1.0);
}

}  // namespace layercast::inline planner
