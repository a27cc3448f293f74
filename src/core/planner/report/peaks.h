// How a run's segments stand against its budget. It takes no search if the planner has a hint.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/ranges.h"
#include "core/planner/planner.h"

namespace layercast::inline planner {

// The segments in which a group's target is not sent.
struct Shedding {
  std::uint64_t segments() const;
  std::uint64_t longest() const;

  std::vector<Range> stretches;
};

struct Peaks {
  // As in the manual. Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> min_budget;
  std::optional<std::uint32_t> peak_budget;
  // The most that a worst phone may fail in a segment that carries a layer above its target, by the
  // tables. Nothing where no promise is kept.
  std::optional<double> guard;
  // For each group.
  std::vector<Shedding> shed;
  // For each segment, about the slots in which it would keep every promise by itself.
  std::vector<std::uint32_t> needs;
};

Peaks peaks_of(const Planner& planner);

inline constexpr double kMostVideoHeadroom = 16;

// The factor by which all sizes may grow before a group's share falls to `promise` on the true
// channels, at this budget and these prices. It is good to about 1%, and may be below 1. At
// kMostVideoHeadroom it means: at least that. Nothing if no group is promised anything, or if no
// smaller video would do.
std::optional<double> video_headroom(const Planner& planner);

}  // namespace layercast::inline planner
