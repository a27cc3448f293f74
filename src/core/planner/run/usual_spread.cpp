#include "core/planner/run/usual_spread.h"

#include <algorithm>
#include <cmath>

#include "core/coding/cost.h"

namespace layercast::inline planner {
namespace {

// An allowance, and no measurement: work is counted for a server's core. See
// journal/decisions/margin.md.
constexpr double kSlowerPhone = 20;
constexpr double kStepMs = 10;

// Of a phone that loses half of each layer, and has no packet to spare.
double work_ms(const Problem& problem, const Ladder& ladder, const LayerSizes& sizes) {
  const Scenario& scenario = problem.scenario();
  double ns = 0;
  for (std::size_t layer = ladder.first; layer < ladder.end; ++layer) {
    const std::uint8_t mode = problem.modes(layer).back();
    const std::uint32_t sources = problem.source_packets(sizes, layer, mode);
    const LayerCode code = scenario.coding.scheme == Scheme::kAuto
                               ? shuffled_code(sources, 2 * sources)
                               : problem.plain_code(layer);
    ns += decode_cost({sources, 2 * sources, code}, scenario.packet_bytes_in(mode), sources).ns;
  }
  return ns / 1e6;
}

}  // namespace

std::uint32_t usual_spread_ms(const Problem& problem) {
  const Scenario& scenario = problem.scenario();
  double dearest_ms = 0;
  for (const SizeClass& alike : problem.classes()) {
    for (const Ladder& ladder : problem.ladders())
      dearest_ms = std::max(dearest_ms, work_ms(problem, ladder, alike.sizes));
  }
  const double margin_ms = std::min(kStepMs * std::ceil(kSlowerPhone * dearest_ms / kStepMs),
                                    std::ceil(scenario.deadline_ms / 4.0));
  const std::uint32_t idle_ms = static_cast<std::uint32_t>(margin_ms) + scenario.held_ms;
  return std::min(std::max(scenario.deadline_ms, idle_ms) - idle_ms,
                  longest_spread_ms(scenario.deadline_ms, scenario.segment_ms, scenario.held_ms));
}

}  // namespace layercast::inline planner
