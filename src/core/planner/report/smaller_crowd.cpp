#include "core/planner/report/smaller_crowd.h"

#include <algorithm>
#include <cmath>

#include "core/planner/probability/run_risk.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/load.h"

namespace layercast::inline planner {
namespace {

// So that a group's worst 1% is a phone.
constexpr double kFewestPhones = 100;
// Where a promise allows so many misses, independent ones are counted to a tenth, at 95%.
constexpr double kFewestAllowedMisses = 400;

double least_crowd(const Scenario& scenario) {
  const double allowed_each = (1 - scenario.promise) * scenario.segments;
  const double phones = std::max(kFewestPhones, kFewestAllowedMisses / allowed_each);
  double crowd = 0;
  for (const Group& group : scenario.groups) {
    crowd = std::max(crowd, phones * scenario.phones() / (group.phones * group.coverage));
  }
  return crowd;
}

// Up to one significant digit.
std::uint32_t round_up(double count) {
  return count <= 10 ? static_cast<std::uint32_t>(std::ceil(count)) : 10 * round_up(count / 10);
}

}  // namespace

std::optional<std::uint32_t> smaller_crowd(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  const double least = least_crowd(scenario);
  if (!scenario.events.empty() || least > scenario.phones() / 2.0) return std::nullopt;

  const auto& certified = planner.memory().search().certified;
  std::span<const Finding> findings;
  if (certified && scenario.assumption == Assumption::kNone) findings = certified->findings;
  const auto groups_with = [&](std::uint32_t phones) {
    Scenario scaled = scenario;
    scale_phones(scaled, phones);
    return predict(scaled, planner.memory().run(), findings).groups;
  };
  const auto is_alike = [](const GroupPrediction& one, const GroupPrediction& other) {
    return !other.trace_limits_risk && std::abs(one.risk - other.risk) < kAcceptedRisk;
  };
  const std::vector<GroupPrediction> whole = groups_with(scenario.phones());
  for (std::uint32_t crowd = round_up(least); crowd <= scenario.phones() / 2; crowd *= 10) {
    if (std::ranges::equal(whole, groups_with(crowd), is_alike)) return crowd;
  }
  return std::nullopt;
}

}  // namespace layercast::inline planner
