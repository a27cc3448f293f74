#include "core/planner/video/cap_choice.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/planner/probability/run_risk.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/video/ladder.h"
#include "core/scenario/cap.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

// The tables' rates, scaled so that the mean segment weighs as much as its smallest budget.
std::optional<Cap> weights_for(const Scenario& scenario) {
  // They are printed in full.
  constexpr double kThousandths = 1000;
  Planner::Memory steady(at_mean_sizes(scenario), {scenario.spread_ms}, "");
  const SmallestBudget least = steady.budgets().least();
  const Tables& tables = *least.policy.tables;
  const LayerSizes& mean = steady.problem().mean_sizes();
  if (!least.certified || tables.need(mean) == 0) return std::nullopt;
  const double scale = least.policy.budget / tables.need(mean);
  Cap cap;
  for (std::size_t layer = 0; layer < mean.size(); ++layer) {
    const std::uint8_t mode = tables.leanest_mode(mean, layer);
    const double rate = steady.problem().is_promised(layer) ? tables.rates(layer, mode).ample : 0;
    cap.slots_per_packet.push_back(std::ceil(kThousandths * scale * rate) / kThousandths);
    cap.packet_bytes.push_back(scenario.packet_bytes_in(mode));
  }
  return cap;
}

// A run that has no certificate counts as sure to miss.
double risk_in_budget(const Scenario& scenario) {
  Planner::Memory memory(scenario, {scenario.spread_ms}, "");
  const std::optional<CertifiedRun>& found = memory.search().certified;
  return found ? predict(memory.assumed(), *found->run, found->findings).risk : 1;
}

// A low risk goes before the bitrate, so the cap falls as far as that takes, while it helps.
std::uint32_t slots_at_low_risk(Scenario scenario, std::uint32_t lowest, std::uint32_t grain) {
  constexpr double kHardlyMore = 1.25;
  const std::uint32_t highest = scenario.video.cap->slots;
  if (highest == lowest) return highest;
  const auto risk_at = [&](std::uint32_t slots) {
    scenario.video.cap->slots = slots;
    return risk_in_budget(scenario);
  };
  const double at_highest = risk_at(highest);
  if (at_highest <= kAcceptedRisk) return highest;
  const double accepted = std::max(kAcceptedRisk, kHardlyMore * risk_at(lowest));
  const auto is_accepted = [&](double risk) { return risk <= accepted && risk < 1; };
  if (is_accepted(at_highest)) return highest;
  return last_for_which(
      lowest, highest, [&](std::int64_t slots) { return is_accepted(risk_at(slots)); }, grain);
}

}  // namespace

Scenario with_lowest_cap(Scenario scenario) {
  if (scenario.video.capped) scenario.video.cap = weights_for(scenario);
  return with_cap_tightened(std::move(scenario));
}

Scenario with_cap_chosen(Scenario scenario) {
  constexpr std::uint32_t kParts = 400;
  if (scenario.video.cap) return scenario;
  scenario = with_lowest_cap(std::move(scenario));
  if (!scenario.video.cap) return scenario;
  Cap& cap = *scenario.video.cap;
  const std::uint32_t lowest = cap.slots;
  const std::uint32_t uncut = std::max(lowest, slots_that_cut_nothing(scenario));
  const auto fits_without = [&](std::int64_t slots) {
    cap.slots = uncut - slots;
    return has_room_for(scenario);
  };
  const std::uint32_t grain = 1 + scenario.budget / kParts;
  const std::optional<std::uint32_t> cut =
      first_enough(std::int64_t{uncut} - scenario.budget, 0, uncut - lowest, fits_without, grain);
  cap.slots = cut ? uncut - *cut : lowest;
  cap.slots = slots_at_low_risk(scenario, lowest, grain);
  if (!cut || cap.slots < uncut) return scenario;
  // No segment of the run comes up to the budget, but a live encoder's may.
  if (const std::optional<LayerSizes> ladder = highest_ladder(scenario))
    cap.slots = std::max(uncut, weighted_slots(cap, *ladder));
  return scenario;
}

std::optional<LayerSizes> certified_cut(const Planner& planner, const LayerSizes& sizes) {
  constexpr std::uint64_t kPercent = 100;
  Planner::Memory& memory = planner.memory();
  const Scenario& scenario = memory.given();
  const LayerSizes capped = scenario.video.cap ? cut_to_cap(*scenario.video.cap, sizes) : sizes;
  const auto cut_by = [&](std::uint64_t percent) {
    const std::uint64_t largest = std::ranges::max(capped);
    return with_largest_layer(capped, largest - largest * percent / kPercent);
  };
  const auto is_certified = [&](std::int64_t percent) {
    const LayerSizes left = cut_by(percent);
    if (divide_up(std::ranges::max(left), scenario.packet_bytes) > kMaxLayerPackets) return false;
    return (memory.foresaw(left) && memory.keeps_promises()) ||
           memory.certified_alone(left).has_value();
  };
  const std::optional<std::uint32_t> least = first_enough(0, 0, kPercent - 1, is_certified);
  if (!least) return std::nullopt;
  return cut_by(*least);
}

}  // namespace layercast::inline planner
