#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "results/format/outcome_code.h"
#include "results/tally/share.h"

namespace layercast::inline results {

struct CauseCounts {
  std::array<std::uint64_t, kCauses> by_cause{};
  // Those of kLoss whose next layer had fewer packets in the plan than it needs. A phone cannot
  // tell that from loss.
  std::uint64_t not_sent = 0;
  // Those of kFailed whose channel corrupted packets at the time.
  std::uint64_t corrupted = 0;

  void add(const CauseCounts& other);
  // The outcomes that the phone's channel stopped.
  std::uint64_t by_channel() const;
};

// By Absence. The entry for kPresent stays 0.
using AbsenceCounts = std::array<std::uint64_t, kAbsences>;

// Of some phones in some segments.
struct Counts {
  // The present ones, by the layer that they reached.
  std::array<std::uint64_t, kMaxLayers + 1> layers{};
  std::uint64_t reached = 0;
  // They count as present with no layer, and are in `layers` too.
  std::uint64_t written_off = 0;
  std::uint64_t absent = 0;
  std::uint64_t unreported = 0;
  // Summed over the present ones.
  double kbps = 0;
  // Of the present ones below their target, but those written off.
  CauseCounts misses;
  // Those of misses.by_channel() whose target was shed, so that they would have missed it anyway.
  std::uint64_t lost_while_shed = 0;
  // Whether some have a target of 0, which even a phone that hears nothing reaches.
  bool lacks_target = false;

  void add(const Counts& other);
  std::uint64_t present() const;
  std::uint64_t scheduled() const { return present() + absent + unreported; }
  // Both are nothing where a target is lacking.
  std::optional<double> share() const { return share_of(reached, lacks_target ? 0 : present()); }
  std::optional<double> share_of_scheduled() const {
    return share_of(reached, lacks_target ? 0 : scheduled());
  }
  double mean_kbps() const;
};

std::uint64_t sum_of(std::span<const std::uint64_t> counts);

template <typename Numbers>
void add_each(Numbers& sums, const Numbers& more) {
  std::ranges::transform(sums, more, sums.begin(), std::plus{});
}

using NamedCounts = std::vector<std::pair<std::string_view, std::uint64_t>>;

// Of the causes or the absences, those that occurred, with their names.
template <typename Enum>
NamedCounts named_counts(std::span<const std::uint64_t> counts) {
  NamedCounts named;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) named.emplace_back(name_of(static_cast<Enum>(index)), counts[index]);
  }
  return named;
}

// With "not_sent" apart from "loss".
NamedCounts named_counts(const CauseCounts& causes);

// The same for the misses, with "written_off" too.
NamedCounts miss_causes(const Counts& counts);

}  // namespace layercast::inline results
