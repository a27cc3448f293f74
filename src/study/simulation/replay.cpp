#include "study/simulation/replay.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/channel/channel.h"
#include "core/coding/encoder.h"
#include "core/scenario/source.h"
#include "results/outcomes/outcome_reader.h"

namespace layercast::inline simulation {
namespace {

void require_below(std::uint32_t number, std::uint32_t count, const char* noun) {
  if (number < count) return;
  throw BadInput(
      fmt::format("there is no {0} {1}: this run's {0}s are 0 to {2}", noun, number, count - 1));
}

Reception draw_losses(const Scenario& scenario, std::uint32_t phone, const Phones& phones,
                      Replay& replay) {
  const Channel channel(scenario.groups[scenario.group_of(phone)].loss, scenario.timing(),
                        placement(scenario.seed, phone));
  Reception reception;
  if (scenario.channel_restarts) {
    channel.draw(scenario.seed, phone, replay.plan.segment, reception);
  } else {
    CrowdChannel crowd(scenario);
    crowd.tune(replay.plan.segment, phones.slots_by_mode());
    crowd.draw(phone, reception);
  }
  replay.lost_slots = {};
  for (std::uint32_t slot = 0; slot < scenario.budget; ++slot) {
    if (!reception.hears(slot)) replay.lost_slots.add(Range::only(slot));
  }
  replay.mean_loss = channel.mean_loss();
  return reception;
}

PhoneAccount play(const Scenario& scenario, std::uint32_t phone, Replay& replay) {
  const Plan& plan = replay.plan;
  const std::vector<Bytes> layers = read_layers(scenario, plan.segment);
  if (contents_of(layers) != plan.contents) {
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
  return phones.explain(draw_losses(scenario, phone, phones, replay));
}

// A batch lists the slots that any of its phones went without. When they came just before the
// deadline, only its outcome tells whether one phone was in time to use them.
bool had_more_slots(Outcome recorded, Outcome replayed) {
  const bool radio_stopped_it = recorded.cause == Cause::kLoss || recorded.cause == Cause::kRank;
  return recorded.layer > replayed.layer || (radio_stopped_it && replayed.cause == Cause::kFeed);
}

}  // namespace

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
  Replay result{.plan = *plan,
                .recorded = outcomes.of_phone(phone),
                .missing_slots = outcomes.hosts[phone % outcomes.hosts.size()].missing_slots};
  result.account = play(scenario, phone, result);
  if (!result.recorded) return result;

  Outcome& outcome = result.account.outcome;
  if (had_more_slots(*result.recorded, outcome)) {
    std::swap(result.late_slots, result.missing_slots);
    result.account = play(scenario, phone, result);
  } else if (outcome.cause == Cause::kFeed && result.recorded->cause == Cause::kOffAir) {
    outcome.cause = Cause::kOffAir;  // No phone can tell the two apart.
  }
  return result;
}

}  // namespace layercast::inline simulation
