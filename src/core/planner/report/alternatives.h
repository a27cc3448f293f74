// What would fit a budget that is too small.
#pragma once

#include <cstdint>
#include <optional>

#include "core/planner/report/assessment.h"

namespace layercast::inline planner {

// Each is one change that is enough by itself, and is nothing if no such change is.
struct Alternatives {
  // Whether `plan_for` may fall to `promise`.
  bool no_margin = false;
  // Whether planning for the run's mean would do.
  bool shed_peaks = false;
  // Whether an encoder that obeys a cap would do, and keep `keep_bytes`.
  bool capped = false;
  // The largest share of every layer's bitrate, in whole percent.
  std::optional<double> video_share;
  // The highest target for the limiting group.
  std::optional<std::uint32_t> limiting_target;
  // The highest layer, from 1, that any group may be promised.
  std::optional<std::uint32_t> top_target;
  // The largest coverage for every group, in steps of 5%.
  std::optional<double> coverage;
  // The longest that a scenario may set.
  std::optional<std::uint32_t> spread_ms;
};

// Whether the planner keeps the promises in the scenario's budget. It chooses the packets anew.
bool fits(const Scenario& given);

// The scenario has been planned with each change and no other, so with the user's own packets if it
// has any, and kept its promises.
// `assessment` is assess(planner).
Alternatives what_would_fit(const Planner& planner, const Assessment& assessment,
                            const Progress& progress = no_progress);

}  // namespace layercast::inline planner
