#include "core/planner/search/risk_curve.h"

#include <algorithm>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {

RiskCurve RiskCurve::measure(const Scenario& scenario, const Group& group,
                             const GroupFailure& failure, double allowed) {
  constexpr std::size_t kMostPoints = 24;
  // The curve is steepest at first, so the steps begin short.
  constexpr double kFirstStep = 0.15;
  constexpr double kStepGrowth = 1.15;
  const double negligible = kAcceptedRisk / 100 / static_cast<double>(scenario.groups.size());
  const GroupFailure pattern =
      failure.worst > kLeastChance ? failure : GroupFailure{allowed, allowed};
  const double promised =
      scenario.protect == Protect::kGroup ? std::max(pattern.mean, kLeastChance) : pattern.worst;

  // A short trace leaves a risk that no plan can lower. Far below that, no bitrate is spent on it.
  constexpr double kShareOfUnseen = 0.25;
  const double unseen = failure.blocks_in_trace
                            ? risk_of_short_trace(scenario.promise, 0, *failure.blocks_in_trace)
                            : 0;
  const double discount = kRiskAimedAt / std::max(kShareOfUnseen * unseen, kRiskAimedAt);

  RiskCurve curve;
  double log_failure = portable_log(allowed);
  for (double step = kFirstStep; curve.log_risks.size() < kMostPoints; step *= kStepGrowth) {
    const double risk =
        discount * run_risk(scenario, group, pattern.scaled(portable_exp(log_failure) / promised));
    if (risk < negligible && curve.empty()) break;
    curve.log_failures.push_back(log_failure);
    curve.log_risks.push_back(portable_log(std::max(risk, kLeastChance)));
    if (risk < negligible) break;
    log_failure -= step;
  }
  return curve;
}

double RiskCurve::log_risk_at(double log_failure) const {
  std::size_t next = 1;
  while (next + 1 < log_failures.size() && log_failures[next] > log_failure) ++next;
  const double slope =
      (log_risks[next] - log_risks[next - 1]) / (log_failures[next] - log_failures[next - 1]);
  return log_risks[next] + slope * (log_failure - log_failures[next]);
}

}  // namespace layercast::inline planner
