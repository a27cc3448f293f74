#include "core/planner/report/advice.h"

#include <algorithm>
#include <cmath>

#include "core/base/parallel.h"
#include "core/planner/run/best_bitrate.h"
#include "core/planner/run/code_choice.h"
#include "core/planner/run/planner_memory.h"

namespace layercast::inline planner {
namespace {

// Of a typical segment.
double decode_time(Scenario scenario, const PlannedRun& run) {
  scenario.budget = run.policy().budget;
  double ns = 0;
  const Allocation allocation = over_whole_budget(run.allocation(0), run.block(), scenario.budget);
  for (const DecodeCost& cost : decode_costs(scenario, allocation)) ns += cost.ns;
  return ns;
}

// Whether its smallest budget is that of this mode alone. See first_policy().
bool sends_promises_in(Planner::Memory& memory, std::uint8_t mode) {
  if (memory.given().modes.size() == 1 && !memory.given().video.capped) return true;
  const std::vector<std::uint8_t>& bearers = memory.settled().coding.modes;
  for (std::size_t layer = 0; layer < bearers.size(); ++layer) {
    if (memory.problem().is_promised(layer) && bearers[layer] != mode) return false;
  }
  return !bearers.empty() && !memory.given().video.capped && memory.problem().sample_margin() > 0;
}

}  // namespace

std::optional<CheaperDecoding> cheaper_decoding(const Planner& planner,
                                                const Assessment& assessment) {
  constexpr double kMuchFaster = 1.25;
  constexpr double kMostMore = 1.02;
  // Further above the smallest budget, one or two percent more change little. Nor do they where
  // sizes vary, since most segments then have slots to spare.
  constexpr double kNearSmallest = 1.05;
  Planner::Memory& memory = planner.memory();
  const Scenario scenario = as_assumed(planner.scenario());
  if (!assessment.feasible || !planner.event_plans().empty() || memory.search().is_best_effort ||
      scenario.coding.scheme != Scheme::kAuto || !scenario.coding.packets.empty() ||
      !memory.run().is_steady() ||
      scenario.budget > kNearSmallest * assessment.min_budget.value_or(0)) {
    return std::nullopt;
  }
  const double now = decode_time(scenario, memory.run());
  Policy fastest = memory.policy().at_budget(
      std::min<std::uint32_t>(kMostMore * scenario.budget, scenario.most_slots()));
  fastest.codes = {};
  fastest.codes.usual.fill(kLightestGrade);
  if (now < kMuchFaster * decode_time(scenario, PlannedRun(fastest, fastest.classes())))
    return std::nullopt;
  for (const double more : {1.005, kMostMore}) {
    const auto budget = static_cast<std::uint32_t>(
        std::min(std::ceil(more * scenario.budget), kMostMore * scenario.budget));
    if (budget == scenario.budget || budget > scenario.most_slots()) break;
    const std::optional<CertifiedRun> larger =
        best_bitrate(memory.search().budgets.own(), std::nullopt, {scenario.spread_ms}, budget);
    const double then = larger ? decode_time(scenario, *with_faster_codes(*larger).run) : 0;
    if (then > 0 && now >= kMuchFaster * then) return CheaperDecoding{budget, now / then};
  }
  return std::nullopt;
}

std::optional<SingleMode> best_single_mode(const Planner& planner) {
  Planner::Memory& memory = planner.memory().on_leanest_bearers();
  std::vector<const Problem*> parts;
  for (Planner::Memory* part : planner.memories())
    parts.push_back(&part->on_leanest_bearers().problem());
  const std::vector<std::uint8_t> modes =
      plausible_modes(parts, memory.budgets().own().policy.tables->order());
  std::vector<std::optional<std::uint32_t>> budgets(modes.size());
  in_parallel(modes.size(), threads_for(memory.given().budget), [&](std::size_t index) {
    const bool is_searched =
        planner.event_plans().empty() && sends_promises_in(memory, modes[index]);
    budgets[index] =
        is_searched
            ? memory.search().min_slots()
            : min_budget(Restriction{.mode = modes[index]}.applied_to(as_assumed(planner.given())));
  });
  std::optional<SingleMode> best;
  for (std::size_t index = 0; index < modes.size(); ++index) {
    if (budgets[index] && (!best || *budgets[index] < best->min_budget))
      best = {modes[index], *budgets[index]};
  }
  return best;
}

std::vector<NamedRadio> budgets_if_named(const Planner& planner, const Assessment& assessment) {
  const auto estimate = [&](const auto& change) {
    std::optional<std::uint32_t> slots = 0;
    for (Planner::Memory* part : planner.memories()) {
      Scenario scenario = part->assumed();
      scenario.coding.modes = planner.given().coding.modes;

      for (Group& group : scenario.groups) change(group.loss);
      slots = larger_budget(slots, estimated_slots(scenario, part->fixed_spread()));
    }
    return slots;
  };
  std::vector<NamedRadio> named = radios_to_name(planner.memory().assumed());
  in_parallel(named.size(), threads_for(assessment.used_slots), [&](std::size_t index) {
    std::optional<std::uint32_t>& slots = named[index].slots;
    slots = estimate([&](LossModel& loss) { named[index].apply_to(loss); });
    // The plan for all profiles serves each.
    if (assessment.min_budget) slots = std::min(slots.value_or(~0U), *assessment.min_budget);
  });
  return named;
}

}  // namespace layercast::inline planner
