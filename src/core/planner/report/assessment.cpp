#include "core/planner/report/assessment.h"

#include <algorithm>
#include <future>

#include "core/coding/air.h"
#include "core/planner/run/best_bitrate.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

double air_kbps(const PlannedRun& run) {
  const Scenario& scenario = run.policy().problem().scenario();
  double bytes = 0;
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const Split& split = run.split(index);
    for (std::size_t layer = 0; layer < split.packets.size(); ++layer) {
      bytes += run.classes()[index].share * split.packets[layer] *
               (scenario.packet_bytes_in(split.modes[layer]) + kHeaderBytes);
    }
  }
  return 8 * bytes / scenario.segment_ms;
}

// With a choice of modes, only the plans at that budget tell how large its packets are.
double min_budget_kbps(Planner::Memory& memory) {
  if (const auto& leanest = memory.search().leanest) return air_kbps(*leanest->run);
  const Planner::Memory::Budgets& found = memory.search().least();
  const SmallestBudget& needed = found.accepted();
  if (memory.given().modes.size() < 2) return air_kbps(*needed.certified->run);
  return air_kbps(
      *best_bitrate(found.smallest, found.peak, memory.fixed_spread(), needed.policy.budget)->run);
}

}  // namespace

SegmentView view_of(const Planner& planner, std::uint32_t segment) {
  const Scenario scenario = as_assumed(planner.scenario());
  SegmentView view{segment, planner.memory().allocation(layer_sizes(scenario, segment))};
  for (const DecodeCost& cost : decode_costs(scenario, view.allocation))
    view.mean_multiply_adds.push_back(cost.multiply_adds);
  return view;
}

Assessment assess(const Planner& planner, const Progress& progress) {
  Planner::Memory& memory = planner.memory();
  Planner::Memory& without_margin = memory.without_margin();
  std::future<std::optional<std::uint32_t>> at_promise;
  if (&without_margin != &memory) {
    const bool has_room = threads_for(memory.given().budget) > 1;
    at_promise = std::async(has_room ? std::launch::async : std::launch::deferred,
                            [&] { return without_margin.min_slots(); });
  }

  const Planner::Memory::Search& found = memory.search(progress);
  const Scenario& scenario = memory.assumed();
  Prediction prediction = predict(
      scenario, memory.run(), found.certified ? found.certified->findings : std::vector<Finding>());
  const std::optional<std::size_t> limiting = found.least().accepted().limiting_group();
  const std::optional<std::uint32_t> slots = found.min_slots();
  Assessment assessment{.feasible = memory.keeps_promises(),
                        .min_budget = slots,
                        .min_budget_at_promise = at_promise.valid() ? at_promise.get() : slots,
                        .peak_budget = found.peak_slots(),
                        .limiting_group = limiting ? scenario.groups[*limiting].name : "",
                        .limiting = view_of(planner, found.peak.segment),
                        .risk = prediction.risk,
                        .air_kbps = air_kbps(memory.run()),
                        .used_slots = memory.run().policy().used_slots(),
                        .groups = std::move(prediction.groups),
                        .mean_kbps = prediction.mean_kbps};
  if (slots) {
    assessment.min_budget_kbps = min_budget_kbps(memory);
    assessment.min_budget_at_promise =
        std::min(assessment.min_budget_at_promise.value_or(~0U), *slots);
  }
  if (planner.scenario().assumption != Assumption::kNone)
    assessment.with_bursts = predict(planner.scenario(), memory.run());
  return assessment;
}

bool is_refused(const Scenario& scenario, const Assessment& assessment) {
  return !assessment.feasible && !is_insisted_on(scenario);
}

std::optional<std::uint32_t> min_budget(const Scenario& scenario) {
  return Planner::Memory(scenario, {scenario.spread_ms}, "").min_slots();
}

}  // namespace layercast::inline planner
