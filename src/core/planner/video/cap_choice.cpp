#include "core/planner/video/cap_choice.h"

#include <algorithm>
#include <map>
#include <utility>

#include "core/planner/probability/run_risk.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/video/cap_estimate.h"
#include "core/scenario/cap.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

using MemoryPointer = std::shared_ptr<Planner::Memory>;

// A run that has no certificate counts as sure to miss.
double risk_of(Planner::Memory& memory) {
  const std::optional<CertifiedRun>& found = memory.search().certified;
  return found ? predict(memory.assumed(), *found->run, found->findings).risk : 1;
}

// Tries the caps above the lowest, and keeps the work on each.
class CapSearch {
 public:
  CapSearch(const MemoryPointer& lowest, const Progress& progress)
      : progress_(progress),
        scenario_(lowest->given()),
        lowest_(scenario_.video.cap->slots),
        uncut_(std::max(lowest_, slots_that_cut_nothing(scenario_))),
        tried_{{lowest_, lowest}} {}

  MemoryPointer best() {
    MemoryPointer found = at(at_low_risk(highest()));
    progress_(kTask, 1, 1);
    return found;
  }

 private:
  // A video that is cut comes up to the budget, so it keeps the spread that needs least.
  const MemoryPointer& at(std::uint32_t slots) {
    progress_(kTask, 0, 1);
    MemoryPointer& memory = tried_[slots];
    if (memory) return memory;
    Scenario scenario = scenario_;
    scenario.video.cap->slots = slots;
    const FixedSpread spread{slots < uncut_ ? least().policy.tables->order().spread.ms
                                            : scenario.spread_ms};
    memory = std::make_shared<Planner::Memory>(scenario, spread, "");
    memory->share_most_cut(tried_[lowest_]);
    return memory;
  }

  SmallestBudget least() { return tried_[lowest_]->budgets().least(); }
  // Peaks are shed only once the cap can fall no further.
  bool has_room(std::uint32_t slots) { return at(slots)->has_room(/*shed_peaks=*/false); }
  std::uint32_t grain() const { return 1 + scenario_.budget / kParts; }

  std::uint32_t highest() {
    const SmallestBudget needed = least();
    const std::uint32_t budget = scenario_.budget;
    if (!needed.fits(budget)) return lowest_;
    // A search that stops at the budget rules the whole video out sooner.
    Scenario whole = scenario_;
    whole.video.cap->slots = uncut_;
    whole.shed_peaks = false;
    if (has_room_for(whole) && has_room(uncut_)) return uncut_;
    // The estimate is for any mix of layers, and the run's own may fit under a higher cap.
    const std::uint32_t likely = std::clamp(
        slots_for_cap(*scenario_.video.cap, needed.policy.at_budget(budget)), lowest_, uncut_);
    const std::uint32_t most = std::clamp(budget * 99 / 100, likely, uncut_);
    const auto fits_without = [&](std::int64_t slots) { return has_room(most - slots); };
    return most - first_enough(most - likely, 0, most - lowest_, fits_without, grain())
                      .value_or(most - lowest_);
  }

  // A low risk goes before the bitrate, so the cap falls as far as that takes, while it helps.
  std::uint32_t at_low_risk(std::uint32_t highest) {
    constexpr double kHardlyMore = 1.25;
    if (highest == lowest_) return highest;
    const double at_highest = risk_of(*at(highest));
    if (at_highest <= kAcceptedRisk) return highest;
    const double accepted = std::max(kAcceptedRisk, kHardlyMore * risk_of(*at(lowest_)));
    const auto is_accepted = [&](double risk) { return risk <= accepted && risk < 1; };
    if (is_accepted(at_highest)) return highest;
    const auto holds = [&](std::int64_t slots) { return is_accepted(risk_of(*at(slots))); };
    return last_for_which(lowest_, highest, holds, grain());
  }

  static constexpr std::string_view kTask = "choosing the cap";
  static constexpr std::uint32_t kParts = 200;

  const Progress& progress_;
  const Scenario& scenario_;
  const std::uint32_t lowest_;
  const std::uint32_t uncut_;
  std::map<std::uint32_t, MemoryPointer> tried_;
};

}  // namespace

Scenario with_lowest_cap(Scenario scenario) {
  if (!scenario.video.capped) return scenario;
  scenario.video.cap.reset();
  Scenario uncut = as_assumed(scenario);
  uncut.coding.bearers = Bearers::kFree;
  const Problem problem(uncut);
  if (problem.promises().empty()) return scenario;
  const SlotOrder order{{widest_spread_ms(problem, {uncut.spread_ms})},
                        Profile::even(problem.layers())};
  Policy peak = first_policy(problem, order).for_neediest();
  for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
    const std::uint8_t mode = peak.tables->leanest_mode(problem.mean_sizes(), layer);
    if (peak.tables->rates(layer, mode).is_hopeless) return scenario;
  }
  peak = peak.at_budget(peak.slots_needed_by(peak.strata().front().sizes));
  scenario.video.cap = weighed_cap(calibrated(peak, true), peak.budget);
  return with_cap_tightened(std::move(scenario));
}

MemoryPointer memory_under_cap(const Scenario& scenario, const Progress& progress) {
  const bool is_chosen = scenario.video.cap.has_value();
  const auto memory = std::make_shared<Planner::Memory>(
      is_chosen ? scenario : with_lowest_cap(scenario), FixedSpread{scenario.spread_ms}, "");
  return is_chosen || !memory->given().video.cap ? memory : CapSearch(memory, progress).best();
}

std::optional<Cap> cap_of(const Planner& planner) {
  if (!planner.event_plans().empty()) return std::nullopt;
  Scenario scenario = planner.scenario();
  if (trimmed_by_cap(scenario).value_or(Trimmed()).segments > 0) return scenario.video.cap;
  const Policy policy = planner.memory().policy_for_any_size();
  if (policy.terms.empty() || policy.has_own_packets || !planner.memory().search().min_slots())
    return std::nullopt;
  Cap& cap = scenario.video.cap.emplace(weighed_cap(policy, policy.used_slots()));
  cap.slots = slots_for_cap(cap, policy);
  if (cap.slots == 0) return std::nullopt;
  if (scenario.video.capped) cap.slots = std::max(cap.slots, slots_that_cut_nothing(scenario));
  return cap;
}

std::optional<LayerSizes> certified_cut(const Planner& planner, const LayerSizes& sizes) {
  constexpr std::uint64_t kPercent = 100;
  Planner::Memory& memory = planner.memory();
  const Scenario& scenario = memory.given();
  const auto cut_by = [&](std::uint64_t percent) {
    const std::uint64_t largest = std::ranges::max(sizes);
    return with_largest_layer(sizes, largest - largest * percent / kPercent);
  };
  const auto is_certified = [&](std::int64_t percent) {
    const LayerSizes left = cut_by(percent);
    if (divide_up(std::ranges::max(left), scenario.packet_bytes) > kMaxLayerPackets) return false;
    return memory.keeps_promises_in(left);
  };
  const std::optional<std::uint32_t> least = first_enough(0, 0, kPercent - 1, is_certified);
  if (!least) return std::nullopt;
  return cut_by(*least);
}

}  // namespace layercast::inline planner
