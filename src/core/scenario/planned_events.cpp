#include "core/scenario/planned_events.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/scenario/event_channels.h"
#include "core/scenario/limits.h"
#include "core/scenario/source.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// For each group that any of them strikes.
std::vector<EventChannel> channels_under(const Scenario& scenario, const StruckSegments& struck) {
  std::vector<EventChannel> channels;
  for (std::size_t group = 0; group < scenario.groups.size(); ++group) {
    std::vector<std::size_t> events = struck.events;
    std::erase_if(events, [&](std::size_t event) {
      return std::ranges::count(scenario.events[event].groups, group) == 0;
    });
    if (!events.empty()) channels.push_back(channel_of(scenario, group, events));
  }
  return channels;
}

std::uint32_t segments_on_traces(const Scenario& scenario, std::size_t group) {
  RangeSet segments;
  for (const ChannelEvent& event : scenario.events) {
    const LossModel& loss = event.assumed ? *event.assumed : event.loss;
    if (event.planned && std::ranges::count(event.groups, group) > 0 &&
        std::holds_alternative<TraceReplay>(loss.process))
      segments.add(segments_during(scenario, event));
  }
  return segments.count();
}

}  // namespace

std::vector<std::uint32_t> StruckSegments::numbers() const {
  std::vector<std::uint32_t> all;
  for (const Range range : segments.ranges()) {
    for (std::uint32_t segment = range.begin; segment < range.end; ++segment)
      all.push_back(segment);
  }
  return all;
}

std::vector<StruckSegments> struck_by_planned_events(const Scenario& scenario) {
  std::vector<Range> touched;
  std::set<std::uint64_t> edges;
  for (const ChannelEvent& event : scenario.events) {
    touched.push_back(event.planned ? segments_during(scenario, event) : Range());
    edges.insert({touched.back().begin, touched.back().end});
  }
  std::vector<StruckSegments> all;
  for (std::uint64_t begin = 0; const std::uint64_t end : edges) {
    const Range stretch{std::exchange(begin, end), end};
    std::vector<std::size_t> events;
    for (std::size_t event = 0; event < touched.size(); ++event) {
      if (touched[event].begin <= stretch.begin && stretch.end <= touched[event].end)
        events.push_back(event);
    }
    if (stretch.empty() || events.empty()) continue;
    const auto known = std::ranges::find(all, events, &StruckSegments::events);
    (known != all.end() ? *known : all.emplace_back(StruckSegments{events})).segments.add(stretch);
  }
  return all;
}

std::optional<std::string> obstacle_to_planned_events(const Scenario& scenario) {
  if (scenario.shed_peaks) return "does not go with shed_peaks, which promises no single segment";
  if (scenario.video.capped) return "does not go with a capped video, whose cap is the whole run's";
  // No spread that the planner may choose brings more events together.
  Scenario widest = scenario;
  widest.spread_ms =
      scenario.spread_ms.value_or(longest_spread_ms(scenario.deadline_ms, scenario.segment_ms));
  const std::vector<StruckSegments> all = struck_by_planned_events(widest);
  if (all.size() > kMaxEventPlans) {
    return "the planned events, alone and together, need " + counted(all.size(), "plan") +
           ", and the limit is " + std::to_string(kMaxEventPlans);
  }
  for (const StruckSegments& struck : all) {
    for (const EventChannel& channel : channels_under(scenario, struck)) {
      if (channel.is_bound || scenario.groups[channel.group].target_layer == 0) continue;
      return "the planner cannot bound the losses of " +
             in_quotes(scenario.groups[channel.group].name) +
             " under the planned events. Beside one channel of any kind, it follows independent "
             "loss and two more kinds of fade with burst_ms";
    }
  }
  return std::nullopt;
}

Scenario under_events(const Scenario& scenario, const StruckSegments& struck) {
  Scenario during = scenario;
  for (const EventChannel& channel : channels_under(scenario, struck)) {
    during.groups[channel.group].loss = channel.loss;
    during.groups[channel.group].has_own_fades = !channel.has_shared_fades;
    during.groups[channel.group].event_trace_segments = segments_on_traces(scenario, channel.group);
  }
  if (scenario.assumption != Assumption::kNone) {
    Scenario assumed = as_assumed(scenario);
    assumed.events = scenario.events;
    for (ChannelEvent& event : assumed.events) event.loss = event.assumed.value_or(event.loss);
    for (const EventChannel& channel : channels_under(assumed, struck))
      during.groups[channel.group].assumed = channel.loss;
    if (scenario.assumption == Assumption::kIndependent) assume_independent(during);
  }
  during.events.clear();
  during.part = struck.segments;
  return during;
}

bool is_at_edge_of_part(const Scenario& during, std::uint32_t segment) {
  if (!during.part) return false;
  const std::uint64_t on_air = 1 + divide_up(during.spread_ms.value_or(0), during.segment_ms);
  return std::ranges::none_of(during.part->ranges(), [&](Range range) {
    return range.begin + on_air <= segment && segment + on_air < range.end;
  });
}

}  // namespace layercast::inline scenario
