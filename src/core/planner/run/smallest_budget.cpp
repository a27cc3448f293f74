#include "core/planner/run/smallest_budget.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "core/planner/probability/chance.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/prices.h"
#include "core/planner/run/profile_fit.h"
#include "core/planner/run/risk_aims.h"

namespace layercast::inline planner {
namespace {

// A certificate of many different segments takes long, and has about one step of doubt.
constexpr std::uint32_t kSlotsForEachStep = 400;

// All of a few. Of many, the one with the highest mean loss for each group, or else for each
// target.
std::vector<std::uint32_t> likely_to_bind(const Problem& problem) {
  constexpr std::size_t kFew = 16;
  const std::span<const Promise> promises = problem.promises();
  std::map<std::size_t, std::pair<double, std::uint32_t>> worst;
  for (std::uint32_t index = 0; index < promises.size(); ++index) {
    const Promise& promise = promises[index];
    const std::size_t kind = promises.size() <= kFew                    ? index
                             : problem.scenario().groups.size() <= kFew ? promise.group
                                                                        : promise.end;
    const PhoneModel& phone = promise.phones.back().phone;
    worst[kind] = std::max(worst[kind], {1 + mean_loss(*phone.loss, phone.placement), index});
  }
  std::vector<std::uint32_t> binding;
  binding.reserve(worst.size());
  for (const auto& [kind, found] : worst) binding.push_back(found.second);
  return binding;
}

// The binding promise that no budget can keep for the mean segment, if there is one.
std::optional<std::size_t> hopeless_promise(const Tables& tables) {
  const Problem& problem = tables.problem();
  for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
    const Rates& rates = tables.rates(layer, tables.leanest_mode(problem.mean_sizes(), layer));
    if (rates.is_hopeless) return rates.limiting;
  }
  for (std::size_t binding = 0; binding < tables.binding_promises().size(); ++binding) {
    const Promise& promise = tables.promise(binding);
    double spoiled = 0;
    for (const SizeClass& stratum : tables.strata()) {
      std::uint64_t fewest = 0;
      for (std::size_t layer = promise.first; layer < promise.end; ++layer)
        fewest += problem.source_packets(stratum.sizes, layer, problem.modes(layer).back());
      spoiled += stratum.share * any_of(promise.phones.front().phone.loss->corrupt, fewest);
    }
    if (spoiled > tables.allowed()[promise.group]) return binding;
  }
  return std::nullopt;
}

// The failures tell two apart that take as many slots.
std::pair<std::uint32_t, double> need_of(Policy policy) {
  return {policy.budget, settle_prices(policy).ratio};
}

Policy with_best_order(Policy best, bool edge_is_free) {
  std::optional<Policy> latest = best;
  // Where the order is of no account, two tries show it.
  const std::shared_ptr<const Tables> even = best.tables;
  bool has_missed = false;
  for (const double boldness : {1.5, 0.8, 0.3}) {
    latest =
        estimated_budget(latest->with_order(better_order(*latest, boldness, edge_is_free)), false);
    if (!latest) break;
    if (need_of(*latest) < need_of(best)) {
      best = *latest;
    } else if (best.tables == even) {
      if (std::exchange(has_missed, true)) break;
    }
  }
  return best;
}

// Tables take time in proportion to their lanes. A certificate brings back any that should bind.
Policy without_slack_promises(const Policy& policy) {
  constexpr double kFarFromBinding = 50;
  constexpr std::size_t kCheapLanes = 4;
  if (!policy.problem().is_steady() || policy.terms.size() <= kCheapLanes) return policy;
  const std::vector<double> failures = PlannedRun(policy, policy.tables->strata()).failures();
  std::vector<bool> stays;
  for (const Terms& terms : policy.terms)
    stays.push_back(kFarFromBinding * failures[stays.size()] > terms.aim);
  return policy.with_only(stays);
}

SmallestBudget smallest_in(const Problem& problem, SlotOrder order, bool edge_is_free,
                           std::uint32_t rival, const OnBudget& tell) {
  const Scenario& scenario = problem.scenario();
  Policy first = first_policy(problem, std::move(order));
  if (const std::optional<std::size_t> hopeless = hopeless_promise(*first.tables)) {
    // All cost alike so far, so this one now outweighs the others together.
    first.terms[*hopeless].price *= 1.0 + first.terms.size();
    return {first};
  }
  std::optional<Policy> policy = estimated_budget(first, true);
  if (policy && scenario.protect == Protect::kGroup && scenario.plan_for > scenario.promise &&
      !first.terms.empty())
    policy = estimated_budget(policy->with_allowed(allowed_by_risk(*policy)), true);
  // No order of the slots makes up for so many.
  constexpr std::uint32_t kFarBehind = 4;
  if (!policy || policy->budget / kFarBehind >= rival) return {first};
  policy = without_slack_promises(*policy);
  return certified_budget(problem.has_fades() ? with_best_order(*policy, edge_is_free) : *policy, 1,
                          rival, tell);
}

// What fails with many times the tables' estimate fails for a reason that slots do not cure.
std::uint32_t most_to_try(const Policy& policy, std::uint32_t least) {
  constexpr std::uint32_t kMostTimesEstimate = 16;
  return std::min(policy.problem().largest_budget(),
                  kMostTimesEstimate * std::max({policy.budget, least, 16U}));
}

// How many budgets after the smallest are tried too.
std::uint32_t budgets_to_check(const Problem& problem, std::uint32_t budget) {
  constexpr std::uint32_t kSmallBudget = 500;
  constexpr std::uint32_t kOnRoughChannels = 12;
  if (!problem.is_steady()) return problem.is_rough() && budget < kSmallBudget ? 3 : 0;
  if (problem.is_rough()) return budget < kSmallBudget ? kOnRoughChannels : kOnRoughChannels / 3;
  return budget < kSmallBudget ? 3 : 0;
}

}  // namespace

