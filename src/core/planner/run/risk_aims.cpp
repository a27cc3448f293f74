#include "core/planner/run/risk_aims.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/evaluation/group_failure.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/attempts.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/prices.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {
namespace {

// The pattern of the failures is known only from another plan, so the aim is a little lower.
constexpr double kRiskAimedAt = 0.6 * kAcceptedRisk;
constexpr int kHalvings = 12;

double promised_failure(const Scenario& scenario, const GroupFailure& failure) {
  return scenario.protect == Protect::kGroup ? failure.mean : failure.worst;
}

// For each group, in a typical segment.
std::vector<GroupFailure> failures_under(const Policy& policy) {
  const Scenario& scenario = policy.problem().scenario();
  const PlannedRun run(policy, policy.strata());
  const Timeline timeline = policy.timeline();
  const Precision precision = Precision::for_groups_of(scenario, 4);
  std::vector<GroupFailure> failures(scenario.groups.size());
  in_parallel(failures.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    const std::uint32_t target = group.target_layer;
    if (target == 0) return;
    const Broadcast broadcast =
        run.broadcast(run.typical(scenario.target_in_plan(group), 0.25), group.stream);
    const Reach mean = judged_reach(broadcast, group, precision);
    const Reach worst =
        reach_at(broadcast, {&group.loss, group.coverage}, target, precision.sampling);
    failures[index] = measure_group_failure(scenario, timeline, broadcast, group,
                                            1 - mean.chance.back(), 1 - worst.chance.back());
  });
  return failures;
}

// Each scaled so that the failure which its group is promised is 1.
std::vector<GroupFailure> patterns_of(const Scenario& scenario,
                                      std::vector<GroupFailure> failures) {
  for (GroupFailure& pattern : failures) {
    if (pattern.mean <= kLeastChance) pattern.mean = pattern.worst = 1;
    const double promised = promised_failure(scenario, pattern);
    pattern.mean /= promised;
    pattern.worst /= promised;
  }
  return failures;
}

// A short trace leaves a risk that no plan can lower. Far below that, no bitrate is spent on it.
double least_useful_risk(const Scenario& scenario, const GroupFailure& pattern) {
  constexpr double kShareOfUnseen = 0.25;
  const std::optional<double> blocks = pattern.blocks_in_trace;
  return blocks ? kShareOfUnseen * risk_of_short_trace(scenario.promise, 0, *blocks) : 0;
}

double failure_at_risk(const Scenario& scenario, std::size_t group, const GroupFailure& pattern,
                       double risk, double least, double most) {
  return largest_for_which(least, most, kHalvings, [&](double failure) {
    return run_risk(scenario, scenario.groups[group], pattern.scaled(failure)) <= risk;
  });
}

// The dearer a group's failures are, the more of the risk it bears, unless it has none to speak of.
std::vector<double> shares_of_risk(const Policy& policy, std::span<const GroupFailure> patterns) {
  const Scenario& scenario = policy.problem().scenario();
  const double least = 0.05 / static_cast<double>(patterns.size());
  std::vector<double> shares(patterns.size(), least);
  for (std::size_t binding = 0; binding < policy.terms.size(); ++binding) {
    const std::size_t group = policy.tables->promise(binding).group;
    const Terms& terms = policy.terms[binding];
    if (run_risk(scenario, scenario.groups[group], patterns[group].scaled(terms.aim)) >
        least * kRiskAimedAt)
      shares[group] += terms.price * terms.aim;
  }
  const double all = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= all;
  return shares;
}

// The promises that must bind too, for the groups that do not steer to leave no more than `risk`.
// The riskiest come first and may help the others, so the binding ones at most double.
std::vector<std::uint32_t> promises_at_risk(const Policy& policy,
                                            std::span<const GroupFailure> failures, double risk) {
  const Scenario& scenario = policy.problem().scenario();
  const std::span<const Promise> promises = policy.problem().promises();
  std::map<std::size_t, std::pair<double, std::uint32_t>> lossiest;
  for (std::uint32_t index = 0; index < promises.size(); ++index) {
    auto& known = lossiest[promises[index].group];
    known = std::max(known, {promises[index].mean_loss(), index});
  }
  for (const std::uint32_t binding : policy.tables->binding_promises())
    lossiest.erase(promises[binding].group);
  std::vector<std::pair<double, std::uint32_t>> ranked;
  double left = 0;
  for (const auto& [group, promise] : lossiest) {
    const double its = run_risk(scenario, scenario.groups[group], failures[group]);
    if (its <= least_useful_risk(scenario, failures[group])) continue;
    ranked.emplace_back(its, promise.second);
    left += its;
  }
  std::ranges::sort(ranked, std::greater());
  std::vector<std::uint32_t> more;
  for (const auto& [its, promise] : ranked) {
    if (left <= risk || more.size() >= policy.terms.size()) break;
    more.push_back(promise);
    left -= its;
  }
  return more;
}

}  // namespace

