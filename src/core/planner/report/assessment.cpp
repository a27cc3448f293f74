#include "core/planner/report/assessment.h"

#include <algorithm>

#include "core/base/parallel.h"
#include "core/planner/report/event_assessment.h"
#include "core/planner/run/best_bitrate.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/video/cap_choice.h"
#include "core/scenario/source.h"
#include "core/scenario/wire.h"

namespace layercast::inline planner {
namespace {

struct AirRate {
  double kbps = 0;
  double wire_kbps = 0;
};

AirRate air_rate(const PlannedRun& run, const Attendance& is_sent = {}) {
  const Problem& problem = run.policy().problem();
  const Scenario& scenario = problem.scenario();
  const std::vector<SizeClass> classes =
      is_sent ? problem.classes_met_by(is_sent, {})
              : std::vector(run.classes().begin(), run.classes().end());
  AirRate rate;
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const Split& split = run.split(index);
    for (std::size_t layer = 0; layer < split.packets.size(); ++layer) {
      const double per_byte = classes[index].share * split.packets[layer] * 8 / scenario.segment_ms;
      const std::uint32_t video = scenario.packet_bytes_in(split.modes[layer]);
      const std::size_t sources = divide_up(run.classes()[index].sizes[layer], video);
      rate.kbps += per_byte * (kPacketHeaderBytes + payload_bytes(video, sources));
      rate.wire_kbps +=
          per_byte * wire_bytes(datagram_bytes(video, sources, scenario.coding.signing));
    }
  }
  return rate;
}

// With a choice of modes, only the plans at that budget tell how large its packets are.
std::optional<AirRate> min_budget_rate(Planner::Memory& memory) {
  const Planner::Memory::Search& found = memory.search();
  if (!found.leanest) return std::nullopt;
  const SmallestBudget& least = found.budgets.least();
  if (memory.given().modes.size() < 2 || least.slots() != found.min_slots())
    return air_rate(*found.leanest->run);

  return air_rate(
      *best_bitrate(least, found.peak_slots(), memory.fixed_spread(), least.policy.budget)->run);
}

// A part that needs fewer slots than the run may fill them with larger packets.
std::optional<AirRate> rate_of_part_in(std::uint32_t budget, Planner::Memory& memory) {
  const Planner::Memory::Search& found = memory.search();
  if (memory.given().modes.size() < 2 || found.min_slots() == budget) return std::nullopt;
  const std::optional<CertifiedRun> plan =
      best_bitrate(found.budgets.least(), found.peak_slots(), memory.fixed_spread(), budget);
  return plan ? std::optional(air_rate(*plan->run)) : std::nullopt;
}

// All but the smallest budget without the margin.
Assessment assess_plan(const Planner& planner, const Progress& progress) {
  Planner::Memory& memory = planner.memory();
  const Planner::Memory::Search& found = memory.on_leanest_bearers().search(progress);
  const Scenario& scenario = memory.assumed();
  const PlannedRun& run = memory.run();
  const std::optional<std::size_t> limiting = found.budgets.least().limiting_group();
  const auto is_sent = [served = memory.served_segments()](const Group& /*group*/,
                                                           std::uint32_t segment) {
    return served.contains(segment) ? 1.0 : 0.0;
  };
  Assessment assessment{.feasible = memory.keeps_promises(),
                        .min_budget = found.min_slots(),
                        .peak_budget = found.peak_slots(),
                        .min_budget_modes = memory.on_leanest_bearers().settled().coding.modes,
                        .limiting_group = limiting ? scenario.groups[*limiting].name : "",
                        .air_kbps = air_rate(run, is_sent).kbps,
                        .used_slots = run.policy().used_slots()};
  side_by_side(
      threads_for(assessment.used_slots), [&] { memory.prediction(); },
      [&] {
        if (const std::optional<AirRate> rate = min_budget_rate(memory.on_leanest_bearers())) {
          assessment.min_budget_kbps = rate->kbps;
          assessment.wire_kbps = rate->wire_kbps;
        }
      },
      [&] {
        assessment.limiting = view_of(planner, neediest_under(found.budgets.peak().policy).segment);
        if (planner.scenario().assumption != Assumption::kNone)
          assessment.with_bursts = predict(planner.scenario(), run, {}, memory.attendance());
      });
  const Prediction& prediction = memory.prediction();
  assessment.risk = prediction.risk;
  assessment.groups = prediction.groups;
  assessment.mean_kbps = prediction.mean_kbps;
  return assessment;
}

Assessment assess_parts(const Planner& planner, const Progress& progress) {
  const std::span<const EventPlan> plans = planner.event_plans();
  if (plans.empty()) return assess_plan(planner, progress);
  std::vector<Assessment> parts(1 + plans.size());
  in_parallel(parts.size(), threads_for(planner.given().budget), [&](std::size_t index) {
    parts[index] = index == 0 ? assess_plan(planner, progress)
                              : assess_plan(*plans[index - 1].planner, no_progress);
  });
  Assessment whole = over_all_parts(planner, parts);
  if (!whole.min_budget) return whole;
  const std::vector<Planner::Memory*> memories = planner.memories();
  in_parallel(parts.size(), threads_for(planner.given().budget), [&](std::size_t index) {
    if (const auto rate =
            rate_of_part_in(*whole.min_budget, memories[index]->on_leanest_bearers())) {
      parts[index].min_budget_kbps = rate->kbps;
      parts[index].wire_kbps = rate->wire_kbps;
    }
  });
  for (const Assessment& part : parts) {
    whole.min_budget_kbps = std::max(whole.min_budget_kbps, part.min_budget_kbps);
    whole.wire_kbps = std::max(whole.wire_kbps, part.wire_kbps);
  }
  return whole;
}

// Nothing if there is no margin. Without it, a cap has other weights, and planned events settle
// another edge and other bearers.
std::optional<std::uint32_t> slots_without_margin(const Planner& planner) {
  if (planner.given().plan_for <= planner.given().promise) return std::nullopt;
  if (planner.event_plans().empty() && !planner.given().video.capped)
    return planner.memory().on_leanest_bearers().without_margin().min_slots();
  Scenario eased = planner.given();
  eased.plan_for = eased.promise;
  return min_budget(eased);
}

}  // namespace

