#include "core/planner/run/fixed_bearers.h"

#include <algorithm>

#include "core/planner/segment/split.h"

namespace layercast::inline planner {
namespace {

// What some modes take, by the tables.
struct Need {
  auto operator<=>(const Need&) const = default;

  // The layers of all parts on which the tables gave up. They take more than is counted.
  std::size_t hopeless = 0;
  // In the neediest segment of any part.
  double slots = 0;
  // Over all parts, in their mean segments. It tells modes apart that leave the peak as it is.
  double in_all = 0;
};

Need need_on(std::span<const Policy> parts, const BearerModes& modes) {
  Need need;
  for (const Policy& part : parts) {
    const Problem& problem = part.problem();
    for (std::size_t layer = 0; layer < modes.size(); ++layer)
      need.hopeless += part.tables->rates(layer, modes[layer]).is_hopeless ? 1 : 0;
    for (const SizeClass& each : problem.classes()) {
      double slots = 0;
      for (std::size_t layer = 0; layer < modes.size(); ++layer) {
        if (problem.is_promised(layer))
          slots += part.tables->ample_packets(each.sizes, layer, modes[layer]);
      }
      need.slots = std::max(need.slots, slots);
      need.in_all += each.share * slots;
    }
  }
  return need;
}

// Changes one layer at a time for as long as that saves slots.
BearerModes improved(std::span<const Policy> parts, BearerModes modes) {
  Need least = need_on(parts, modes);
  for (BearerModes before; before != modes;) {
    before = modes;
    for (std::size_t layer = 0; layer < modes.size(); ++layer) {
      for (const std::uint8_t mode : parts.front().problem().modes(layer)) {
        BearerModes tried = modes;
        tried[layer] = mode;
        if (const Need need = need_on(parts, tried); need < least) {
          least = need;
          modes = std::move(tried);
        }
      }
    }
  }
  return modes;
}

// In the modes of the neediest segment, where `least` had them free.
std::vector<SmallestBudget> as_in_neediest(const Problem& problem, const SmallestBudget& least,
                                           const BudgetRequest& request) {
  const BearerModes modes = split_slots(least.policy, neediest_under(least.policy).sizes).modes;

  BudgetRequest again = request;
  if (!least.certified && !least.is_estimate) again.most = 0;
  const Problem& bound = problem.on_bearers(modes);
  std::vector<SmallestBudget> ways = smallest_budgets(bound, again);

  // Each search is local, so the first may have ended lower in these very modes.

  if (least.need() >= ways.back().need() || least.policy.problem().restriction().worst_phone)
    return ways;
  const Tables& tables = *least.policy.tables;
  Policy same = least.policy;
  same.tables =
      std::make_shared<Tables>(bound, tables.order(), tables.allowed(), tables.binding_promises());
  const SmallestBudget carried_over = certified_budget(same, same.budget, request);
  return carried_over.need() < ways.back().need() ? std::vector{carried_over} : ways;
}

}  // namespace

void try_rival_bearers(std::span<const Policy> parts, const BearerModes& first, std::uint32_t slots,
                       const BearerSearch& search) {
  const Problem& problem = parts.front().problem();
  std::vector<BearerModes> rivals;
  const auto add = [&](const BearerModes& modes) {
    if (modes != first && std::ranges::count(rivals, modes) == 0) rivals.push_back(modes);
  };
  add(improved(parts, first));
  for (std::size_t mode = 0; mode < problem.scenario().modes.size(); ++mode) {
    BearerModes single = first;
    for (std::size_t layer = 0; layer < first.size(); ++layer) {
      if (problem.is_promised(layer) && std::ranges::count(problem.modes(layer), mode) > 0)
        single[layer] = mode;
    }
    add(single);
    add(improved(parts, single));
  }
  std::ranges::stable_sort(rivals, {},
                           [&](const BearerModes& modes) { return need_on(parts, modes); });
  for (const BearerModes& modes : rivals) {
    if (may_match(need_on(parts, modes).slots, slots))
      slots = std::min(slots, search(modes, slots - 1));
  }
}

std::vector<SmallestBudget> on_fixed_bearers(const Problem& problem, const BudgetRequest& request) {
  Scenario scenario = problem.scenario();
  scenario.coding.bearers = Bearers::kFree;
  const Problem with_choice(scenario);
  // That search only names modes, which is not worth the certificates of a sampled channel.
  BudgetRequest for_modes = request;
  for_modes.only_estimates = problem.sample_margin() > 0;
  const std::vector<SmallestBudget> free = smallest_budgets(with_choice, for_modes);
  std::vector<SmallestBudget> best = as_in_neediest(problem, free.back(), request);

  if (!free.back().is_estimate && best.back().need() <= free.back().need()) return best;
  try_rival_bearers({&free.front().policy, 1}, best.back().policy.problem().scenario().coding.modes,
                    best.back().need(), [&](const BearerModes& modes, std::uint32_t most) {
                      BudgetRequest to_beat = request;
                      to_beat.most = std::min(request.most, most);
                      std::vector<SmallestBudget> ways =
                          smallest_budgets(problem.on_bearers(modes), to_beat);
                      if (ways.back().need() > most) return ~0U;
                      // Without that limit, it also tries the restrictions.
                      if (scenario.protect == Protect::kGroup)
                        ways = smallest_budgets(problem.on_bearers(modes), request);
                      best = std::move(ways);
                      return best.back().need();
                    });
  return best;
}

}  // namespace layercast::inline planner
