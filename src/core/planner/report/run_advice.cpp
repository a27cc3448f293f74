#include "core/planner/report/run_advice.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "core/planner/channels/trace/stacked_traces.h"
#include "core/planner/report/assessment.h"
#include "core/planner/report/event_risk.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/limits.h"
#include "core/scenario/planned_events.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

using Channels = std::vector<EventChannel>;

std::uint32_t most_layers_sent(const PlannedRun& run) {
  std::uint32_t most = 0;
  for (const Ladder& ladder : run.policy().problem().ladders()) {
    std::uint32_t layers = ladder.layers();
    while (layers > most && run.shed_share(ladder.in_plan(layers)) > 1 - 1e-9) --layers;
    most = std::max(most, layers);
  }
  return most;
}

// With their mode, for a layer of so many bytes. Of the segments that send the layer, the one with
// the median of packets for its bytes is scaled to that. None if no segment sends it.
std::pair<std::uint32_t, std::uint8_t> usual_packets(const PlannedRun& run, std::size_t layer,
                                                     double bytes) {
  std::vector<std::pair<std::uint32_t, std::uint8_t>> scaled;
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const Split& split = run.split(index);
    const double its_bytes = run.classes()[index].sizes[layer];
    if (!split.sent[layer] || its_bytes == 0) continue;
    scaled.emplace_back(
        std::min<double>(std::ceil(split.packets[layer] * bytes / its_bytes), kMaxBudget),
        split.modes[layer]);
  }
  if (scaled.empty()) return {};
  std::ranges::sort(scaled);
  return scaled[scaled.size() / 2];
}

Scenario with_true_channels(Scenario scenario) {
  for (Group& group : scenario.groups) group.assumed.reset();
  for (ChannelEvent& event : scenario.events) event.assumed.reset();
  scenario.assumption = Assumption::kNone;
  return scenario;
}

// With the packets, the spread, the cap and the modes of fixed bearers left to the planner.
Scenario unconstrained(Scenario scenario) {
  scenario.coding.packets.clear();
  if (scenario.coding.bearers == Bearers::kFixed) scenario.coding.modes.clear();
  scenario.video.cap.reset();
  scenario.spread_ms.reset();
  scenario.spread_edge = 0;
  return scenario;
}

// Fixed packets must carry each layer at its largest, and any cheaper code would be tuned to the
// channels without their events.
Scenario fit_for_fixed_packets(Scenario scenario) {
  LayerSizes largest(scenario.video.layers());
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    std::ranges::transform(largest, uncut_sizes(scenario, segment), largest.begin(),
                           std::ranges::max);
  }
  scenario.video = {.sizes = {largest}, .streams = scenario.video.streams};
  for (VideoStream& stream : scenario.video.streams)
    stream = {stream.name, stream.first, stream.renditions};
  if (scenario.coding.scheme == Scheme::kAuto) scenario.coding.scheme = Scheme::kSystematic;
  return scenario;
}

// The channels become groups after the scenario's own, and all are named by their numbers.
Scenario with_channels(Scenario scenario, const Channels& channels) {
  for (const EventChannel& channel : channels) {
    scenario.groups.push_back(scenario.groups[channel.group]);
    scenario.groups.back().loss = channel.loss;
  }
  const auto most_phones = static_cast<std::uint32_t>(kMaxPhones / scenario.groups.size());
  for (std::uint32_t index = 0, first = 0; index < scenario.groups.size(); ++index) {
    Group& group = scenario.groups[index];
    group.name = std::to_string(index);
    group.phones = std::min(group.phones, most_phones);
    group.first_phone = std::exchange(first, first + group.phones);
  }
  scenario.protect = Protect::kWorstPhone;  // A group's share would rest on the overstated risk.
  scenario.events.clear();
  return scenario;
}

class Adviser {
 public:
  explicit Adviser(const Scenario& scenario)
      : was_(with_true_channels(scenario)),
        free_(unconstrained(was_)),
        channels_(with_traces_stacked(scenario, event_channels(scenario))),
        brief_(with_traces_stacked(scenario, brief_event_channels(scenario))) {}

  std::optional<AdvisedRun> advise() {
    const std::optional<Scenario> smallest = smallest_plan();
    if (!smallest) return std::nullopt;
    // The run may have followed an earlier advice, and then needs no other.
    std::vector<Scenario> candidates;
    if (!was_.coding.packets.empty()) candidates.push_back(was_);
    for (const double factor :
         {1.0, 1.02, 1.05, 1.1, 1.17, 1.25, 1.33, 1.41, 1.5, 1.6, 1.7, 1.8, 1.9, 2.0})
      candidates.push_back(enlarged(*smallest, factor));
    std::map<std::size_t, std::optional<AdvisedRun>> tried;
    for (const double risk : {kAdvisedRisk, 1.0}) {
      const auto first = first_enough(0, 0, std::ssize(candidates) - 1, [&](std::size_t index) {
        if (!tried.contains(index)) tried[index] = planned(candidates[index]);
        return tried[index] && tried[index]->risk <= risk;
      });
      if (first) return on_own_sizes(tried[*first]);
    }
    return std::nullopt;
  }

