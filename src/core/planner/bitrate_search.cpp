#include "core/planner/bitrate_search.h"

#include <algorithm>
#include <bit>
#include <numbers>
#include <numeric>

#include "core/planner/bisection.h"
#include "core/planner/rank.h"

namespace layercast::inline planner {
namespace {

// Every slot once, in an order whose every beginning is spread almost evenly over the segment.
std::vector<std::uint32_t> golden_order(std::uint32_t slots, std::uint32_t first) {
  auto stride = static_cast<std::uint32_t>(slots / std::numbers::phi);
  while (std::gcd(stride, slots) != 1) ++stride;
  std::vector<std::uint32_t> order(slots);
  for (std::uint64_t index = 0; index < slots; ++index) {
    order[index] = (first + index) * stride % slots;
  }
  return order;
}

// The packets that a typical phone hears before it decodes, which a weak code puts above K.
std::uint32_t packets_to_hear(const LayerAllocation& layer) {
  constexpr std::uint32_t kTypicallyLostOneIn = 5;
  constexpr double kTypicalFailure = 0.4;
  const std::uint32_t unknowns =
      layer.code.copies == 0 ? layer.source_packets : layer.source_packets / kTypicallyLostOneIn;
  RankOdds& odds = RankOdds::of(layer.code);
  std::uint32_t spare = 0;
  while (spare < 4 * layer.source_packets &&
         odds.failure(unknowns, unknowns + spare) > kTypicalFailure)
    ++spare;
  return layer.source_packets + spare;
}

}  // namespace

BitrateSearch::BitrateSearch(const Crowd& crowd, std::span<const LayerAllocation> layers,
                             const LayerSizes& sizes)
    : budget_(crowd.front().heard.size()), share_below_{0} {
  for (const PathBlock& paths : crowd) {
    weights_.insert(weights_.end(), paths.weight.begin(), paths.weight.end());
  }
  const double bytes = std::max<double>(total(sizes), 1);
  for (const LayerAllocation& layer : layers) {
    const std::vector<std::uint32_t> order = golden_order(budget_, total(sources_));
    share_below_.push_back(share_below_.back() + sizes[sources_.size()] / bytes);
    sources_.push_back(layer.source_packets);
    Packets& needs = needs_.emplace_back();
    if (layer.source_packets == 0) {
      needs.resize(weights_.size());
      continue;
    }
    const std::uint32_t wanted = packets_to_hear(layer);
    for (const PathBlock& paths : crowd) {
      const PerLane<std::uint32_t> taken = slots_to_hear(paths.heard, order, wanted);
      needs.insert(needs.end(), taken.begin(), taken.end());
    }
  }
  thin_out(layers);
}

// Most phones decode everything whatever the search does, so a few of them stand for the rest.
void BitrateSearch::thin_out(std::span<const LayerAllocation> layers) {
  constexpr std::size_t kKeptOneIn = 15;
  const std::vector<std::uint32_t> failing = failing_layers(packets_of(layers));
  std::size_t kept = 0;
  std::size_t easy = 0;
  for (std::size_t path = 0; path < failing.size(); ++path) {
    const bool is_easy = failing[path] == 1U << layers.size();
    if (is_easy && easy++ % kKeptOneIn != 0) continue;
    weights_[kept] = weights_[path] * (is_easy ? kKeptOneIn : 1);
    for (Packets& needs : needs_) needs[kept] = needs[path];
    ++kept;
  }
  weights_.resize(kept);
  for (Packets& needs : needs_) needs.resize(kept);
}

// Bitrate as a function of the packets has several peaks: one for each number of layers that is
// worth sending. So the search starts from each, and climbs from the most promising.
Packets BitrateSearch::best(const Packets& least, const Allowed& allowed) const {
  constexpr std::size_t kClimbs = 3;
  std::vector<std::pair<double, Packets>> peaks;
  for (std::size_t layers = 1; layers <= sources_.size(); ++layers) {
    if (sources_[layers - 1] == 0) continue;
    const Packets start = filled(least, layers);
    peaks.emplace_back(score(start), start);
  }
  if (peaks.empty()) return least;
  std::ranges::sort(peaks, std::greater{});
  peaks.resize(std::min(peaks.size(), kClimbs));
  for (auto& peak : peaks) {
    peak.second = improved(peak.second, allowed);
    peak.first = score(peak.second);
  }
  return std::ranges::max(peaks).second;
}

Packets BitrateSearch::improved(Packets start, const Allowed& allowed) const {
  constexpr int kMostSweeps = 6;
  std::vector<std::uint32_t> failing = failing_layers(start);
  bool traded = true;
  for (int sweep = 0; traded && sweep < kMostSweeps; ++sweep) {
    traded = false;
    for (std::size_t upper = 1; upper < start.size(); ++upper) {
      for (std::size_t lower = 0; lower < upper; ++lower) {
        if (!trade(start, failing, lower, upper, allowed)) continue;
        failing = failing_layers(start);
        traded = true;
      }
    }
  }
  return start;
}

// Gives each packet that is left to the least protected of the first `layers` layers.
Packets BitrateSearch::filled(Packets packets, std::size_t layers) const {
  for (std::uint64_t left = budget_ - total(packets); left > 0; --left) {
    std::size_t least = layers - 1;
    for (std::size_t layer = layers - 1; layer-- > 0;) {
      if (sources_[layer] > 0 && std::uint64_t{packets[layer]} * sources_[least] <=
                                     std::uint64_t{packets[least]} * sources_[layer]) {
        least = layer;
      }
    }
    ++packets[least];
  }
  return packets;
}

// Among allocations that the sample cannot tell apart, this prefers equal protection. That
// guards against the losses it did not see, and leaves each layer room for a cheaper code.
double BitrateSearch::evenness(std::size_t layer, std::uint32_t packets) const {
  constexpr double kStrength = 0.002;
  const double rate = 1.0 * sources_[layer] / std::max({packets, sources_[layer], 1U});
  return -kStrength * (share_below_[layer + 1] - share_below_[layer]) * rate;
}

// For each path, a bit for each layer that it fails, and one above the top layer.
std::vector<std::uint32_t> BitrateSearch::failing_layers(const Packets& packets) const {
  std::vector<std::uint32_t> failing(weights_.size(), 1U << packets.size());
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    const std::uint32_t sent = packets[layer];
    const Packets& needs = needs_[layer];
    for (std::size_t path = 0; path < failing.size(); ++path) {
      failing[path] |= needs[path] > sent ? 1U << layer : 0;
    }
  }
  return failing;
}

