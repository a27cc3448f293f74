#include "study/simulation/replay.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/coding/encoder.h"
#include "core/phone/crowd_channel.h"
#include "core/scenario/source.h"
#include "results/outcomes/outcome_reader.h"
#include "results/tally/mode_mix.h"
#include "study/simulation/restarting_channel.h"

namespace layercast::inline simulation {
namespace {

RangeSet slots_where(const Scenario& scenario, const auto& holds) {
  RangeSet slots;
  for (std::uint32_t slot = 0; slot < scenario.budget; ++slot) {
    if (holds(slot)) slots.add(Range::only(slot));
  }
  return slots;
}

Reception receive(const Scenario& scenario, std::uint32_t phone, const Phones& phones,
                  Replay& replay) {
  CrowdChannel channel(scenario);
  channel.tune(replay.plan.segment, phones.slots_by_mode());
  const std::size_t group = replay.group = channel.group_of(phone);
  ModeMix mix;
  mix.add(replay.plan.allocation);
  replay.mean_loss = mix.mean_loss(scenario.groups[group].loss, placement(scenario.seed, phone));
  Reception reception;
  if (scenario.channel_restarts) {
    reception = draw_restarting_channel(scenario, phone, replay.plan.segment);
  } else {
    channel.draw(phone, reception);
  }
  replay.lost_slots =
      slots_where(scenario, [&](std::uint32_t slot) { return !reception.hears(slot); });
  replay.shared_fade_slots = slots_where(
      scenario, [&](std::uint32_t slot) { return has_slot(channel.shared_fades(group), slot); });
  replay.event_slots.clear();
  for (std::size_t event = 0; event < scenario.events.size(); ++event) {
    const Range slots = channel.slots_struck(scenario.events[event], group);
    if (!slots.empty()) replay.event_slots[event] = slots;
  }
  return reception;
}

void play(const Scenario& scenario, std::uint32_t phone, Replay& replay) {
  const Plan& plan = replay.plan;
  const std::vector<Bytes> layers = read_layers(scenario, plan.segment);
  if (contents_of(plan, layers) != plan.contents) {
    throw BadInput(fmt::format("the video of segment {} has changed since the run", plan.segment));
  }
  const EncodedSegment encoded(plan, layers);
  SegmentAir air = encoded.air();
  std::vector<SlotState> slots(air.slots.begin(), air.slots.end());
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    if (replay.missing_slots.contains(slot)) slots[slot] = SlotState::kMissing;
  }
  air.slots = slots;

  Phones phones(scenario);
  phones.tune(air);
  replay.account = phones.explain(receive(scenario, phone, phones, replay), phone);

  // A phone opens no packet of an empty layer, but it hears them.
  const Allocation& sent = plan.allocation;
  const std::size_t first = scenario.ladder_of(scenario.groups[scenario.group_of(phone)]).first;
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    const std::size_t layer = sent.schedule[slot];
    if (layer <= first || layer > first + replay.account.layers.size()) continue;
    if (sent.layers[layer - 1].source_packets == 0 && !replay.lost_slots.contains(slot) &&
        !replay.missing_slots.contains(slot)) {
      ++replay.account.layers[layer - first - 1].heard;
    }
  }
}

// A batch lists the slots that any of its phones went without. The hosts of 0.2.0 took slots until
// the deadline, and only its outcome tells whether one phone was in time to use them.
bool had_more_slots(Outcome recorded, Outcome replayed) {
  const bool radio_stopped_it = recorded.cause == Cause::kLoss || recorded.cause == Cause::kRank;
  return recorded.layer > replayed.layer || (radio_stopped_it && replayed.cause == Cause::kFeed);
}

}  // namespace

void require_below(std::uint32_t number, std::uint32_t count, const char* noun) {
  if (number < count) return;
  throw BadInput(
      fmt::format("there is no {0} {1}: this run's {0}s are 0 to {2}", noun, number, count - 1));
}

Replay replay(const RunDirectory& run, std::uint32_t phone, std::uint32_t segment) {
  const Scenario& scenario = run.settings().scenario;
  require_below(phone, scenario.phones(), "phone");
  require_below(segment, scenario.segments, "segment");
  const std::optional<Plan> plan = run.plan(segment);
  if (!plan) {
    throw BadInput(
        fmt::format("no plan is stored for segment {}, so there is nothing to replay", segment));
  }

  const SegmentOutcomes outcomes = OutcomeReader(run).read(segment);
  const HostSeat place = run.settings().assignment().seat_of(phone);
  Replay result{.plan = *plan,
                .recorded = outcomes.at(place),
                .missing_slots = outcomes.hosts[place.host].missing_slots};
  if (outcomes.player_of(place) != place.host) result.missing_slots = {};
  // A host that was down has no list, and its phones are present only as the air was silent.
  if (result.recorded && result.recorded->cause == Cause::kOffAir && result.missing_slots.empty()) {
    result.missing_slots.add({0, scenario.budget});
  }
  play(scenario, phone, result);
  if (!result.recorded) return result;

  Outcome& outcome = result.account.outcome;
  if (had_more_slots(*result.recorded, outcome)) {
    std::swap(result.late_slots, result.missing_slots);
    play(scenario, phone, result);
  } else if (outcome.cause == Cause::kFeed && result.recorded->cause > Cause::kFeed) {
    outcome.cause = result.recorded->cause;  // No phone can tell these apart.
  }
  return result;
}

}  // namespace layercast::inline simulation
