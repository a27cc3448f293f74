#include "core/planner/run/smallest_budget.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/fixed_bearers.h"
#include "core/planner/run/prices.h"
#include "core/planner/run/profile_fit.h"
#include "core/planner/run/risk_aims.h"
#include "core/planner/run/tolerances.h"
#include "core/planner/run/usual_spread.h"
#include "core/scenario/layer_limit.h"

namespace layercast::inline planner {
namespace {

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
    worst[kind] = std::max(worst[kind], {1 + promise.mean_loss(), index});
  }
  std::vector<std::uint32_t> binding;
  binding.reserve(worst.size());
  for (const auto& [kind, found] : worst) binding.push_back(found.second);
  // So that few quads of the tables have lanes of two streams.
  std::ranges::stable_sort(binding, {},
                           [&](std::uint32_t index) { return promises[index].stream; });
  return binding;
}

// The binding promise that no budget can keep, if there is one.
std::optional<std::size_t> hopeless_promise(const Policy& policy) {
  const Tables& tables = *policy.tables;
  const Problem& problem = tables.problem();
  for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
    const Rates& rates = tables.rates(layer, tables.leanest_mode(problem.mean_sizes(), layer));
    if (rates.is_hopeless) return rates.limiting;
  }
  for (std::size_t binding = 0; binding < policy.terms.size(); ++binding) {
    const Promise& promise = tables.promise(binding);
    double spoiled = 0;
    for (const SizeClass& stratum : policy.strata()) {
      std::uint64_t fewest = 0;
      for (std::size_t layer = promise.first; layer < promise.end; ++layer)
        fewest += problem.source_packets(stratum.sizes, layer, problem.modes(layer).back());
      spoiled += stratum.share * any_of(promise.phones.front().phone.loss->corrupt, fewest);
    }
    if (spoiled > tables.allowed()[promise.group]) return binding;
  }
  return std::nullopt;
}

// A correction holds only near the budget of its sample. Far above that, other failures are left,
// such as outages that outlast a block.
std::optional<Policy> fewest_when_corrected(Policy policy, bool screen) {
  constexpr std::uint32_t kFarAbove = 4;
  for (;;) {
    const std::uint32_t most = kFarAbove * policy.budget;
    policy = calibrated(policy, screen);
    std::optional<Policy> found = fewest_slots(policy, most);
    if (found || most >= policy.problem().largest_budget()) return found;
    policy = policy.at_budget(most);
  }
}