std::vector<double> allowed_by_risk(const Policy& policy) {
  const Scenario& scenario = policy.problem().scenario();
  std::vector<double> allowed = policy.tables->allowed();
  const std::vector<GroupFailure> patterns = patterns_of(scenario, failures_under(policy));
  const double risk = kRiskAimedAt / static_cast<double>(std::ranges::count_if(
                                         scenario.groups, &Group::target_layer));
  for (std::size_t group = 0; group < allowed.size(); ++group) {
    if (scenario.groups[group].target_layer == 0) continue;
    allowed[group] = failure_at_risk(scenario, group, patterns[group], risk, allowed[group],
                                     1 - scenario.promise);
  }
  return allowed;
}

RiskAims::RiskAims(Policy policy, const Policy& smallest)
    : start_(std::move(policy)),
      aiming_(start_),
      patterns_{patterns_of(start_.problem().scenario(), failures_under(smallest))},
      shares_(shares_of_risk(start_, patterns_.front())) {
  aim();
}

bool RiskAims::learn_from(Policy chosen) {
  constexpr std::size_t kMostPatterns = 3;
  if (risk_ >= 1 || patterns_.size() >= kMostPatterns) return false;
  const Scenario& scenario = start_.problem().scenario();
  settle_prices(chosen);
  const std::vector<GroupFailure> failures = failures_under(chosen);
  std::vector<GroupFailure> patterns = patterns_of(scenario, failures);
  // Only the groups that steer can be helped.
  if (const auto more =
          promises_at_risk(chosen, failures, risk_ * (kAcceptedRisk / kRiskAimedAt - 1));
      !more.empty()) {
    std::vector<std::uint32_t> binding = start_.tables->binding_promises();
    binding.insert(binding.end(), more.begin(), more.end());
    start_ = calibrated(start_.with_tables(start_.tables->order(), std::move(binding)));
    shares_ = shares_of_risk(start_, patterns_.front());
    aim();
    return true;
  }
  std::vector<double> risks(failures.size());
  for (std::size_t binding = 0; binding < chosen.terms.size(); ++binding) {
    const std::size_t group = chosen.tables->promise(binding).group;
    const double failure =
        std::min(promised_failure(scenario, failures[group]), chosen.terms[binding].aim);
    risks[group] = run_risk(scenario, scenario.groups[group], patterns[group].scaled(failure));
    if (risks[group] <= least_useful_risk(scenario, patterns[group])) risks[group] = 0;
  }
  if (std::accumulate(risks.begin(), risks.end(), 0.0) <= risk_ * kAcceptedRisk / kRiskAimedAt)
    return false;
  patterns_.push_back(std::move(patterns));
  aim();
  return true;
}

void RiskAims::aim() {
  constexpr double kLeastAim = 1e-9;
  const Scenario& scenario = start_.problem().scenario();
  const Tables& tables = *start_.tables;
  const auto aiming_at = [&](double risk) {
    std::vector<double> aims = tables.allowed();
    for (std::size_t group = 0; group < aims.size(); ++group) {
      const bool is_low_already = aims[group] > 1 - scenario.plan_for;
      if (scenario.groups[group].target_layer == 0 || is_low_already) continue;
      for (const std::vector<GroupFailure>& patterns : patterns_) {
        const GroupFailure& pattern = patterns[group];
        aims[group] =
            failure_at_risk(scenario, group, pattern,
                            std::max(risk * shares_[group], least_useful_risk(scenario, pattern)),
                            std::min(kLeastAim, aims[group]), aims[group]);
      }
    }
    Policy aiming = start_;
    for (std::size_t binding = 0; binding < aiming.terms.size(); ++binding) {
      Terms& terms = aiming.terms[binding];
      const double aim = aims[tables.promise(binding).group];
      terms.price *= std::exchange(terms.aim, aim) / aim;
    }
    return aiming;
  };
  risk_ = kRiskAimedAt;
  aiming_ = start_;
  if (std::ranges::equal(aiming_at(risk_).terms, start_.terms, {}, &Terms::aim, &Terms::aim))
    return;
  // The inverse of the risk. At its least, no aim is lowered.
  const double least = 1e-4;
  const double safety =
      largest_for_which(least, 1 / kRiskAimedAt, kHalvings - 3,
                        [&](double tried) { return seems_enough(aiming_at(1 / tried)); });
  risk_ = 1 / safety;
  if (safety > least) aiming_ = aiming_at(risk_);
}

}  // namespace layercast::inline planner
