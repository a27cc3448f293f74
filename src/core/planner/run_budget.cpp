#include "core/planner/run_budget.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/base/bytes.h"
#include "core/planner/budget_search.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

struct Candidate {
  std::uint32_t segment = 0;
  Packets sources;
  double likely_need = 0;
};

// The first segment of each size in packets, the likeliest to need most first.
std::vector<Candidate> distinct_segments(const Scenario& scenario, const Recipe& recipe) {
  std::vector<Candidate> candidates;
  std::set<Packets> seen;
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    Candidate candidate{.segment = segment};
    for (const std::uint32_t bytes : layer_sizes(scenario, segment)) {
      const std::size_t layer = candidate.sources.size();
      candidate.sources.push_back(divide_up(bytes, scenario.packet_bytes));
      candidate.likely_need +=
          candidate.sources.back() * (layer < recipe.rates.size() ? recipe.rates[layer] : 1);
    }
    if (seen.insert(candidate.sources).second) candidates.push_back(std::move(candidate));
  }
  std::ranges::stable_sort(candidates, std::greater{}, &Candidate::likely_need);
  return candidates;
}

bool fits_within(const Packets& sources, const Packets& roomier) {
  return std::ranges::equal(sources, roomier, std::less_equal{});
}

// Source packets up to which every segment surely fits, given one that fits with room to spare. A
// layer's need grows about as its size does, and only half of the room is counted on.
Packets surely_fitting(Packets sources, const Demand& demand, const Trial& trial) {
  const double room =
      trial.allocation.schedule.size() / trial.model.cheapest(demand.allowed()).total;
  const double growth = 1 + std::clamp(room - 1, 0.0, 1.0) / 2;
  for (std::uint32_t& packets : sources) packets = std::floor(packets * growth);
  return sources;
}

}  // namespace

// Searches the budget only for a segment that does not fit the largest found so far.
RunBudget budget_for_run(const Scenario& scenario, const Recipe& recipe, double success,
                         const Progress& progress, std::uint32_t least) {
  constexpr std::string_view kTask = "assessing segments";
  const std::vector<Candidate> candidates = distinct_segments(scenario, recipe);
  RunBudget budget;
  std::vector<Packets> fitting;
  for (std::size_t done = 0; done < candidates.size(); ++done) {
    progress(kTask, done, candidates.size());
    const Candidate& candidate = candidates[done];
    const auto holds_it = [&](const Packets& roomy) {
      return fits_within(candidate.sources, roomy);
    };
    if (std::ranges::any_of(fitting, holds_it)) continue;

    const Demand demand(scenario, layer_sizes(scenario, candidate.segment), success);
    if (budget.slots) {
      if (demand.promises.empty()) continue;

      if (const std::optional<Fit> found = fit(demand, *budget.slots, recipe)) {
        fitting.push_back(surely_fitting(candidate.sources, demand, found->trial));
        continue;
      }
      least = *budget.slots + 1;
    }
    const SmallestBudget smallest = smallest_budget(demand, recipe, least);
    budget = {.slots = smallest.slots, .limiting_segment = candidate.segment};
    if (!demand.promises.empty()) {
      budget.limiting_group = demand.promises[smallest.limiting_promise].group;
    }
    if (!budget.slots) break;
  }
  progress(kTask, candidates.size(), candidates.size());
  return budget;
}

}  // namespace layercast::inline planner
