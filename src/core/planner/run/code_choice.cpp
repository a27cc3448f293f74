#include "core/planner/run/code_choice.h"

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <utility>

#include "core/planner/evaluation/group_failure.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/run/code_trial.h"
#include "core/planner/run/prices.h"

namespace layercast::inline planner {
namespace {

// The constants that are tried.
constexpr std::array kCopiedShares{0.0, 0.45, 0.7};
constexpr std::array kUnknownsInRow{3.0, 3.8, 4.7, 5.8, 7.0, 8.5, 11.0};
constexpr std::array kDenseHeard{0.0, 1.5, 3.0, 4.5, 6.5, 10.0, 16.0, 28.0};
// Of a promise's aim. A certificate's bound is about so uncertain anyway.
constexpr double kLeastRoom = 0.01;

// Downhill from a rule that suits most layers, with copies and without, among those that are no
// lighter than `least`. No rule at all may win. `cost` may stop at any figure above its second
// argument.
template <typename Cost>
CodeRule cheapest(std::span<const double> copied_shares, const CodeRule& least, const Cost& cost) {
  using Place = std::array<std::ptrdiff_t, 2>;
  constexpr Place kUsual{2, 4};
  constexpr double kAny = std::numeric_limits<double>::infinity();
  const std::span unknowns(std::ranges::lower_bound(kUnknownsInRow, least.unknowns_in_row),
                           kUnknownsInRow.end());
  const std::span dense(std::ranges::lower_bound(kDenseHeard, least.dense_heard),
                        kDenseHeard.end());
  std::pair best{cost(CodeRule{}, kAny), CodeRule{}};
  for (const double copied : copied_shares) {
    const auto rule_at = [&](Place at) { return CodeRule{unknowns[at[0]], dense[at[1]], copied}; };
    Place at{std::max<std::ptrdiff_t>(&kUnknownsInRow[kUsual[0]] - unknowns.data(), 0),
             std::max<std::ptrdiff_t>(&kDenseHeard[kUsual[1]] - dense.data(), 0)};
    double lowest = cost(rule_at(at), kAny);
    for (Place from{-1}; std::exchange(from, at) != at;) {
      for (const auto [heavier, denser] : {Place{1, 0}, {0, 1}, {-1, 0}, {0, -1}, {1, -1}}) {
        const Place next{from[0] + heavier, from[1] + denser};
        if (std::min(next[0], next[1]) < 0 || next[0] >= std::ssize(unknowns) ||
            next[1] >= std::ssize(dense))
          continue;
        if (const double its = cost(rule_at(next), lowest); its < lowest)
          std::tie(at, lowest) = std::pair(next, its);
      }
    }
    if (lowest < best.first) best = {lowest, rule_at(at)};
  }
  return best.second;
}

// A promise at its limit has no room for any harm. So a steady run's packets move to the promise
// with the least, while a part of the tolerance pays for that. Near the smallest budget even one
// packet may cost more. Returns the share of the bitrate that was spent.
double make_room(Policy& policy) {
  constexpr double kAmpleRoom = 0.25;
  // Without the first few percent, whole layers stay dense.
  const auto affordable = [](double room) {
    return (room < 3 * kLeastRoom ? 0.8 : 0.3) * kBitrateTolerance;
  };
  // Among many segments the prices move smoothly, so they say what room costs.
  if (!policy.problem().is_steady()) {
    const double room = std::min(affordable(kAmpleRoom) / policy.cost_at_aims(), kAmpleRoom);
    const double spent = room * policy.cost_at_aims();
    for (Terms& terms : policy.terms) terms.aim *= 1 - room;
    settle_prices(policy);
    return spent;
  }
  const LayerSizes& sizes = policy.problem().classes().front().sizes;
  const Split first = split_slots(policy, sizes);
  const std::vector<Terms> wanted = policy.terms;
  Split split = first;
  std::vector<bool> is_dear(wanted.size());
  while (true) {
    std::pair least{kAmpleRoom, wanted.size()};
    for (std::size_t binding = 0; binding < wanted.size(); ++binding) {
      if (!is_dear[binding])
        least = std::min(least, {1 - split.failures[binding] / wanted[binding].aim, binding});
    }
    const auto [room, binding] = least;
    if (binding == wanted.size() || room == kAmpleRoom)
      return std::max(split.missed - first.missed, 0.0);
    Policy tried = policy;
    tried.terms[binding].aim = split.failures[binding] * (1 - std::max(room, kLeastRoom) / 2);
    const Split moved = split_slots(tried, sizes);
    is_dear[binding] =
        moved.missed - first.missed > affordable(room) * (1 - first.missed) ||
        !std::ranges::equal(moved.failures, tried.terms, std::less_equal(), {}, &Terms::aim);
    if (!is_dear[binding]) std::tie(policy, split) = std::pair(tried, moved);
  }
}

// The fastest rules whose harms fit in the room, and then ever heavier ones.
class RuleSearch {
 public:
  explicit RuleSearch(const Policy& plain)
      : policy_(plain),
        tolerance_(kMeasuredTolerance * (1 - make_room(policy_) / kBitrateTolerance)),
        strata_(policy_, plain.tables->strata()),
        plain_kbps_(kbps_of(strata_)),
        trial_(strata_),
        room_{tolerance_},
        prices_(1 + plain.terms.size(), kLeastPriceNs) {
    for (const double failure : strata_.failures()) {
      const double aim = plain.terms[room_.size() - 1].aim;
      room_.push_back(std::max(aim - failure, kLeastRoom * aim));
    }
    // A trace's worst offset is not among the sampled paths, and needs some dense rows.
    const CodeRule lightest{.dense_heard = plain.problem().is_rough() ? 3.0 : 0.0};
    for (std::size_t layer = 0; layer < plain.problem().layers(); ++layer) {
      const bool is_free = plain.problem().plain_code(layer) == LayerCode{};
      least_.push_back(is_free ? std::optional(lightest) : std::nullopt);
    }
  }