SegmentView view_of(const Planner& planner, std::uint32_t segment) {
  const Scenario scenario = as_assumed(planner.scenario());
  SegmentView view{segment, planner.memory_for(segment).allocation(layer_sizes(scenario, segment))};
  for (const DecodeCost& cost : decode_costs(scenario, view.allocation))
    view.mean_multiply_adds.push_back(cost.multiply_adds);
  return view;
}

Assessment assess(const Planner& planner, const Progress& progress) {
  Assessment assessment;
  std::optional<std::uint32_t> at_promise;
  side_by_side(
      threads_for(planner.given().budget), [&] { assessment = assess_parts(planner, progress); },
      [&] { at_promise = slots_without_margin(planner); });
  // The worst starts in the traces of events draw on the margin, and may need more without it.
  const bool may_need_more =
      !planner.event_plans().empty() && planner.given().plan_for > planner.given().promise;
  const bool needs_less = at_promise.value_or(~0U) < assessment.min_budget.value_or(~0U);
  assessment.min_budget_at_promise =
      may_need_more || needs_less ? at_promise : assessment.min_budget;
  return assessment;
}

bool is_refused(const Scenario& scenario, const Assessment& assessment) {
  return !assessment.feasible && !is_insisted_on(scenario);
}

std::optional<std::uint32_t> min_budget(const Scenario& scenario) {
  if (scenario.unplanned_events() == scenario.events.size())
    return Planner::Memory(with_lowest_cap(scenario), {scenario.spread_ms}, "").min_slots();
  const Planner planner = Planner::on_leanest_bearers(scenario);
  std::optional<std::uint32_t> slots = 0;
  for (Planner::Memory* memory : planner.memories())
    slots = larger_budget(slots, memory->min_slots());
  return slots;
}

}  // namespace layercast::inline planner
