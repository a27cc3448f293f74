#include "results/tally/counts.h"

#include <algorithm>
#include <numeric>

namespace layercast::inline results {
namespace {

constexpr auto kLoss = static_cast<std::size_t>(Cause::kLoss);
constexpr auto kRank = static_cast<std::size_t>(Cause::kRank);

}  // namespace

std::uint64_t sum_of(std::span<const std::uint64_t> counts) {
  return std::reduce(counts.begin(), counts.end());
}

void CauseCounts::add(const CauseCounts& other) {
  add_each(by_cause, other.by_cause);
  not_sent += other.not_sent;
  corrupted += other.corrupted;
}

std::uint64_t CauseCounts::by_channel() const {
  return by_cause[kLoss] - not_sent + by_cause[kRank] + corrupted;
}

void Counts::add(const Counts& other) {
  add_each(layers, other.layers);
  reached += other.reached;
  written_off += other.written_off;
  absent += other.absent;
  unreported += other.unreported;
  kbps += other.kbps;
  misses.add(other.misses);
  lost_while_shed += other.lost_while_shed;
  lacks_target |= other.lacks_target;
}

std::uint64_t Counts::present() const { return sum_of(layers); }

double Counts::mean_kbps() const {
  return kbps / static_cast<double>(std::max<std::uint64_t>(present(), 1));
}

NamedCounts named_counts(const CauseCounts& causes) {
  auto by_cause = causes.by_cause;
  by_cause[kLoss] -= causes.not_sent;
  NamedCounts named = named_counts<Cause>(by_cause);
  if (causes.not_sent > 0) named.emplace_back("not_sent", causes.not_sent);
  return named;
}

NamedCounts miss_causes(const Counts& counts) {
  NamedCounts named = named_counts(counts.misses);
  // With a target of 0, even those written off have reached it.
  if (counts.written_off > 0 && counts.reached < counts.present()) {
    named.emplace_back("written_off", counts.written_off);
  }
  return named;
}

}  // namespace layercast::inline results