  // Nothing if no rules are left.
  std::optional<Policy> next() {
    for (std::vector<CodeRule> too_dear;; too_dear = policy_.codes) {
      policy_.codes = fastest();
      if (policy_.codes == std::vector<CodeRule>(least_.size())) return std::nullopt;
      if (policy_.codes == too_dear) {
        refuse(least_.size());
      } else if (kbps_of({policy_, strata_.classes()}) >= (1 - tolerance_) * plain_kbps_) {
        return policy_;
      }
      // The trial chose by its own paths, so it is too hopeful of what it chose.
      prices_[kBitrate] *= kRise * kRise;
    }
  }

  // The last rules of the layers below `end` must be heavier. Where none can be, the highest layer
  // keeps its own code. Returns false if all of them have it already.
  bool refuse(std::size_t end) {
    constexpr double kHeavier = 1.1;
    std::optional<std::size_t> highest;
    bool is_heavier = false;
    for (std::size_t layer = 0; layer < end; ++layer) {
      const CodeRule& last = policy_.codes[layer];
      if (last == CodeRule{}) continue;
      highest = layer;
      is_heavier |= last.unknowns_in_row < kUnknownsInRow.back();
      least_[layer] = {std::min(kHeavier * last.unknowns_in_row, kUnknownsInRow.back()),
                       std::min(last.dense_heard + 1, kDenseHeard.back())};
    }
    if (highest && !is_heavier) least_[*highest].reset();
    return highest.has_value();
  }

 private:
  static constexpr double kLeastPriceNs = 300;
  static constexpr double kRise = 1.6;

  static double kbps_of(const PlannedRun& run) {
    constexpr std::size_t kJudgedOn = 96;
    return sample_kbps(run.policy().problem().scenario(), run, kJudgedOn);
  }

  // Each account has one price in time for all layers, which rises until their harms fit. A small
  // harm is known too roughly for any price to put dense rows in its place. A certificate must.
  std::vector<CodeRule> fastest() {
    constexpr double kMostPriceNs = 3000;
    while (true) {
      std::vector<CodeRule> rules;
      Harm used(room_.size());
      for (std::size_t layer = 0; layer < least_.size(); ++layer) {
        rules.push_back(cheapest_for(layer));
        std::ranges::transform(used, trial_.harm_of(layer, rules.back()), used.begin(),
                               std::plus());
      }
      bool fits = true;
      for (std::size_t account = 0; account < used.size(); ++account) {
        if (used[account] <= room_[account] || prices_[account] >= kMostPriceNs) continue;
        prices_[account] *= kRise;
        fits = false;
      }
      if (fits) return rules;
    }
  }

  CodeRule cheapest_for(std::size_t layer) {
    const std::optional<CodeRule>& least = least_[layer];
    if (!least) return {};
    // Copies can fall in step with a trace, and its bound has no count for them.
    const auto copied =
        std::span(kCopiedShares).first(policy_.problem().is_rough() ? 1 : kCopiedShares.size());
    return cheapest(copied, *least, [&](const CodeRule& rule, double rival) {
      double cost = trial_.ns_of(layer, rule);
      for (std::size_t account = 0; account < room_.size() && cost < rival; ++account)
        cost += prices_[account] * trial_.harm_of(layer, rule)[account] / room_[account];
      return cost;
    });
  }

  Policy policy_;
  double tolerance_;  // What is left for the rows' own harm.
  PlannedRun strata_;
  double plain_kbps_;
  CodeTrial trial_;
  Harm room_;
  std::vector<double> prices_;  // For each account's whole room, in ns.
  // For each layer, the lightest rule that is left. Nothing once it keeps the scenario's own code.
  std::vector<std::optional<CodeRule>> least_;
};

bool may_have_xor_rows(const Problem& problem) {
  const Coding& coding = problem.scenario().coding;
  // Where losses alternate, phones lose nearly the same packets, and would fail together.
  return coding.scheme == Scheme::kAuto && coding.field == Field::kBytes && !problem.alternates();
}

}  // namespace

std::optional<CertifiedRun> certified_with_fastest_codes(const Policy& plain) {
  if (!may_have_xor_rows(plain.problem())) return std::nullopt;
  const std::optional<Policy> coded = RuleSearch(plain).next();
  std::optional<CertifiedRun> found =
      coded ? certified(*coded, Effort::kUsual, true) : std::nullopt;
  return found && draws_keep_risk(*found->run) ? found : std::nullopt;
}

CertifiedRun with_cheaper_codes(const CertifiedRun& plain) {
  const Problem& problem = plain.policy().problem();
  if (!may_have_xor_rows(problem)) return plain;
  RuleSearch search(plain.policy());
  while (std::optional<Policy> coded = search.next()) {
    std::size_t missed = problem.layers();
    if (keeps_each_segment(*coded)) {
      CertifiedRun tried = examined(*coded, Effort::kThorough);
      const std::optional<std::size_t> target = tried.lowest_missed_target();
      if (!target && draws_keep_risk(*tried.run)) return tried;
      missed = target.value_or(missed);
    }
    if (!search.refuse(missed)) break;
  }
  return plain;
}

}  // namespace layercast::inline planner
