#include "core/planner/run/best_bitrate.h"

#include <algorithm>
#include <utility>

#include "core/base/portable_math.h"
#include "core/planner/evaluation/run_share.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/code_choice.h"
#include "core/planner/run/longer_turns.h"
#include "core/planner/run/prices.h"
#include "core/planner/run/risk_aims.h"
#include "core/planner/run/spread_choice.h"

namespace layercast::inline planner {
namespace {

Policy at_budget(const SmallestBudget& smallest, std::uint32_t budget) {
  Policy policy = smallest.policy;
  policy.budget = budget;
  policy.most_slots =
      policy.most_slots_for(policy.strata().front().sizes, smallest.slots().value_or(0));
  return policy.at_budget(budget);
}

// Slots beyond the smallest budget go first to shedding less, and ever more to a stricter guard. It
// reaches what `plan_for` leaves at the peak budget, from where each segment keeps that by itself.
Policy with_guard(Policy policy, std::uint32_t smallest, std::uint32_t peak) {
  if (policy.each_segment || policy.terms.empty()) return policy;
  const double along =
      portable_log(1.0 * policy.budget / smallest) / portable_log(1.0 * peak / smallest);
  const double strictest = std::min(std::ranges::max(policy.tables->allowed()), kLoosestGuard);
  policy.guard =
      kLoosestGuard * portable_exp(along * along * portable_log(strictest / kLoosestGuard));
  return policy;
}

// The guard can tighten faster than the slots grow. It is then eased, until it sheds no more than a
// smaller budget would under its own.
CertifiedRun without_more_shedding(const CertifiedRun& found, std::uint32_t smallest,
                                   std::uint32_t peak) {
  constexpr double kStep = 0.96;
  constexpr int kHalvings = 6;
  const Policy& policy = found.policy();
  if (policy.each_segment || policy.guard >= kLoosestGuard) return found;
  const auto shed_under = [](const Policy& tried) {
    const PlannedRun run(tried, tried.strata());
    double shed = 0;
    for (std::size_t binding = 0; binding < tried.terms.size(); ++binding)
      shed += run.shed_share(tried.tables->promise(binding).end);
    return shed;
  };
  const double shed = shed_under(policy);
  double least = shed;
  for (Policy smaller = policy; least > 0;) {
    smaller.budget = static_cast<std::uint32_t>(kStep * smaller.budget);
    if (smaller.budget < smallest) break;
    least = std::min(least, shed_under(with_guard(smaller, smallest, peak)));
  }
  if (least == shed) return found;
  Policy eased = policy;
  eased.guard =
      1 / largest_for_which(1 / kLoosestGuard, 1 / policy.guard, kHalvings, [&](double inverse) {
        eased.guard = 1 / inverse;
        return shed_under(eased) <= least;
      });
  return certified(eased, Effort::kUsual, true).value_or(found);
}

// The tables were corrected for other plans. Where a certificate takes long, a small sample
// corrects them first.
std::optional<CertifiedRun> certified_for_bitrate(Policy policy) {
  if (policy.has_one_plan()) {
    const std::optional<CertifiedRun> found = certified(policy, Effort::kUsual);
    return found ? std::optional(at_the_limit(*found)) : std::nullopt;
  }
  settle_prices(policy);
  return certified(calibrated(policy), Effort::kUsual);
}

// By more than a shorter spread may cost. Their prices must be settled.
bool carries_more(const Policy& one, const Policy& other) {
  const auto carried = [](const Policy& policy) {
    return 1 - PlannedRun(policy, policy.strata()).missed();
  };
  return (1 - kMeasuredTolerance) * carried(one) > carried(other);
}

// The tables chose the shortest spread, but its certificate may ask for packets that they did not.
std::optional<CertifiedRun> certified_at_either(const Policy& shortest, Policy widest) {
  std::optional<CertifiedRun> found = certified_for_bitrate(shortest);
  if (shortest.tables == widest.tables) return found;
  if (found) {
    settle_prices(widest);
    if (!carries_more(widest, found->policy())) return found;
  }
  const std::optional<CertifiedRun> wider = certified_for_bitrate(widest);
  return !found || (wider && carries_more(wider->policy(), found->policy())) ? wider : found;
}

// The luck of a sample, in the tables or in a certificate, may cost a whole layer that only just
// fits. So the first plan within the margin that carries much more gets a closer look.
CertifiedRun with_layer_that_just_fits(const CertifiedRun& found, const Policy& widest) {
  constexpr double kMuchMore = 1.05;
  const double margin = widest.problem().sample_margin();
  if (margin == 0 || !widest.has_one_plan()) return found;
  const auto is_richer = [&](double missed) {
    return 1 - missed > kMuchMore * (1 - found.run->missed());
  };
  for (const double share : {0.0, 0.25, 0.5, 1.0}) {
    Policy bolder = widest;
    for (Terms& terms : bolder.terms) terms.correction /= 1 + share * margin;
    if (const Forecast its = settle_prices(bolder); its.ratio > 1 || !is_richer(its.missed))
      continue;
    const std::optional<CertifiedRun> kept = certified(bolder, Effort::kThorough, true);
    return kept && reaches_aims(*kept) && is_richer(kept->run->missed()) ? *kept : found;
  }
  return found;
}

// The aims are as low as the tables allow, so a certificate may just miss them. They then go ever
// further back towards those of `start`, which leave the risk as it comes.
std::optional<CertifiedRun> certified_at_easier_aims(const Policy& aiming, const Policy& start) {
  for (const double back : {1.0 / 16, 1.0 / 4, 1.0 / 2}) {
    Policy eased = aiming;
    for (std::size_t binding = 0; binding < eased.terms.size(); ++binding) {
      Terms& terms = eased.terms[binding];
      const double easiest = binding < start.terms.size()
                                 ? start.terms[binding].aim
                                 : eased.tables->allowed()[eased.tables->promise(binding).group];
      if (easiest <= terms.aim) continue;
      const double factor = portable_exp(back * portable_log(easiest / terms.aim));
      terms.aim *= factor;
      terms.price /= factor;
    }
    if (std::ranges::equal(eased.terms, aiming.terms, {}, &Terms::aim, &Terms::aim)) break;
    if (std::optional<CertifiedRun> found = certified_for_bitrate(for_bitrate(eased))) return found;
  }
  return std::nullopt;
}

// The tables know no trace's worst offset, and an attempt mends only what it saw fail. With ever
// more room for the promises, the layers above them stay as far as can be certified.
std::optional<CertifiedRun> certified_with_room(Policy policy) {
  policy.makes_room = true;
  if (policy.each_segment) {
    if (std::optional<CertifiedRun> found = certified(policy, Effort::kUsual)) return found;
  }
  std::vector<double> steps{4, 4, 4, 4, 30, 30, 1000, 1000};
  // Sampled failures may fall so slowly that one such step takes all the spare slots.
  if (policy.problem().sample_margin() > 0) steps.insert(steps.begin(), {1.05, 1.1, 1.2, 1.4, 2});
  for (const double more : steps) {
    for (Terms& terms : policy.terms) terms.correction *= more;
    if (settle_prices(policy).ratio > 1) break;
    if (std::optional<CertifiedRun> found = certified_once(policy)) return found;
  }
  return std::nullopt;
}

// Where the tables are blind to what a certificate finds, their prices mean nothing. The plan for
// the promises alone has passed, so its own prices stay, and the bitrate gets ever less weight.
CertifiedRun with_some_bitrate(const CertifiedRun& lean) {
  for (const double dearer : {1, 20, 400, 8000}) {
    Policy policy = for_bitrate(lean.policy());
    for (Terms& terms : policy.terms) terms.price *= dearer;
    if (std::optional<CertifiedRun> found = certified_once(policy)) return *std::move(found);
  }
  return lean;
}

Policy for_targets(Policy policy) {
  policy.goal = Goal::kTargets;
  policy.guard = 1;
  policy.each_segment = false;
  for (Terms& terms : policy.terms) terms.price = 0;
  return policy;
}

// With each group allowed so much, and not steered by at all if that is 1. Nothing if that does not
// seem to fit.
std::optional<Policy> keeping(const Policy& start, const std::vector<double>& allowed) {
  std::vector<bool> stays;
  while (stays.size() < start.terms.size())
    stays.push_back(allowed[start.tables->promise(stays.size()).group] < 1);
  Policy policy = start.with_only(stays).with_allowed(allowed);
  for (Terms& terms : policy.terms) terms.price = 1 / terms.aim;
  policy = for_bitrate(policy);
  for (std::size_t binding = ~0U;
       std::exchange(binding, policy.terms.size()) != policy.terms.size();) {
    if (settle_prices(policy).ratio > 1.1) return std::nullopt;
    policy = calibrated(policy, true);
  }
  return !policy.terms.empty() && settle_prices(policy).ratio <= 1 ? std::optional(policy)
                                                                   : std::nullopt;
}

}  // namespace

std::optional<CertifiedRun> promises_alone(const SmallestBudget& smallest, std::uint32_t budget) {
  if (budget == smallest.policy.budget) return smallest.certified;
  return in_any_turns(at_budget(smallest, budget),
                      [](const Policy& policy) { return certified(policy, Effort::kThorough); });
}

std::optional<CertifiedRun> best_bitrate(const SmallestBudget& smallest,
                                         std::optional<std::uint32_t> peak_budget,
                                         const FixedSpread& fixed, std::uint32_t budget) {
  const Policy lean = at_budget(smallest, budget);
  const std::uint32_t peak =
      std::max(peak_budget.value_or(lean.problem().largest_budget()), budget + 1);
  const Policy guarded = with_guard(lean, smallest.policy.budget, peak);
  RiskAims aims(guarded, smallest.policy);
  Policy widest = for_bitrate(aims.policy());
  Policy shortest = with_least_spread(widest, fixed);
  while (aims.learn_from(shortest)) {
    widest = for_bitrate(aims.policy());
    shortest = with_least_spread(widest, fixed);
  }

  // Each gives up more, down to what the smallest budget was certified with.
  std::optional<CertifiedRun> found = certified_at_either(shortest, widest);
  if (found) found = with_layer_that_just_fits(*found, widest);
  const bool aims_higher =
      guarded.guard < lean.guard ||
      !std::ranges::equal(widest.terms, lean.terms, {}, &Terms::aim, &Terms::aim);
  if (!found) found = certified_at_easier_aims(aims.policy(), guarded);
  if (!found && aims_higher) found = certified_for_bitrate(for_bitrate(lean));
  if (!found) found = certified_with_room(widest);
  if (!found && aims_higher) found = certified_with_room(for_bitrate(lean));
  if (found) return without_more_shedding(*found, smallest.policy.budget, peak);
  found = promises_alone(smallest, budget);
  return found ? std::optional(with_some_bitrate(*found)) : std::nullopt;
}

std::pair<Policy, std::optional<CertifiedRun>> with_own_packets(const SmallestBudget& smallest,
                                                                const FixedSpread& fixed) {
  const Problem& problem = smallest.policy.problem();
  SlotOrder order = smallest.policy.tables->order();
  order.profile = Profile::even(problem.layers());
  order.budget = problem.scenario().budget;
  Policy policy = smallest.policy.with_order(order);
  policy.budget = order.budget;
  policy.has_own_packets = true;
  if (!policy.each_segment) policy.guard = 1;
  policy = for_bitrate(calibrated(policy));
  if (settle_prices(policy).ratio > 1) {
    policy = for_targets(policy);
    policy.each_segment = smallest.policy.each_segment;
  }
  const Policy shortest = with_least_spread(policy, fixed);
  std::optional<CertifiedRun> found = certified(shortest, Effort::kThorough, true);
  if (!found && shortest.tables != policy.tables)
    found = certified(policy, Effort::kThorough, true);
  if (!found) return {shortest, std::nullopt};
  found = with_faster_codes(*found);
  return {found->policy(), found};
}

std::optional<CertifiedRun> certified_for(const LayerSizes& sizes, const Policy& policy) {
  Policy alone = policy.for_only(sizes);
  for (Terms& terms : alone.terms) terms.price = std::max(terms.price, kLeastChance);
  alone.guard = kLoosestGuard;
  alone.codes = {};
  std::optional<CertifiedRun> found = certified(for_bitrate(alone), Effort::kUsual);
  alone.goal = Goal::kPromises;
  if (!found) found = certified(alone, Effort::kThorough);
  return found ? std::optional(with_faster_codes(*found)) : std::nullopt;
}

Policy best_effort(const SmallestBudget& smallest, std::uint32_t budget) {
  constexpr double kLostCause = 0.1;

  const Scenario& scenario = smallest.policy.problem().scenario();
  const Policy policy = at_budget(smallest, budget).shedding();
  std::vector<double> allowed = policy.tables->allowed();
  for (double& failure : allowed) failure = std::max(failure, 1 - scenario.promise);
  if (std::optional<Policy> eased = keeping(policy, allowed)) return *eased;

  const PlannedRun on_target(for_targets(policy), policy.strata());

  allowed = policy.tables->allowed();
  for (std::size_t index = 0; index < allowed.size(); ++index) {
    if (!reaches(kLostCause, scenario, on_target, policy.strata(), scenario.groups[index]))
      allowed[index] = 1;
  }
  if (allowed == policy.tables->allowed()) return on_target.policy();
  return keeping(policy, allowed).value_or(on_target.policy());
}

}  // namespace layercast::inline planner
