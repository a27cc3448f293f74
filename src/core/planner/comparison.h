// What other ways of using the same air time would need and deliver. None of them is charged for
// it, but layered video also costs some bitrate in the video codec.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/planner/assessment.h"

namespace layercast::inline planner {

// One way to send the limiting segment.
struct Comparison {
  std::string name;
  // For every group's worst phone to get its target's quality with chance plan_for. Nothing when
  // no budget within the limits is enough.
  std::optional<std::uint32_t> min_budget;
  // The rest is at the scenario's budget, on the true channels.
  double mean_kbps = 0;
  // The least, over the groups, of the worst phone's chance of its target's quality.
  double worst_success = 0;
};

// In this order:
//   layered           the assessment's own plan
//   one-stream        the best promised quality for everyone, or as much of it as the budget allows
//   equal-overhead    the layers, with packets in proportion to their sizes
//   simulcast         a stream of its own for each promised quality; a phone takes the best it gets
//   independent-loss  the plan under assume_independent, with the budget that it claims to need
// The second to fourth spread their packets evenly. `assessment` is assess(planner).
std::vector<Comparison> compare(const Planner& planner, const Assessment& assessment,
                                const Progress& progress = no_progress);

}  // namespace layercast::inline planner