std::optional<std::size_t> SmallestBudget::limiting_group() const {
  std::map<std::size_t, double> costs;
  for (std::size_t binding = 0; binding < policy.terms.size(); ++binding)
    costs[policy.tables->promise(binding).group] +=
        policy.terms[binding].price * policy.terms[binding].aim;
  if (costs.empty()) return std::nullopt;
  return std::ranges::max_element(costs, {}, [](const auto& group) { return group.second; })->first;
}

std::optional<Policy> estimated_budget(const Policy& start, bool screen) {
  std::optional<Policy> policy = fewest_slots(start);
  for (std::size_t binding = 0; policy && binding < policy->terms.size();) {
    binding = policy->terms.size();
    policy = fewest_slots(calibrated(*policy, screen));
  }
  return policy;
}

std::uint32_t widest_spread_ms(const Problem& problem, const FixedSpread& fixed) {
  const Scenario& scenario = problem.scenario();
  return fixed.ms.value_or(
      problem.has_fades() ? usual_spread_ms(scenario.deadline_ms, scenario.segment_ms) : 0);
}

Policy first_policy(const Problem& problem, SlotOrder order) {
  const Scenario& scenario = problem.scenario();
  const auto within_limits = [&](double slots) {
    return static_cast<std::uint32_t>(
        std::clamp<double>(std::round(slots), 1, problem.largest_budget()));
  };
  double slots = 0;
  for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
    const std::uint8_t mode = problem.modes(layer).front();
    slots += problem.source_packets(problem.mean_sizes(), layer, mode) * usual_rate(scenario, mode);
  }
  order.budget = within_limits(slots);
  const double allowed = std::max(1 - scenario.plan_for, kLeastChance);
  Policy policy{.tables = std::make_shared<Tables>(problem, std::move(order),
                                                   std::vector(scenario.groups.size(), allowed),
                                                   likely_to_bind(problem)),
                .each_segment = problem.is_steady()};
  policy.terms.assign(policy.tables->binding_promises().size(),
                      {.price = 1 / allowed, .aim = allowed});
  policy.budget = within_limits(policy.tables->need(problem.mean_sizes()));
  return policy;
}