  // The margin of `plan_for` may be spent already. Returns whether any were left to it.
  bool plan_for_brief_events() {
    channels_.insert(channels_.end(), brief_.begin(), brief_.end());
    return !std::exchange(brief_, {}).empty();
  }

  std::optional<AdvisedRun> advise_planned_events() const {
    Scenario scenario = free_;
    for (ChannelEvent& event : scenario.events)
      event.planned |= !segments_during(was_, event).empty();
    if (scenario.unplanned_events() == was_.unplanned_events() ||
        obstacle_to_planned_events(scenario))
      return std::nullopt;
    const std::optional<std::uint32_t> needed = min_budget(scenario);
    if (!needed) return std::nullopt;
    std::optional<AdvisedRun> first;
    for (const double factor : {1.0, 1.05, 1.17, 1.4, 2.0}) {
      scenario.budget = std::ceil(factor * std::max(was_.budget, *needed));
      if (scenario.budget > scenario.most_slots()) break;
      const Planner planner(scenario);
      const Assessment found = assess(planner);
      if (!found.feasible) continue;
      AdvisedRun advice{scenario,
                        found.risk,
                        planner.scenario().spread().ms,
                        planner.scenario().coding.modes,
                        found.mean_kbps,
                        most_layers_sent(planner.memory().run())};
      if (found.risk <= kAdvisedRisk) return advice;
      if (!first) first = std::move(advice);
    }
    return first;
  }

  // After advise(): the channels for which no budget is enough.
  const Channels& left_out() const { return left_out_; }

 private:
  // Fixed packets were planned for the largest sizes, which have the highest bitrate too.
  std::optional<AdvisedRun> on_own_sizes(std::optional<AdvisedRun> advice) const {
    if (!advice || advice->scenario.coding.packets.empty() || size_classes(free_).size() == 1)
      return advice;
    Scenario scenario = advice->scenario;
    scenario.video = free_.video;
    scenario.video.capped = false;
    advice->mean_kbps = assess(Planner(scenario)).mean_kbps;
    return advice;
  }

  std::optional<Scenario> smallest_plan() {
    const Scenario fixed = fit_for_fixed_packets(free_);
    while (!channels_.empty()) {
      const Channels planned = hardest(channels_);
      const Scenario all = with_channels(fixed, planned);
      const Planner planner(all);
      const SmallestBudget smallest = planner.memory().on_leanest_bearers().budgets().least();
      if (smallest.slots()) return with_upper_layers(with_plan_of(planner, smallest, fixed));
      const std::optional<std::size_t> limiting = smallest.limiting_group();
      if (!limiting || *limiting < fixed.groups.size()) return std::nullopt;
      leave_out(planned[*limiting - fixed.groups.size()], fixed);
    }
    const std::optional<std::uint32_t> needed = min_budget(free_);
    if (!needed) return std::nullopt;
    Scenario scenario = free_;
    scenario.budget = std::max(scenario.budget, *needed);
    return scenario;
  }

  // The plan at the planner's budget, or at the smallest if that is too small.
  static Scenario with_plan_of(const Planner& planner, const SmallestBudget& smallest,
                               Scenario scenario) {
    const bool is_enough = scenario.budget >= *smallest.slots();
    const PlannedRun& run = is_enough ? planner.memory().run() : *smallest.certified->run;
    scenario.budget = run.policy().budget;
    scenario.spread_ms = run.policy().tables->order().spread.ms;
    scenario.coding.modes.clear();
    const Allocation allocation = run.allocation(0);
    for (const LayerAllocation& layer : allocation.layers) {
      scenario.coding.packets.push_back(layer.packets);
      if (!scenario.modes.empty()) scenario.coding.modes.push_back(layer.mode);
    }
    return scenario;
  }

