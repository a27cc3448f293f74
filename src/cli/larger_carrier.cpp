#include "cli/larger_carrier.h"

#include <fmt/core.h>

#include <cmath>

#include "core/base/error.h"
#include "core/planner/report/alternatives.h"
#include "core/planner/run/bisection.h"
#include "core/scenario/carriers/lte.h"
#include "core/scenario/packet_choice.h"

namespace layercast::inline cli {

LargerCarrier larger_carrier(const Scenario& scenario, const Assessment& assessment,
                             const ScenarioRequest& request) {
  const double needed = scenario.carrier_share(assessment.min_budget).value_or(0);
  if (!scenario.packet_choice || needed <= 1 || !scenario.coding.packets.empty()) return {};
  const Standard& standard = scenario.packet_choice->standard;
  LargerCarrier found{.has_budget = scenario.packet_choice->has_budget};
  const auto fits_with = [&](std::string_view key, double value) {
    ScenarioRequest changed = request;
    changed.phones = scenario.phones();
    changed.settings.push_back(fmt::format("carrier.{}={}", key, value));
    if (found.has_budget) changed.settings.emplace_back("budget=");
    try {
      return fits(load_scenario(changed).scenario);
    } catch (const BadInput&) {
      return false;  // It is beyond the limits.
    }
  };
  constexpr double kShareSteps = 20;
  const double steps = standard.air ? standard.air->period_ms : kShareSteps;
  const double now = standard.air ? standard.air->on_ms : standard.share * steps;
  const std::int64_t most = standard.air ? kMostLteSubframes : std::lround(steps);
  const std::int64_t least = std::lround(std::floor(now)) + 1;
  const auto fits_in = [&](std::int64_t more) {
    const auto value = static_cast<double>(more);
    return standard.is_given_as_share ? fits_with("share", value / steps)
                                      : fits_with("subframes", value);
  };
  if (least <= most) {
    const std::optional<std::uint32_t> enough =
        first_enough(std::lround(std::ceil(needed * now)), least, most, fits_in);
    if (!standard.is_given_as_share) found.subframes = enough;
    if (standard.is_given_as_share && enough) found.share = *enough / steps;
  }
  for (const double wider : standard.wider_mhz) {
    if (!found.mhz && fits_with("mhz", wider)) found.mhz = std::lround(wider);
  }
  return found;
}

}  // namespace layercast::inline cli
