#include "web/report_advice.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <utility>

#include "core/planner/report/assessment.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/limits.h"
#include "core/scenario/source.h"
#include "results/export/json.h"
#include "web/event_channels.h"

namespace layercast::inline web {
namespace {

using Json = nlohmann::ordered_json;
using Channels = std::vector<EventChannel>;

// The factors on the smallest plan that are tried, and the risk that is small enough to stop at.
constexpr std::array kMoreSlots{1.0, 1.02, 1.05, 1.1, 1.25, 1.5, 2.0};
constexpr double kSmallRisk = 0.01;

struct Advice {
  Scenario scenario;
  // That the run breaks by bad luck all the same.
  double risk = 0;
  // As the settings give it, or as the planner then chooses it.
  std::uint32_t spread_ms = 0;
};

// With the true channels, and with the packets and the spread left to the planner.
Scenario unconstrained(Scenario scenario) {
  for (Group& group : scenario.groups) group.assumed.reset();
  scenario.assumption = Assumption::kNone;
  scenario.coding.packets.clear();
  scenario.spread_ms.reset();
  scenario.spread_edge = 0;
  return scenario;
}

// Fixed packets must carry each layer at its largest, and any cheaper code would be tuned to the
// channels without their events.
Scenario fit_for_fixed_packets(Scenario scenario) {
  LayerSizes largest(scenario.video.layers());
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    std::ranges::transform(largest, layer_sizes(scenario, segment), largest.begin(),
                           std::ranges::max);
  }
  scenario.video = {.sizes = {largest}};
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
      : free_(unconstrained(scenario)), channels_(event_channels(scenario)) {}

  std::optional<Advice> advise() {
    const std::optional<Scenario> smallest = smallest_plan();
    if (!smallest) return std::nullopt;
    std::optional<Advice> first_kept;
    for (const double factor : kMoreSlots) {
      std::optional<Advice> advice = planned(enlarged(*smallest, factor));
      if (advice && advice->risk <= kSmallRisk) return advice;
      if (!first_kept) first_kept = advice;
    }
    return first_kept;
  }

  // After advise(): the channels for which no budget is enough.
  const Channels& left_out() const { return left_out_; }

 private:
  std::optional<Scenario> smallest_plan() {
    const Scenario fixed = fit_for_fixed_packets(free_);
    while (!channels_.empty()) {
      const Channels planned = hardest(channels_);
      const Scenario all = with_channels(fixed, planned);
      const Planner planner(all);
      const Assessment assessment = assess(planner);
      if (assessment.min_budget) return with_plan_of(all, *assessment.min_budget, fixed);
      const auto added = std::span(all.groups).last(planned.size());
      const auto limiting = std::ranges::find(added, assessment.limiting_group, &Group::name);
      if (limiting == added.end()) return std::nullopt;
      leave_out(planned[limiting - added.begin()], fixed);
    }
    const std::optional<std::uint32_t> needed = min_budget(free_);
    if (!needed) return std::nullopt;
    Scenario scenario = free_;
    scenario.budget = std::max(scenario.budget, *needed);
    return scenario;
  }

  static Scenario with_plan_of(Scenario all, std::uint32_t needed, Scenario scenario) {
    scenario.budget = all.budget = std::max(all.budget, needed);
    const Planner planner(all);
    scenario.spread_ms = planner.scenario().spread_ms;
    scenario.coding.modes.clear();
    const Assessment assessment = assess(planner);
    for (const LayerAllocation& layer : assessment.limiting.allocation.layers) {
      scenario.coding.packets.push_back(layer.packets);
      if (!scenario.modes.empty()) scenario.coding.modes.push_back(layer.mode);
    }
    return scenario;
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
  std::optional<Advice> planned(const Scenario& scenario) const {
    if (scenario.budget > std::min<std::uint64_t>(kMaxBudget, kMaxAirBytes / scenario.packet_bytes))
      return std::nullopt;
    const Planner planner(scenario);
    const Assessment assessment = assess(planner);
    if (!assessment.feasible) return std::nullopt;
    Advice advice{scenario, assessment.risk, planner.scenario().spread().ms};
    if (channels_.empty()) return advice;

    const Channels channels = hardest(channels_);
    const Prediction prediction =
        predict(with_channels(planner.scenario(), channels), planner.memory().run());
    for (std::size_t index = 0; index < channels.size(); ++index) {
      const GroupPrediction& group = prediction.groups[scenario.groups.size() + index];
      if (group.worst_success < scenario.plan_for) return std::nullopt;
      if (channels[index].has_shared_fades) advice.risk = std::min(advice.risk + group.risk, 1.0);
    }
    return advice;
  }

  const Scenario free_;
  Channels channels_;
  Channels left_out_;
};

// As --set takes them. An empty value removes its key.
std::vector<std::string> settings_from(const Scenario& was, const Advice& advice) {
  const Scenario& advised = advice.scenario;
  std::vector<std::string> settings;
  const auto set = [&](const std::string& key, const Json& value) {
    settings.push_back(key + "=" + (value.is_null() ? "" : json_text(value)));
  };
  const Coding& coding = advised.coding;
  if (advised.budget != was.budget) set("budget", advised.budget);
  if (coding.packets != was.coding.packets) {
    set("coding.packets", coding.packets.empty() ? Json() : Json(coding.packets));
  }
  if (coding.scheme != was.coding.scheme) settings.emplace_back("coding.scheme=systematic");
  if (coding.modes != was.coding.modes) {
    Json names;
    for (const std::uint8_t mode : coding.modes) names.push_back(advised.modes[mode].name);
    set("coding.mode", names);
  }
  // A stored run does not say whether the user or the planner chose its spread.
  if (advised.spread_ms || advice.spread_ms != was.spread().ms) {
    set("spread_ms", or_null(advised.spread_ms));
  }
  return settings;
}

}  // namespace

Json advice_json(const Scenario& scenario) {
  Adviser adviser(scenario);
  const std::optional<Advice> advice = adviser.advise();
  Json json{{"budget", nullptr}, {"settings", Json::array()}, {"left_out", Json::array()}};
  if (advice) {
    json.update({{"budget", advice->scenario.budget},
                 {"settings", settings_from(scenario, *advice)},
                 {"through_events", !advice->scenario.coding.packets.empty()},
                 {"risk", advice->risk > kSmallRisk ? Json(advice->risk) : Json()}});
  }
  for (const EventChannel& channel : adviser.left_out()) {
    json["left_out"].push_back({{"group", channel.group}, {"events", channel.events}});
  }
  return json;
}

}  // namespace layercast::inline web
