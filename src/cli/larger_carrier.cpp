#include "cli/larger_carrier.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/run/bisection.h"
#include "core/scenario/lte_broadcast.h"

namespace layercast::inline cli {

LargerCarrier larger_carrier(const Scenario& scenario, const Assessment& assessment,
                             const ScenarioRequest& request) {
  const double share = scenario.carrier_share(assessment.min_budget).value_or(0);
  if (!scenario.carrier || !scenario.carrier->is_standard || share <= 1 ||
      !scenario.coding.packets.empty())
    return {};
  LargerCarrier found;
  const auto fits_with = [&](std::string_view key, std::int64_t value) {
    ScenarioRequest changed = request;
    changed.phones = scenario.phones();
    changed.settings.push_back(fmt::format("carrier.{}={}", key, value));
    try {
      Scenario larger = load_scenario(changed).scenario;
      found.has_budget |= larger.budget < larger.most_slots();
      larger.budget = larger.most_slots();
      return fits(larger);
    } catch (const BadInput&) {
      return false;  // It is beyond the limits.
    }
  };
  const double air_share = scenario.carrier->slots_per_s / 1000;
  const std::int64_t subframes = std::lround(air_share * kLteFrameMs);
  found.subframes =
      first_enough(std::lround(std::ceil(share * subframes)), subframes + 1, kLteFrameMs,
                   [&](std::int64_t more) { return fits_with("subframes", more); });
  const std::int64_t mhz = std::lround(scenario.carrier->mhz.value_or(0) / air_share);
  for (const std::uint32_t wider : kLteMhz) {
    if (!found.mhz && wider > mhz && fits_with("mhz", wider)) found.mhz = wider;
  }
  return found;
}

}  // namespace layercast::inline cli
