#include "core/planner/report/peaks.h"

#include <algorithm>
#include <cmath>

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

Peaks peaks_of(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  Peaks peaks{0, 0, {}, std::vector<Shedding>(scenario.groups.size())};
  if (const Policy& policy = planner.memory().policy(); policy.guard < 1 && !policy.terms.empty())
    peaks.guard = policy.each_segment ? std::ranges::max(policy.tables->allowed()) : policy.guard;
  for (Planner::Memory* memory : planner.memories()) {
    peaks.min_budget = larger_budget(peaks.min_budget, memory->decision().min_budget);
    peaks.peak_budget = larger_budget(peaks.peak_budget, memory->decision().peak_budget);
  }

  for (std::uint32_t segment = 0; const Split* split : planner.splits()) {
    const Decision& decision = planner.memory_for(segment).decision();
    const Tables& tables = *decision.policy.tables;
    const double most = std::max(tables.need(tables.strata().front().sizes), 1.0);
    const double scale = decision.peak_budget ? *decision.peak_budget / most : 1;
    peaks.needs.push_back(std::lround(scale * tables.need(layer_sizes(scenario, segment))));
    for (std::size_t group = 0; group < peaks.shed.size(); ++group) {
      std::vector<Range>& stretches = peaks.shed[group].stretches;
      if (split->sends(scenario.target_in_plan(scenario.groups[group]))) continue;
      if (stretches.empty() || stretches.back().end != segment)
        stretches.push_back({segment, segment});
      ++stretches.back().end;
    }
    ++segment;
  }
  return peaks;
}

std::optional<double> video_headroom(const Planner& planner) {
  constexpr int kHalvings = 6;
  const Scenario& scenario = planner.scenario();
  const Policy& policy = planner.memory().policy();
  if (policy.problem().promises().empty()) return std::nullopt;
  // The group that fell last is tried first.
  const Attendance attendance = attendance_in(scenario, scenario.planned_segments());
  std::vector<std::pair<Group, std::vector<SizeClass>>> groups;
  for (const Group& group : scenario.groups) {
    const auto met = policy.tables->strata_of(policy.problem().classes_met_by(attendance, group));
    for (const LossModel& loss : under_each_profile(group.loss))
      groups.emplace_back(group, met).first.loss = loss;
  }
  const auto keeps_promises = [&](double factor) {
    std::vector<SizeClass> grown(policy.strata().begin(), policy.strata().end());
    for (SizeClass& each : grown) {
      for (std::uint32_t& bytes : each.sizes)
        bytes = static_cast<std::uint32_t>(std::ceil(bytes * factor));
    }
    const PlannedRun run(policy, grown);
    const auto fallen = std::ranges::find_if(groups, [&](const auto& group) {
      return !reaches(scenario.promise, scenario, run, group.second, group.first);
    });
    if (fallen != groups.end()) std::iter_swap(groups.begin(), fallen);
    return fallen == groups.end();
  };
  // Steps from 1 keep to sizes whose odds are mostly in the tables already.
  return edge_near(1, 1 / kMostVideoHeadroom, kMostVideoHeadroom, kHalvings, keeps_promises);
}

}  // namespace layercast::inline planner
