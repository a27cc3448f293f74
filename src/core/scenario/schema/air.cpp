#include <algorithm>
#include <cmath>

#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// To nine digits, which is all that a period such as 33.33333333 can tell.
bool holds_whole_periods(std::uint32_t segment_ms, double period_ms) {
  return std::abs(std::remainder(segment_ms, period_ms)) <= 1e-9 * segment_ms;
}

// The next shorter and the next longer segments that do, each with as many slots a second. If there
// are none, a period that does.
std::string settings_with_whole_periods(const Scenario& scenario, AirWindows air) {
  std::string offers;
  for (const int step : {-1, 1}) {
    for (std::uint32_t ms = scenario.segment_ms; ms > 0 && ms <= kMaxSegmentMs; ms += step) {
      if (!holds_whole_periods(ms, air.period_ms)) continue;
      const std::uint64_t budget = std::uint64_t{scenario.budget} * ms / scenario.segment_ms;
      if (budget > 0 && budget <= kMaxBudget && budget * scenario.packet_bytes <= kMaxAirBytes) {
        offers += offers.empty() ? "segment_ms=" : ", or segment_ms=";
        offers += std::to_string(ms) + " with budget=" + std::to_string(budget);
      }
      break;
    }
  }
  if (!offers.empty()) {
    return offers +
           ", and cut the video to that length: `layer_packets`, each row of `sizes` and "
           "`coding.packets` are for one segment";
  }
  const double period_ms =
      scenario.segment_ms / std::max(std::round(scenario.segment_ms / air.period_ms), 1.0);
  const double on_ms = std::max(air.on_ms * period_ms / air.period_ms, kMinIntervalMs);
  return "air.period_ms=" + to_text(period_ms) + " with air.on_ms=" + to_text(on_ms);
}

}  // namespace

std::optional<AirWindows> read_air(const Setting& table, const Scenario& scenario,
                                   const Attachments& attachments) {
  if (!table) return std::nullopt;
  table.allow_only({"period_ms", "on_ms"});
  const double period_ms = table["period_ms"].number(kIntervalsMs);
  const AirWindows air{period_ms, table["on_ms"].number({kMinIntervalMs, period_ms})};
  // Runs of 0.5.0 and earlier may have cut a period short, and replay as they were played.
  if (attachments.are_stored() || air.on_ms == period_ms ||
      holds_whole_periods(scenario.segment_ms, period_ms)) {
    return air;
  }
  table["period_ms"].refuse(
      "a segment of " + std::to_string(scenario.segment_ms) + " ms holds " +
      to_text(scenario.segment_ms / period_ms) +
      " periods, so each segment would meet the carrier's windows at other times, and a plan is "
      "proved for only one timing. For whole periods and the same slots a second, set " +
      settings_with_whole_periods(scenario, air));
}

}  // namespace layercast::inline scenario