  // The events' plan gives the layers above every target only what is left over. They get back
  // what the run's budget has for them without events, in further slots.
  Scenario with_upper_layers(Scenario scenario) const {
    LayerSet is_upper = (1U << scenario.video.layers()) - 1;
    for (const Group& group : scenario.groups) {
      for (std::size_t layer = scenario.ladder_of(group).first;
           layer < scenario.target_in_plan(group); ++layer)
        is_upper.reset(layer);
    }
    if (is_upper.none()) return scenario;
    const Planner planner(was_.coding.packets.empty() ? free_ : was_);
    Scenario fuller = scenario;
    Coding& coding = fuller.coding;
    for (std::size_t layer = 0; layer < scenario.video.layers(); ++layer) {
      if (!is_upper[layer]) continue;
      const auto [packets, mode] =
          usual_packets(planner.memory().run(), layer, scenario.video.sizes.front()[layer]);
      if (packets <= coding.packets[layer]) continue;
      coding.packets[layer] = packets;
      if (!coding.modes.empty()) coding.modes[layer] = mode;
    }
    fuller.budget =
        std::max(fuller.budget, std::reduce(coding.packets.begin(), coding.packets.end()));
    return fuller.budget <= fuller.most_slots() ? fuller : scenario;
  }

  // Finds the mildest channel of the same events that is beyond any budget by itself, or else takes
  // the limiting one, and leaves out all that are as hard.
  void leave_out(const EventChannel& limiting, const Scenario& scenario) {
    Channels alike = channels_;
    std::erase_if(alike, [&](const EventChannel& one) {
      return !limiting.covers(one) || one.events != limiting.events;
    });
    std::ranges::sort(alike, {}, &EventChannel::demands);
    const EventChannel mildest =
        *std::partition_point(alike.begin(), alike.end() - 1, [&](const EventChannel& one) {
          Scenario alone = with_channels(scenario, {one});
          for (std::size_t group = 0; group < scenario.groups.size(); ++group)
            alone.groups[group].target_layer = 0;
          return min_budget(alone).has_value();
        });
    const auto rest =
        std::stable_partition(channels_.begin(), channels_.end(),
                              [&](const EventChannel& one) { return !one.covers(mildest); });
    left_out_.insert(left_out_.end(), rest, channels_.end());
    channels_.erase(rest, channels_.end());
  }

  static Scenario enlarged(Scenario scenario, double factor) {
    for (std::uint32_t& packets : scenario.coding.packets) packets = packets * factor;
    scenario.budget = std::ceil(scenario.budget * factor);
    return scenario;
  }

  // Nothing unless the settings are within the limits, and keep every promise on every channel.
  std::optional<AdvisedRun> planned(const Scenario& scenario) const {
    if (scenario.budget > scenario.most_slots()) return std::nullopt;
    const Planner planner(scenario);
    if (!planner.memory().keeps_promises()) return std::nullopt;
    const PlannedRun& run = planner.memory().run();
    const Prediction& calm = planner.memory().prediction();
    AdvisedRun advice{scenario,
                      calm.risk,
                      planner.scenario().spread().ms,
                      planner.scenario().coding.modes,
                      calm.mean_kbps,
                      most_layers_sent(run)};
    Channels all = channels_;
    all.insert(all.end(), brief_.begin(), brief_.end());
    if (all.empty()) return advice;

    Channels predicted = hardest(channels_);
    const std::size_t promised = predicted.size();
    std::ranges::copy(hardest(brief_), std::back_inserter(predicted));
    const Prediction prediction = predict(with_channels(planner.scenario(), predicted), run);
    for (std::size_t index = 0; index < promised; ++index) {
      const GroupPrediction& group = prediction.groups[scenario.groups.size() + index];
      if (group.worst_success < scenario.plan_for) return std::nullopt;
    }
    advice.risk = std::min(advice.risk + risk_of_events(planner, all, predicted, prediction), 1.0);
    return advice;
  }

  const Scenario was_;
  const Scenario free_;
  Channels channels_;
  Channels brief_;
  Channels left_out_;
};

}  // namespace

RunAdvice advise(const Scenario& scenario) {
  Adviser adviser(scenario);
  RunAdvice advice{adviser.advise(), adviser.left_out()};
  const auto risk_of = [](const std::optional<AdvisedRun>& run) { return run ? run->risk : 2; };
  if (advice.advised && advice.advised->risk > kAdvisedRisk && adviser.plan_for_brief_events()) {
    RunAdvice wider{adviser.advise(), adviser.left_out()};
    if (risk_of(wider.advised) < risk_of(advice.advised)) advice = std::move(wider);
  }
  const bool mends = risk_of(advice.advised) <= kAdvisedRisk;
  const bool fixes_packets = advice.advised && !advice.advised->scenario.coding.packets.empty();
  if (mends && !fixes_packets && advice.left_out.empty()) return advice;
  std::optional<AdvisedRun> planned = adviser.advise_planned_events();
  if (planned && (!advice.advised || !advice.left_out.empty())) return {std::move(planned)};
  advice.with_planned_events = std::move(planned);
  return advice;
}

}  // namespace layercast::inline planner
