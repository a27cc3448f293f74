#include "core/planner/channels/trace/thinned_odds.h"

#include <algorithm>
#include <utility>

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
      shares_fades_(std::ranges::any_of(channel.chains, &std::optional<TwoStateChain>::has_value)),
      fades_(channel) {
  const bool is_thinned = channel.independent_loss > 0 || shares_fades_;
  if (needed_ == 0 || (!is_thinned && !layer.allocation.has_count_law())) return;
  by_packets_ = failures_by_packets(layer, channel.independent_loss);
  if (!shares_fades_ || layer.slots.empty()) return;
  fades_.trace = nullptr;
  fades_.independent_loss = 0;
  const UsedSlots own = slots.only(layer.slots);
  std::vector<double> lost = exact_counts(fades_, own, true);
  std::ranges::reverse(lost);
  if_sparing_ = under_fades(by_packets_, lost);
  unfaded_ = std::exchange(by_packets_, std::vector<double>(by_packets_.size(), -1));
  for (std::size_t slot = 1; slot < own.size(); ++slot)
    least_gap_ms_ = std::min(least_gap_ms_, own.ms[slot] - own.ms[slot - 1]);
}

double ThinnedOdds::failure_under_fades(std::uint32_t packets) const {
  // Each takes a recursion, and fewer packets fail no less often.
  constexpr std::uint32_t kMostRecursions = 128;
  const std::uint32_t fewer = packets - packets % (1 + unfaded_.size() / kMostRecursions);
  double least = if_sparing_[packets];
  if (unfaded_.size() > 2 && least >= kLeastChance) {
    if (by_packets_[fewer] < 0)
      by_packets_[fewer] = std::min(if_sparing_[fewer], failure_if_close(fewer));
    least = std::min(least, by_packets_[fewer]);
  }
  return by_packets_[packets] = least;
}

// A longer gap only makes a chain likelier to start afresh, which lowers the mean of any convex
// function of its losses. So the failure is bounded by one that is level, and rises below a knee.
double ThinnedOdds::failure_if_close(std::uint32_t packets) const {
  if (unfaded_[packets] == 1) return 1;
  UsedSlots close{.offsets = std::vector<std::uint64_t>(packets)};
  while (close.ms.size() < packets) close.ms.push_back(least_gap_ms_ * close.ms.size());
  const std::vector<double> heard = exact_counts(fades_, close, true);
  double least = 1;
  double fewer = 0;
  double lacking = 0;  // Of the knee, on average.
  for (std::uint32_t knee = 1; knee <= packets; ++knee) {
    lacking += fewer += heard[knee - 1];
    if (unfaded_[knee] == 1) continue;
    double slope = 0;
    for (std::uint32_t back = 1; back <= knee && slope * back < 1; ++back)
      slope = std::max(slope, (unfaded_[knee - back] - unfaded_[knee]) / back);
    if (slope * lacking > least) break;
    least = std::min(least, unfaded_[knee] + slope * lacking);
  }
  return least;
}

// Dense rows do worst where the source packets are taken first. Sparse ones have no such order.
double ThinnedOdds::failure_without(std::int32_t taken) const {
  const std::int32_t rows_taken = is_sparse_ && by_packets_.empty() ? taken : taken - sources_;
  return failure(std::max(sources_ - taken, 0), rows_ - std::clamp(rows_taken, 0, rows_));
}

}  // namespace layercast::inline planner