// The fewest slots by tables that samples have corrected. With `screen`, it takes in every promise
// that binds there.
std::optional<Policy> estimated_budget(const Policy& start, bool screen) {
  std::optional<Policy> policy = fewest_slots(start);
  for (std::size_t binding = 0; policy && binding < policy->terms.size();) {
    binding = policy->terms.size();
    policy = fewest_when_corrected(*policy, screen);
  }
  return policy;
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
// What has slack in one segment may have none in another.
Policy without_slack_promises(const Policy& policy) {
  constexpr double kFarFromBinding = 50;
  const std::size_t cheap_lanes = policy.problem().sample_margin() > 0 ? 1 : kQuad;
  if (policy.problem().classes().size() > 1 || policy.terms.size() <= cheap_lanes) return policy;
  const std::vector<double> failures = PlannedRun(policy, policy.strata()).failures();
  std::vector<bool> stays;
  for (const Terms& terms : policy.terms)
    stays.push_back(kFarFromBinding * failures[stays.size()] > terms.aim);
  return policy.with_only(stays);
}

// How many budgets after the smallest are tried too, since their slots may fall worse.
std::uint32_t budgets_to_check(const Policy& policy) {
  constexpr std::uint32_t kSmallBudget = 500;
  const int causes = (policy.problem().is_rough() ? 1 : 0) + (policy.has_one_plan() ? 1 : 0) +
                     (policy.budget < kSmallBudget ? 1 : 0);
  return causes == 3 ? 12 : causes == 2 ? 3 : 0;
}

// Under fading a certificate takes time in proportion to its slots, and to the rarity of what it
// must rule out. That is not spent on budgets far beyond the carrier.
std::uint32_t largest_worth_certifying(const Problem& problem) {
  constexpr double kCarriers = 4;
  constexpr double kSlotsOverRarity = 2e7;
  const Scenario& scenario = problem.scenario();
  const auto fades = [](const Group& group) { return profile_met(group.loss).has_value(); };
  if (std::ranges::none_of(scenario.groups, fades)) return problem.largest_budget();
  return problem.within_limits(
      std::max(kCarriers * scenario.most_slots(), kSlotsOverRarity * (1 - scenario.plan_for)));
}

// The whole run's, from the estimate for the segment that leads, if one does.
SmallestBudget led_by(const Policy& leader, const BudgetRequest& request) {
  if (!leader.only) return certified_budget(leader, 1, request);

  // The prices know better than the first guess which segment that is.
  const Policy all = leader.for_all();
  std::optional<Policy> policy = leader;
  if (const LayerSizes cover = all.cover_of(neediest_under(all).sizes); cover != leader.only->sizes)
    policy = estimated_budget(all.for_only(cover), true);
  const SmallestBudget alone = policy ? certified_budget(*policy, 1, request) : SmallestBudget{all};
  if (!alone.certified) return {all};
  return certified_budget(alone.policy.for_all(), alone.policy.budget, request);
}

// Where each segment must keep the promises, the neediest leads, and the others then follow.
SmallestBudget search_from(const Problem& problem, const SlotOrder& order,
                           const BudgetRequest& request) {
  // No order of the slots makes up for more.
  constexpr double kMostFromOrder = 1.5;
  const Scenario& scenario = problem.scenario();
  Policy first = first_policy(problem, order);
  first.goal = request.goal;
  if (request.sheds_peaks) first = first.shedding();
  Policy leader = first.for_neediest();
  if (leader.only) leader.budget = leader.slots_needed_by(leader.only->sizes);
  if (const std::optional<std::size_t> hopeless = hopeless_promise(leader)) {
    // All cost alike so far, so this one now outweighs the others together.
    first.terms[*hopeless].price *= 1.0 + first.terms.size();
    return {first};
  }

  std::optional<Policy> policy = estimated_budget(leader, true);
  if (policy && scenario.protect == Protect::kGroup && scenario.plan_for > scenario.promise &&
      !first.terms.empty())
    policy = estimated_budget(policy->with_allowed(allowed_by_risk(*policy)), true);
  if (!policy || !may_match(policy->budget, request.most, kMostFromOrder)) return {first};
  if (request.only_estimates) return {.policy = policy->for_all(), .is_estimate = true};
  const Policy even = without_slack_promises(*policy);
  const bool has_order = problem.has_fades() && request.goal == Goal::kPromises;
  const Policy fitted = has_order ? with_best_order(even, !request.fixed.edge_percent) : even;
  SmallestBudget found = led_by(fitted, request);

  // An order that suits the leader may crowd a layer of another segment into one stretch of time.
  BudgetRequest to_beat = request;
  to_beat.most = std::min(request.most, found.need() - 1);
  if (!even.only || fitted.tables == even.tables || even.budget > to_beat.most) return found;
  const SmallestBudget plain = led_by(even, to_beat);
  return plain.certified ? plain : found;
}

// With fewer, some promise would fail in this mode however the losses fall (Markov's inequality).
double fewest_conceivable(const Problem& problem, std::uint8_t mode) {
  if (!is_mode_open_to_all(problem.scenario(), mode)) return HUGE_VAL;
  std::vector<double> rates(problem.layers());
  for (const Promise& promise : problem.promises()) {
    double heard = kLeastChance;
    for (const auto& [phone, weight] : promise.phones)
      heard += weight * (1 - mean_loss(in_mode(*phone.loss, mode), phone.placement));
    for (std::size_t layer = promise.first; layer < promise.end; ++layer)
      rates[layer] = std::max(rates[layer], problem.scenario().promise / heard);
  }
  double slots = 0;
  for (std::size_t layer = 0; layer < rates.size(); ++layer)
    slots += rates[layer] * problem.source_packets(problem.mean_sizes(), layer, mode);
  return slots;
}

// The longest spread needs least, but where its slots fall in step with the losses.
std::vector<SlotOrder> orders_to_try(const Problem& problem, const FixedSpread& fixed) {
  const SlotOrder widest{{widest_spread_ms(problem, fixed), fixed.edge_percent.value_or(0)},
                         Profile::even(problem.layers())};
  std::vector<SlotOrder> orders{widest};
  if (!fixed.ms && widest.spread.ms > 0 && problem.is_rough())
    orders.push_back({{}, widest.profile});
  for (std::size_t index = orders.size(); index-- > 0 && problem.alternates();) {
    orders.push_back(orders[index]);
    orders.back().profile.run = 2;
  }
  return orders;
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

// Each search is local, so it starts from every order under every restriction. The likeliest start
// goes first, and the others need only try to beat it.
std::vector<SmallestBudget> smallest_budgets(const Problem& problem, const BudgetRequest& request) {
  if (lacks_bearers(problem.scenario())) return on_fixed_bearers(problem, request);
  const std::vector<SlotOrder> orders = orders_to_try(problem, request.fixed);
  const SmallestBudget likeliest = search_from(problem, orders.front(), request);
  if (request.only_estimates) return {likeliest};
  std::vector<Restriction> restrictions;
  if (request.tries_restrictions && (request.most == ~0U || !likeliest.certified))
    restrictions = restrictions_of(problem, likeliest.policy.tables->order());
  restrictions.emplace(restrictions.begin());
  const BudgetRequest to_beat{request.fixed, request.sheds_peaks, request.goal,
                              std::min(request.most, likeliest.need() - 1)};
  std::vector<SmallestBudget> found(restrictions.size() * orders.size(), likeliest);
  in_parallel(found.size() - 1, threads_for(likeliest.policy.budget), [&](std::size_t other) {
    const std::size_t start = other + 1;
    found[start] = search_from(problem.under(restrictions[start / orders.size()]),
                               orders[start % orders.size()], to_beat);
  });
  const auto least_of = [&](std::size_t starts) {
    return std::ranges::min(std::span(found).first(starts), {}, &SmallestBudget::need);
  };
  std::vector least{least_of(orders.size()), least_of(found.size())};
  if (least.front().slots() == least.back().slots()) least.pop_back();
  return least;
}

std::optional<std::uint32_t> estimated_slots(Scenario scenario, const FixedSpread& fixed) {
  scenario.coding.bearers = Bearers::kFree;
  const Problem problem(scenario);
  const SmallestBudget found =
      smallest_budgets(problem,
                       {.fixed = fixed, .sheds_peaks = scenario.shed_peaks, .only_estimates = true})
          .front();
  return found.is_estimate ? std::optional(found.policy.budget) : std::nullopt;
}

SmallestBudget certified_budget(const Policy& policy, std::uint32_t least,
                                const BudgetRequest& request) {
  // What fails with many times the tables' estimate fails for a reason that slots do not cure.
  constexpr std::uint32_t kMostTimesEstimate = 16;
  const std::uint32_t most = std::min(largest_worth_certifying(policy.problem()),
                                      kMostTimesEstimate * std::max({policy.budget, least, 16U}));
  // Finer steps than a sample can tell apart would only try its luck.
  constexpr double kSlotsForMargin = 0.02;
  const std::uint32_t grain =
      1 + std::max(policy.budget / tolerances_for(policy).budget_parts,
                   static_cast<std::uint32_t>(kSlotsForMargin * policy.problem().sample_margin() *
                                              policy.budget));
  // The covers begin at the prices with which the neediest passed.
  const auto certified_in = [&](std::uint32_t budget) {
    return certified(policy.at_budget(budget), Effort::kUsual, policy.uses_covers());
  };
  while (least <= request.most && may_match(policy.budget, request.most)) {
    SmallestBudget found{policy};
    // Budgets of no interest are taken to be enough, until an answer rests on that.
    std::vector<std::uint32_t> assumed;
    const auto is_enough = [&](std::uint32_t budget) {
      if (budget > request.most) {
        assumed.push_back(budget);
        return true;
      }
      if (request.tell) request.tell(budget);
      const std::optional<CertifiedRun> run = certified_in(budget);
      if (run) found = {run->policy(), run};
      return run.has_value();
    };
    first_enough(policy.budget, least, most, is_enough, grain);
    const auto fails = [&](std::uint32_t budget) { return !certified_in(budget); };
    if (!found.certified || std::ranges::any_of(assumed, fails)) break;

    const std::uint32_t slots = found.policy.budget;
    std::vector<std::uint32_t> gaps(std::min(budgets_to_check(found.policy), most - slots));
    in_parallel(gaps.size(), threads_for(slots), [&](std::size_t index) {
      const std::uint32_t next = slots + 1 + index;
      gaps[index] = certified(found.policy.at_budget(next), Effort::kThorough) ? 0 : next;
    });
    if (std::ranges::none_of(gaps, std::identity())) return found;
    least = std::ranges::max(gaps) + 1;
  }
  return {policy};
}

SizeClass neediest_under(const Policy& policy) {
  constexpr std::size_t kCandidates = 16;
  const std::span<const SizeClass> strata = policy.strata();
  return std::ranges::max(
      strata.first(std::min(strata.size(), kCandidates)), {}, [&](const SizeClass& each) {
        return policy.cost_of(split_slots(policy.for_only(each.sizes), each.sizes).failures);
      });
}

Policy first_policy(const Problem& problem, SlotOrder order) {
  const Scenario& scenario = problem.scenario();
  double slots = 0;
  for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
    const std::uint8_t mode = problem.modes(layer).front();
    // Any change to a sample's slots changes its luck. So searches that end in the same modes for
    // the promised layers begin alike, whatever other modes they have, and find the same budget.
    constexpr double kRateOfSamples = 4;
    if (problem.sample_margin() == 0) {
      slots +=
          problem.source_packets(problem.mean_sizes(), layer, mode) * usual_rate(scenario, mode);
    } else if (problem.is_promised(layer)) {
      slots += kRateOfSamples * problem.mean_sizes()[layer] / scenario.packet_bytes;
    }
  }
  order.budget = problem.within_limits(slots);
  const double allowed = std::max(1 - scenario.plan_for, kLeastChance);
  Policy policy{.tables = std::make_shared<Tables>(problem, std::move(order),
                                                   std::vector(scenario.groups.size(), allowed),
                                                   likely_to_bind(problem)),
                .each_segment = true};
  policy.terms.assign(policy.tables->binding_promises().size(),
                      {.price = 1 / allowed, .aim = allowed});
  policy.budget = policy.slots_needed_by(problem.mean_sizes());
  return policy;
}

std::uint32_t widest_spread_ms(const Problem& problem, const FixedSpread& fixed) {
  if (fixed.ms) return *fixed.ms;
  return problem.has_fades() ? usual_spread_ms(problem) : 0;
}

std::vector<std::uint8_t> plausible_modes(std::span<const Problem* const> parts,
                                          const SlotOrder& order, std::uint32_t rival) {
  std::vector<double> guesses(parts.front()->scenario().modes.size());
  if (guesses.empty()) return {};
  for (const Problem* part : parts) {
    for (std::size_t mode = 0; mode < guesses.size(); ++mode)
      guesses[mode] = std::max(guesses[mode], fewest_conceivable(*part, mode));
  }
  // The tables of a mode that is hardly heard take longest, and need not be made.
  const auto by_tables = [&](std::size_t mode) {
    std::uint32_t most = 0;
    for (const Problem* part : parts)
      most = std::max(most, first_policy(part->under({.mode = mode}), order).budget);
    return most;
  };
  if (rival == ~0U) rival = by_tables(std::ranges::min_element(guesses) - guesses.begin());
  in_parallel(guesses.size(), threads_for(order.budget), [&](std::size_t mode) {
    if (may_match(guesses[mode], rival)) guesses[mode] = by_tables(mode);
  });
  const double least = std::min<double>(std::ranges::min(guesses), rival);
  std::vector<std::uint8_t> modes;
  for (std::size_t mode = 0; mode < guesses.size(); ++mode) {
    if (may_match(guesses[mode], least)) modes.push_back(mode);
  }
  return modes;
}

std::vector<Restriction> restrictions_of(const Problem& problem, const SlotOrder& order) {
  const Scenario& scenario = problem.scenario();
  std::vector<Restriction> found{{}};
  if (scenario.protect == Protect::kGroup) found.push_back({.worst_phone = true});
  if (scenario.modes.size() > 1 && scenario.coding.modes.empty()) {
    for (const Restriction& each : std::vector(found)) {
      const Problem& with_choice = problem.under(each);
      for (const std::uint8_t mode : plausible_modes(std::array{&with_choice}, order,
                                                     first_policy(with_choice, order).budget))
        found.push_back({each.worst_phone, mode});
    }
  }
  found.erase(found.begin());
  return found;
}

}  // namespace layercast::inline planner
