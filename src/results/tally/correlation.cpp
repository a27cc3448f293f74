#include "results/tally/correlation.h"

#include <algorithm>
#include <cmath>

#include "core/base/portable_math.h"
#include "core/channel/two_state_chain.h"
#include "core/scenario/moves.h"
#include "results/tally/event_costs.h"

namespace layercast::inline results {
namespace {

// journal/decisions/intervals.md has the trials behind these.
// A batch is this many times as long as a mean fade, plus so many spreads...
constexpr double kFadesPerBatch = 10;
constexpr double kSpreadsPerBatch = 4;
// ...unless that leaves fewer batches than this.
constexpr std::uint32_t kFewestBatches = 4;
// Lengths are exponential, so time that is lost is lost to fades of twice the mean length.
constexpr double kLengthBias = 2;
// Fewer phones than this cannot show by their differences how much their own fades matter.
constexpr double kManyPhones = 30;

double shared_fade_ms(const LossModel& model) {
  return std::max(model.group_fades.value_or(SharedFades{}).burst_ms,
                  model.cell_fades.value_or(SharedFades{}).burst_ms);
}

// About the mean length of one, for a phone in the middle of the group.
double own_fade_ms(const Scenario& scenario, const LossProcess& process) {
  constexpr double kMiddle = 0.5;
  const double run_ms = static_cast<double>(scenario.segments) * scenario.segment_ms;
  const std::optional<TwoStateChain> chain = chain_of(process, kMiddle);
  if (!chain) {
    const auto& replay = std::get<TraceReplay>(process);
    const auto longest = static_cast<double>(replay.spot_at(kMiddle).longest_outage());
    return std::min(longest * replay.interval_ms, run_ms) / kLengthBias;
  }
  const double slot_ms = static_cast<double>(scenario.segment_ms) / scenario.budget;
  const double unit_ms = chain->clock == TwoStateChain::Clock::kSlots   ? slot_ms
                         : chain->clock == TwoStateChain::Clock::kSteps ? chain->step_ms
                                                                        : 1;
  return chain->is_memoryless() ? 0 : std::min(unit_ms / chain->forget_rate, run_ms);
}

// The time over which the fading and the drift of the worst judged seat are alike.
double radio_fade_ms(const Scenario& scenario, const Group& group) {
  const std::optional<RadioLink>& radio = group.loss.radio;
  const double memory = radio ? radio->memory(group.coverage, scenario.segment_ms) : 0;
  if (memory == 0) return 0;
  return scenario.segment_ms / std::max(-portable_log(memory), 1.0 / scenario.segments);
}

}  // namespace

Correlation correlation_of(const Scenario& scenario, std::size_t index) {
  if (scenario.channel_restarts) return {};
  const Group& group = scenario.groups[index];
  double shared_ms = shared_fade_ms(group.loss);
  double own_ms =
      std::max(own_fade_ms(scenario, group.loss.process), radio_fade_ms(scenario, group));
  // RareMisses has better knowledge of what the group's trace may cost.
  double unseen_own_ms = std::holds_alternative<TraceReplay>(group.loss.process) ? 0 : own_ms;
  for (const ChannelEvent& event : scenario.events) {
    if (std::ranges::count(event.groups, index) == 0 || segments_during(scenario, event).empty())
      continue;
    shared_ms = std::max(shared_ms, shared_fade_ms(event.loss));
    unseen_own_ms = std::max(unseen_own_ms, own_fade_ms(scenario, event.loss.process));
  }
  own_ms = std::max(own_ms, unseen_own_ms);

  const double phones = std::max(group.phones * group.coverage, 1.0);
  const bool few = phones < kManyPhones && kFadesPerBatch * own_ms > scenario.segment_ms;
  const double fade_ms = few ? std::max(shared_ms, own_ms) : shared_ms;
  Correlation correlation{.within_phones = true, .batches_hold_own_fades = few};
  const auto segments =
      static_cast<std::uint32_t>(std::lround(effective_segments(scenario, group)));
  correlation.effective_share = 1.0 * segments / scenario.segments;
  correlation.unseen_segments =
      kLengthBias * std::max(shared_ms, unseen_own_ms / phones) / scenario.segment_ms;
  if (fade_ms == 0) return correlation;

  const double wanted =
      (kFadesPerBatch * fade_ms + kSpreadsPerBatch * scenario.spread().ms) / scenario.segment_ms;
  const double longest = std::max(segments / kFewestBatches, 1U);
  correlation.batch_segments = static_cast<std::uint32_t>(std::min(std::ceil(wanted), longest));
  return correlation;
}

}  // namespace layercast::inline results
