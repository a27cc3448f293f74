#include "core/planner/channels/trace/thinned_odds.h"

#include <algorithm>

#include "core/planner/channels/chain/recursion.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// By the packets heard, of whichever kind, until it is 0. Dense rows fail most often when they have
// all the unknowns to find, and sparse ones may with any number.
std::vector<double> failures_by_heard(const LayerAllocation& layer) {
  const RandomCode code = layer.as_random();
  RankOdds& rank = RankOdds::of(code);
  const std::uint32_t sources = layer.source_packets;
  const std::uint32_t fewest = code.density < 1 && code.copies > 0 ? 1 : sources;
  std::vector<double> failures(sources, 1);
  while (failures.size() <= layer.packets && failures.back() > 0) {
    const auto spare = static_cast<std::uint32_t>(failures.size()) - sources;
    double worst = 0;
    for (std::uint32_t unknowns = fewest; unknowns <= sources; ++unknowns)
      worst = std::max(worst, rank.failure(unknowns, unknowns + spare));
    failures.push_back(std::min(worst, failures.back()));
  }
  return failures;
}

// The same, less the floor that the law never falls below.
std::vector<double> failures_by_law(const LayerAllocation& layer, double floor) {
  const std::int64_t sources = layer.source_packets;
  std::vector<double> failures;
  for (std::int64_t heard = 0; heard <= sources + kLawSpare; ++heard)
    failures.push_back(layer.failure_by_count(heard - sources) - floor);
  return failures;
}

// By the packets that are exposed to that loss, from none up to `packets`.
std::vector<double> under_independent_loss(std::vector<double> by_heard, double loss,
                                           std::size_t packets) {
  if (loss == 0) {
    by_heard.resize(packets + 1);
    return by_heard;
  }
  // Each turn exposes one packet more, beside the number that were heard for certain.
  by_heard.push_back(0);
  std::vector<double> failures;
  while (failures.size() <= packets) {
    failures.push_back(by_heard.front());
    for (std::size_t heard = 0; heard + 1 < by_heard.size(); ++heard)
      by_heard[heard] = loss * by_heard[heard] + (1 - loss) * by_heard[heard + 1];
    while (by_heard.size() > 1 && by_heard.end()[-2] < kLeastChance * kLeastChance) {
      by_heard.pop_back();
      by_heard.back() = 0;
    }
  }
  return failures;
}

// `lost` is the chance of each number of packets that the fades take from the whole layer.
std::vector<double> under_fades(std::span<const double> failures, std::span<const double> lost) {
  std::vector<double> faded(failures.size());
  for (std::size_t taken = 0; taken < lost.size(); ++taken) {
    for (std::size_t packets = 0; packets < faded.size() && lost[taken] > 0; ++packets)
      faded[packets] += lost[taken] * failures[packets - std::min(taken, packets)];
  }
  return faded;
}

}  // namespace

std::vector<double> failures_by_packets(const PlacedLayer& layer, double independent_loss) {
  const LayerAllocation& its = layer.allocation;
  const double floor = its.has_count_law() ? its.failure_by_count(kLawSpare) : 0;
  std::vector<double> failures = under_independent_loss(
      its.has_count_law() ? failures_by_law(its, floor) : failures_by_heard(its), independent_loss,
      layer.slots.size());
  for (double& failure : failures) failure += floor;
  return failures;
}

ThinnedOdds::ThinnedOdds(const UsedSlots& slots, const PhoneChannel& channel,
                         const PlacedLayer& layer)
    : needed_(static_cast<std::int32_t>(layer.allocation.source_packets)),
      sources_(static_cast<std::int32_t>(layer.sources)),
      rows_(static_cast<std::int32_t>(layer.row_slots().size())),
      is_sparse_(layer.is_sparse()),
      rank_(&RankOdds::of(layer.allocation.as_random())),
      shares_fades_(std::ranges::any_of(channel.chains, &std::optional<TwoStateChain>::has_value)) {
  const bool is_thinned = channel.independent_loss > 0 || shares_fades_;
  if (needed_ == 0 || (!is_thinned && !layer.allocation.has_count_law())) return;
  by_packets_ = failures_by_packets(layer, channel.independent_loss);
  if (!shares_fades_ || layer.slots.empty()) return;
  PhoneChannel fades = channel;
  fades.trace = nullptr;
  fades.independent_loss = 0;
  std::vector<double> lost = exact_counts(fades, slots.only(layer.slots), true);
  std::ranges::reverse(lost);
  by_packets_ = under_fades(by_packets_, lost);
}

// Dense rows do worst where the source packets are taken first. Sparse ones have no such order.
double ThinnedOdds::failure_without(std::int32_t taken) const {
  const std::int32_t rows_taken = is_sparse_ && by_packets_.empty() ? taken : taken - sources_;
  return failure(std::max(sources_ - taken, 0), rows_ - std::clamp(rows_taken, 0, rows_));
}

}  // namespace layercast::inline planner
