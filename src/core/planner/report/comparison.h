// What other ways of using the same air time would need and deliver. Each may spread and choose its
// modes as the plan does, and a stream of its own is spared the video's `layering_overhead`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/planner/report/assessment.h"

namespace layercast::inline planner {

// One way to send the run.
struct Comparison {
  std::string name;
  // To keep the promises. Nothing when no budget within the limits is enough. Unicast's is only
  // counted, and may lie beyond them.
  std::optional<std::uint32_t> min_budget;
  // The rest is at the scenario's budget, on the true channels. A stream's bitrate is counted as
  // that of the layers which look as good.
  double mean_kbps = 0;
  // The least, over the groups, of the worst phone's chance of its target's quality. Nothing if no
  // group has a target.
  std::optional<double> worst_success;
  // Only in the fourth row: the layering overhead from which layers need no fewer slots.
  std::optional<double> wins_at_overhead;
  // Only for block-fec: `min_budget` over the source packets of its largest segment, less 1.
  // Nothing where peaks are shed.
  std::optional<double> overhead;
  // Only for unicast: the slots of the mean phone, and the audience above which the layers take
  // fewer.
  std::optional<double> slots_per_phone;
  std::optional<std::uint64_t> break_even_phones;
};

// In this order:
//   layered           the assessment's own plan
//   one-stream        the best promised quality for everyone, or as much of it as the budget allows
//   equal-overhead    the layers, with packets in proportion to their sizes
//   simulcast         a stream of its own for each promised quality; a phone takes the best it gets
//   independent-loss  the plan for independent loss, with the budget that it claims to need
//   no-spread         the plan with each segment in its own frame
//   block-fec         one stream with a dense code, each segment in its own frame, in one mode
//   unicast           each judged phone its own target, sent again until it arrives
// With renditions the first is called `renditions`, and the fourth is `layered`.
// `assessment` is assess(planner).
std::vector<Comparison> compare(const Planner& planner, const Assessment& assessment,
                                const Progress& progress = no_progress);

}  // namespace layercast::inline planner
