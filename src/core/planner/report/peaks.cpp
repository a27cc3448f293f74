#include "core/planner/report/peaks.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "core/planner/evaluation/run_share.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {

std::uint64_t Shedding::segments() const {
  std::uint64_t sum = 0;
  for (const Range& stretch : stretches) sum += stretch.size();
  return sum;
}

std::uint64_t Shedding::longest() const {
  return stretches.empty() ? 0 : std::ranges::max(stretches, {}, &Range::size).size();
}

static Peaks peaks_without_events(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  const Decision& decision = planner.memory().decision();
  const PlannedRun& run = planner.memory().run();
  const Tables& tables = *decision.policy.tables;
  Peaks peaks{
      decision.min_budget, decision.peak_budget, {}, std::vector<Shedding>(scenario.groups.size())};
  if (decision.policy.guard < 1 && !decision.policy.terms.empty())
    peaks.guard =
        decision.policy.each_segment ? std::ranges::max(tables.allowed()) : decision.policy.guard;

  std::map<LayerSizes, const Split*> splits;
  for (std::size_t index = 0; index < run.classes().size(); ++index)
    splits[run.classes()[index].sizes] = &run.split(index);
  const double most = std::max(tables.need(tables.strata().front().sizes), 1.0);
  const double scale = decision.peak_budget ? *decision.peak_budget / most : 1;
  peaks.needs.resize(scenario.segments);
  const RangeSet planned = scenario.planned_segments();
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    if (!planned.contains(segment)) continue;
    const LayerSizes sizes = layer_sizes(scenario, segment);
    peaks.needs[segment] = std::lround(scale * tables.need(sizes));
    const Split& split = *splits.at(sizes);
    for (std::size_t group = 0; group < peaks.shed.size(); ++group) {
      std::vector<Range>& stretches = peaks.shed[group].stretches;
      if (split.sends(scenario.target_in_plan(scenario.groups[group]))) continue;
      if (stretches.empty() || stretches.back().end != segment)
        stretches.push_back({segment, segment});
      ++stretches.back().end;
    }
  }
  return peaks;
}

Peaks peaks_of(const Planner& planner) {
  const auto segments_of = [](const Shedding& shed) {
    RangeSet segments;
    for (const Range stretch : shed.stretches) segments.add(stretch);
    return segments;
  };
  Peaks peaks = peaks_without_events(planner);
  for (const EventPlan& plan : planner.event_plans()) {
    const Peaks its = peaks_without_events(*plan.planner);
    peaks.min_budget = larger_budget(peaks.min_budget, its.min_budget);
    peaks.peak_budget = larger_budget(peaks.peak_budget, its.peak_budget);
    for (const std::uint32_t segment : plan.numbers()) peaks.needs[segment] = its.needs[segment];
    for (std::size_t group = 0; group < peaks.shed.size(); ++group) {
      RangeSet shed = segments_of(peaks.shed[group]).without(plan.segments);
      shed.add(segments_of(its.shed[group]));
      peaks.shed[group].stretches.assign(shed.ranges().begin(), shed.ranges().end());
    }
  }
  return peaks;
}

std::optional<double> video_headroom(const Planner& planner) {
  constexpr int kHalvings = 6;
  const Scenario& scenario = planner.scenario();
  const Policy& policy = planner.memory().policy();
  if (policy.problem().promises().empty()) return std::nullopt;
  // The group that fell last is tried first.
  std::vector<Group> groups;
  for (const Group& group : scenario.groups) {
    for (const LossModel& loss : under_each_profile(group.loss))
      groups.emplace_back(group).loss = loss;
  }
  const Attendance attendance = attendance_in(scenario, scenario.planned_segments());
  const auto keeps_promises = [&](double factor) {
    std::vector<SizeClass> grown(policy.classes().begin(), policy.classes().end());
    for (SizeClass& each : grown) {
      for (std::uint32_t& bytes : each.sizes)
        bytes = static_cast<std::uint32_t>(std::ceil(bytes * factor));
    }
    const PlannedRun run(policy, grown);
    const auto fallen = std::ranges::find_if(groups, [&](const Group& group) {
      return !reaches_promise(scenario, run, policy.problem().classes_met_by(attendance, group),
                              group);
    });
    if (fallen != groups.end()) std::iter_swap(groups.begin(), fallen);
    return fallen == groups.end();
  };
  // Steps from 1 keep to sizes whose odds are mostly in the tables already.
  return edge_near(1, 1 / kMostVideoHeadroom, kMostVideoHeadroom, kHalvings, keeps_promises);
}

}  // namespace layercast::inline planner