double BitrateSearch::score(const Packets& packets) const {
  const std::vector<std::uint32_t> failing = failing_layers(packets);
  double sum = 0;
  for (std::size_t path = 0; path < failing.size(); ++path) {
    sum += weights_[path] * share_below_[std::countr_zero(failing[path])];
  }
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    sum += evenness(layer, packets[layer]);
  }
  return sum;
}

// The score, up to a constant, for each number of the two layers' packets that the lower one gets.
std::vector<double> BitrateSearch::worth_of_splits(const Packets& packets,
                                                   std::span<const std::uint32_t> failing,
                                                   std::size_t lower, std::size_t upper) const {
  const std::uint32_t both = packets[lower] + packets[upper];
  const std::uint32_t others = ~(1U << lower | 1U << upper);
  std::vector<double> worth(both + 2);  // First its steps.
  for (std::size_t path = 0; path < failing.size(); ++path) {
    const auto reach = static_cast<std::size_t>(std::countr_zero(failing[path] & others));
    const std::uint32_t from = needs_[lower][path];
    if (reach < lower || from > both) continue;
    const bool reaches_upper = reach > upper && needs_[upper][path] <= both - from;
    const double with_lower = share_below_[std::min(reach, upper)] - share_below_[lower];
    const double with_upper = reaches_upper ? share_below_[reach] - share_below_[upper] : 0;
    worth[from] += weights_[path] * (with_lower + with_upper);
    if (reaches_upper) worth[both - needs_[upper][path] + 1] -= weights_[path] * with_upper;
  }
  worth.pop_back();
  std::partial_sum(worth.begin(), worth.end(), worth.begin());
  for (std::uint32_t split = 0; split <= both; ++split) {
    worth[split] += evenness(lower, split) + evenness(upper, both - split);
  }
  return worth;
}

// Makes the best allowed trade between two layers, if one is worth making.
bool BitrateSearch::trade(Packets& packets, std::span<const std::uint32_t> failing,
                          std::size_t lower, std::size_t upper, const Allowed& allowed) const {
  constexpr double kWorthwhile = 1e-5;
  if (sources_[lower] == 0 || sources_[upper] == 0) return false;
  const std::vector<double> worth = worth_of_splits(packets, failing, lower, upper);
  const std::int64_t now = packets[lower];
  const auto with_split = [&](std::int64_t split) {
    Packets traded = packets;
    traded[upper] += now - split;
    traded[lower] = split;
    return traded;
  };

  std::int64_t least = 0;
  std::int64_t most = std::ssize(worth) - 1;
  for (;;) {
    const std::int64_t best =
        std::max_element(worth.begin() + least, worth.begin() + most + 1) - worth.begin();
    if (worth[best] < worth[now] + kWorthwhile) return false;
    if (allowed(with_split(best))) {
      packets = with_split(best);
      return true;
    }
    (best < now ? least : most) =
        last_for_which(now, best, [&](std::int64_t split) { return allowed(with_split(split)); });
  }
}

}  // namespace layercast::inline planner