SmallestBudget certified_budget(const Policy& policy, std::uint32_t least, std::uint32_t rival,
                                const OnBudget& tell) {
  const Problem& problem = policy.problem();
  const std::uint32_t most = most_to_try(policy, least);
  while (least <= most && least < rival) {
    SmallestBudget found{policy};
    const auto is_enough = [&](std::uint32_t budget) {
      if (tell) tell(budget);
      std::optional<CertifiedRun> run = certified(policy.at_budget(budget), Effort::kUsual);
      if (run) found = {run->policy(), run};
      return run.has_value();
    };
    if (problem.is_steady()) {
      first_enough(policy.budget, least, std::min(most, rival - 1), is_enough);
    } else {
      std::uint32_t budget = std::max(least, policy.budget);
      std::uint32_t short_of = budget - 1;
      for (std::uint32_t steps = 1; budget <= most && short_of + 1 < rival && !is_enough(budget);
           steps += 1 + steps / 2)
        short_of = std::exchange(budget, budget + steps * (1 + budget / kSlotsForEachStep));
      // The tables know nothing of a phone's offset or phase, so the steps may have grown long.
      while (found.certified && budget - short_of > 2 * (1 + budget / kSlotsForEachStep)) {
        const std::uint32_t middle = std::midpoint(short_of, budget);
        (is_enough(middle) ? budget : short_of) = middle;
      }
    }
    if (!found.certified) break;
    const std::uint32_t slots = found.policy.budget;
    std::uint32_t gap = std::min(slots + budgets_to_check(problem, slots), most);
    while (gap > slots && certified(found.policy.at_budget(gap), Effort::kThorough)) --gap;
    if (gap == slots) return found;
    least = gap + 1;
  }
  return {policy};
}

SmallestBudget smallest_budget(const Problem& problem, const FixedSpread& fixed,
                               std::uint32_t rival, const OnBudget& tell) {
  const SlotOrder widest{{widest_spread_ms(problem, fixed), fixed.edge_percent.value_or(0)},
                         Profile::even(problem.layers())};
  // The longest spread needs least, but where its slots fall in step with the losses.
  std::vector<SlotOrder> orders{widest};
  if (!fixed.ms && widest.spread.ms > 0 && problem.is_rough())
    orders.push_back({{}, widest.profile});
  for (std::size_t index = orders.size(); index-- > 0 && problem.alternates();) {
    orders.push_back(orders[index]);
    orders.back().profile.run = 2;
  }
  std::optional<SmallestBudget> best;
  for (const SlotOrder& order : orders) {
    if (best) rival = std::min(rival, best->slots().value_or(~0U));
    SmallestBudget tried = smallest_in(problem, order, !fixed.edge_percent, rival, tell);
    if (!best || tried.slots().value_or(~0U) < rival) best = std::move(tried);
  }
  return *std::move(best);
}

PeakBudget peak_budget(const SmallestBudget& smallest, std::uint32_t least) {
  constexpr std::size_t kCandidates = 16;
  const Tables& tables = *smallest.policy.tables;
  const std::span<const SizeClass> strata = tables.strata();
  if (tables.problem().is_steady() || !smallest.certified)
    return {smallest, strata.front().segment};

  Policy policy = smallest.policy;
  policy.guard = 1;
  policy.budget = static_cast<std::uint32_t>(
      std::clamp<double>(tables.need(strata.front().sizes), 1, tables.problem().largest_budget()));
  const SizeClass neediest = std::ranges::max(
      strata.first(std::min(strata.size(), kCandidates)), {}, [&](const SizeClass& each) {
        const std::vector<double> failures = split_slots(policy, each.sizes).failures;
        return std::inner_product(
            failures.begin(), failures.end(), policy.terms.begin(), 0.0, std::plus(),
            [](double failure, const Terms& terms) { return failure * terms.price; });
      });
  const Problem only = tables.problem().with_only(neediest.sizes);
  const std::optional<Policy> estimated = estimated_budget(policy.for_only(only), false);
  const SmallestBudget alone =
      estimated ? certified_budget(*estimated, std::max(smallest.policy.budget, least))
                : SmallestBudget{policy};
  policy = alone.policy.for_problem(tables.problem());
  policy.guard = kLoosestGuard;
  // Many segments are split more roughly than one, and another may be needier than the tables say.
  const std::uint32_t most = alone.certified ? most_to_try(policy, least) : 0;
  for (std::uint32_t budget = policy.budget, steps = 0; budget <= most; steps += 1 + steps / 4) {
    policy = policy.at_budget(budget);
    if (keeps_each_segment(policy)) {
      if (std::optional<CertifiedRun> run = certified_once(policy))
        return {{policy, std::move(run)}, neediest.segment};
    }
    budget += steps * (1 + budget / kSlotsForEachStep);
  }
  return {{policy}, neediest.segment};
}

SmallestBudget accepted_budget(const SmallestBudget& smallest) {
  if (smallest.policy.problem().scenario().shed_peaks) return smallest;
  PeakBudget peak = peak_budget(smallest);
  return {std::move(peak.policy), std::move(peak.certified)};
}

}  // namespace layercast::inline planner
