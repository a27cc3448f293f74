#include "results/tally/correlation.h"

#include <algorithm>
#include <cmath>

namespace layercast::inline results {
namespace {

// A batch is this many times as long as the harm of a mean fade.
constexpr double kFadesPerBatch = 5;
// Fewer batches give a variance too uncertain to use.
constexpr std::uint32_t kFewestBatches = 8;

double longest_shared_burst_ms(const LossModel& model) {
  return std::max(model.group_fades.value_or(SharedFades{}).burst_ms,
                  model.cell_fades.value_or(SharedFades{}).burst_ms);
}

}  // namespace

Correlation correlation_of(const Scenario& scenario, std::size_t group) {
  if (scenario.channel_restarts) return {};
  double burst_ms = longest_shared_burst_ms(scenario.groups[group].loss);
  for (const ChannelEvent& event : scenario.events) {
    if (std::ranges::count(event.groups, group) == 0) continue;
    burst_ms = std::max(burst_ms, longest_shared_burst_ms(event.loss));
  }
  if (burst_ms == 0) return {.within_phones = true};

  const double fade = burst_ms / scenario.segment_ms;
  const double harm = (burst_ms + scenario.spread().ms) / scenario.segment_ms;
  const double longest_batch = std::max(scenario.segments / kFewestBatches, 1U);
  return {.batch_segments =
              static_cast<std::uint32_t>(std::min(std::ceil(kFadesPerBatch * harm), longest_batch)),
          .within_phones = true,
          .unseen_segments = 2 * fade};
}

}  // namespace layercast::inline results
