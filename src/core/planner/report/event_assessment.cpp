#include "core/planner/report/event_assessment.h"

#include <algorithm>

#include "core/planner/run/planner_memory.h"
#include "core/scenario/moves.h"

namespace layercast::inline planner {
namespace {

// In the order of the parts: of the run's segments, or of all that a group's phones and visitors
// spend there.
std::vector<double> shares_of(const Planner& planner, const Group* group = nullptr) {
  std::vector<double> shares{1};
  for (const EventPlan& plan : planner.event_plans()) {
    shares.push_back(group != nullptr
                         ? share_of_outcomes(planner.given(), *group, plan.segments)
                         : static_cast<double>(plan.segments.count()) / planner.given().segments);
    shares.front() = std::max(shares.front() - shares.back(), 0.0);
  }
  return shares;
}

// The first part's bound is a mean over all segments, whose failures may lie in those that no event
// touches. So it counts in full, but for what is known of each segment.
double failure_outside_events(const Planner& planner, double bound, double share,
                              bool is_planned_for) {
  Planner::Memory& memory = planner.memory();
  if (memory.run().is_steady()) return share * bound;
  const bool each_keeps =
      is_planned_for && memory.keeps_promises() && memory.given().protect == Protect::kWorstPhone;
  return std::min(bound, share * (each_keeps ? 1 - memory.given().plan_for : 1));
}

// Of a group on a trace, in just the segments of an event plan.
double failure_from_worst_start(const Scenario& scenario, const PlannedRun& run,
                                std::size_t group) {
  const std::vector<Promise> promises = promises_of(scenario, Protect::kWorstPhone);
  std::vector<Claim> claims;
  for (const Promise& promise : promises) {
    if (promise.group != group) continue;
    claims.push_back({.promise = &promise,
                      .allowed = 1 - scenario.plan_for,
                      .tight = true,
                      .is_within_part = true});
  }
  return std::ranges::max(certify(run, claims, Effort::kUsual), {}, &Finding::bound).bound;
}

// The share of the run that the worst phone may lose in one part. `bound` is for a whole run like
// that part. On a trace, all of that run's failures may lie within the part.
double failure_in_part(const Planner& planner, std::size_t part, std::size_t group, double bound,
                       double share, bool is_planned_for) {
  Planner::Memory& memory = *planner.memories()[part];
  const Scenario& scenario = is_planned_for ? memory.assumed() : memory.settled();
  const Group& its = scenario.groups[group];
  if (its.target_layer == 0 || !has_trace({&its.loss}))
    return part == 0 ? failure_outside_events(planner, bound, share, is_planned_for)
                     : share * bound;
  if (part == 0) return std::min(bound, share);
  const double walked = share * failure_from_worst_start(scenario, memory.run(), group);
  return has_trace({&planner.given().groups[group].loss}) ? std::min(bound, walked) : walked;
}

// A phone has only one start in its group's own trace, which is seldom the worst in every part.
double failure_on_own_trace(const Planner& planner, std::size_t group,
                            std::span<const double> shares, bool is_planned_for) {
  const Group& its = planner.given().groups[group];
  if (its.target_layer == 0 || !has_trace({&its.loss})) return 1;
  const std::vector<Planner::Memory*> memories = planner.memories();
  std::vector<std::vector<Promise>> spots;
  for (Planner::Memory* memory : memories) {
    spots.push_back(
        promises_of(is_planned_for ? memory->assumed() : memory->settled(), Protect::kWorstPhone));
    std::erase_if(spots.back(), [&](const Promise& promise) { return promise.group != group; });
    if (spots.back().size() != spots.front().size()) return 1;
  }
  double worst = 0;
  for (std::size_t spot = 0; spot < spots.front().size(); ++spot) {
    std::vector<MetPart> parts(memories.size());
    for (std::size_t part = 0; part < parts.size(); ++part) {
      parts[part] = {&memories[part]->run(), &spots[part][spot], memories[part]->served_segments(),
                     shares[part]};
    }
    worst = std::max(worst, failure_from_one_start(parts, 1 - planner.given().plan_for));
  }
  return worst;
}

Prediction mixed(const Planner& planner, std::span<const Prediction> parts, bool is_planned_for) {
  const Scenario& scenario = planner.given();
  Prediction whole{std::vector<GroupPrediction>(parts.front().groups.size())};
  for (const Prediction& part : parts) whole.risk = std::max(whole.risk, part.risk);
  for (std::size_t index = 0; index < whole.groups.size(); ++index) {
    GroupPrediction& group = whole.groups[index];
    const std::vector<double> shares = shares_of(planner, &scenario.groups[index]);
    const auto worst_by = [&](const std::vector<double>& weights) {
      double success = 1;
      for (std::size_t part = 0; part < parts.size(); ++part) {
        const double bound = 1 - parts[part].groups[index].worst_success;
        success -= failure_in_part(planner, part, index, bound, weights[part], is_planned_for);
      }
      if (success >= scenario.plan_for) return success;
      return std::max(success, 1 - failure_on_own_trace(planner, index, weights, is_planned_for));
    };
    // A phone that stays at home meets the parts by their lengths, whoever visits.
    group.worst_success = worst_by(shares_of(planner));
    if (!scenario.moves.empty())
      group.worst_success = std::min(group.worst_success, worst_by(shares));
    for (std::size_t part = 0; part < parts.size(); ++part) {
      const double share = shares[part];
      const GroupPrediction& its = parts[part].groups[index];
      group.mean_success = std::max(group.mean_success - share * (1 - its.mean_success), 0.0);
      group.judged_kbps += share * its.judged_kbps;
      group.mean_kbps += share * its.mean_kbps;
      // A segment at an event's edge is taken to lie wholly within it.
      for (const auto mark : {&GroupPrediction::worst_certainty, &GroupPrediction::mean_certainty,
                              &GroupPrediction::kbps_certainty})
        group.*mark = std::max({group.*mark, its.*mark, Certainty::kBound});
      group.risk = std::max(group.risk, its.risk);
      group.trace_limits_risk |= its.trace_limits_risk;
    }
    group.mean_success = std::max(group.mean_success, group.worst_success);
    whole.mean_kbps +=
        group.mean_kbps * mean_phones(scenario, scenario.groups[index]) / scenario.phones();
  }
  return whole;
}

}  // namespace

Assessment over_all_parts(const Planner& planner, std::span<const Assessment> parts) {
  const auto neediest = std::ranges::max_element(
      parts, {}, [](const Assessment& part) { return part.min_budget.value_or(~0U); });
  Assessment whole = *neediest;
  const std::vector<double> shares = shares_of(planner);
  std::vector<Prediction> planned_for;
  std::vector<Prediction> with_bursts;
  whole.air_kbps = 0;
  for (const Assessment& part : parts) {
    whole.feasible &= part.feasible;
    whole.used_slots = std::max(whole.used_slots, part.used_slots);
    whole.air_kbps += shares[whole.parts.size()] * part.air_kbps;
    whole.parts.push_back({part.min_budget, part.mean_kbps});
    planned_for.push_back({part.groups, part.mean_kbps, part.risk});
    if (part.with_bursts) with_bursts.push_back(*part.with_bursts);
  }
  Prediction prediction = mixed(planner, planned_for, true);
  whole.groups = std::move(prediction.groups);
  whole.mean_kbps = prediction.mean_kbps;
  whole.risk = prediction.risk;
  if (whole.with_bursts) whole.with_bursts = mixed(planner, with_bursts, false);
  return whole;
}

}  // namespace layercast::inline planner
