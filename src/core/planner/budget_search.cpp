#include "core/planner/budget_search.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "core/base/portable_math.h"
#include "core/planner/bisection.h"

namespace layercast::inline planner {
namespace {

Packets source_packets(const Demand& demand) {
  Packets packets(demand.layers.size());
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    if (demand.needs(layer)) packets[layer] = demand.layers[layer].source_packets;
  }
  return packets;
}

// The recipe's rates, but at least what makes up for the mean loss, shrunk or a little stretched
// to fit the budget.
Packets first_guess(const Demand& demand, const Recipe& recipe, std::uint32_t budget) {
  constexpr double kStretchedBy = 1.1;
  std::vector<double> rates = recipe.rates;
  rates.resize(demand.layers.size());
  for (const Promise& promise : demand.promises) {
    for (std::size_t layer = promise.first; layer < promise.end; ++layer) {
      rates[layer] = std::max(rates[layer], 1 / (1 - promise.mean_loss()));
    }
  }
  Packets packets = source_packets(demand);
  Packets spare(packets.size());
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    spare[layer] = std::lround(std::min<double>(packets[layer] * (rates[layer] - 1), budget));
  }
  // From the smallest layer up, so that the largest takes up the rounding.
  std::uint64_t wanted = total(spare);
  std::uint64_t room = budget - total(packets);
  if (room > kStretchedBy * wanted) room = wanted;
  std::vector<std::size_t> layers(packets.size());
  std::iota(layers.begin(), layers.end(), 0);
  std::ranges::stable_sort(layers, {}, [&](std::size_t layer) { return spare[layer]; });
  for (const std::size_t layer : layers) {
    if (spare[layer] == 0) continue;
    const std::uint64_t share = (2 * room * spare[layer] + wanted) / (2 * wanted);
    packets[layer] += share;
    room -= share;
    wanted -= spare[layer];
  }
  return packets;
}

std::size_t index_of_largest(const PerPromise& values) {
  return std::ranges::max_element(values) - values.begin();
}

std::size_t most_broken(const Trial& trial, const PerPromise& allowed) {
  PerPromise breach;
  for (const Estimate& estimate : trial.failures) {
    breach.push_back(estimate.failure / allowed[breach.size()]);
  }
  return index_of_largest(breach);
}

Trial examine(Examiner& examiner, const Packets& packets, const Shape& shape) {
  return examiner.examine(allocate(examiner.demand().layers, packets, shape, examiner.budget()));
}

// No more packets in all than the larger of the two has.
Packets halfway(Packets a, const Packets& b) {
  std::uint32_t carry = 0;
  for (std::size_t layer = 0; layer < a.size(); ++layer) {
    const std::uint32_t both = a[layer] + b[layer];
    a[layer] = (both + carry) / 2;
    carry ^= both % 2;
  }
  return a;
}

// Follows the model's proposals from `best` until they repeat or stop helping. After one that
// overshot, it goes only half of the way.
Trial follow_model(Examiner& examiner, Trial best, const Shape& shape, const PerPromise& allowed) {
  constexpr std::size_t kMostTrials = 14;
  constexpr int kMostIdleTrials = 3;
  constexpr double kProgress = 0.003;
  constexpr double kOvershot = 0.05;
  constexpr double kLittle = 0.1;
  constexpr double kWellWithin = -0.5;
  std::set<Packets> tried{packets_of(best.allocation.layers)};
  Packets packets = best.model.safest(allowed, examiner.budget());
  for (int idle = 0;
       idle < kMostIdleTrials && tried.size() < kMostTrials && tried.insert(packets).second;) {
    Trial trial = examine(examiner, packets, shape);
    trial.model.learn_from(best.model);
    const double gain = best.excess(allowed) - trial.excess(allowed);
    packets = gain < -kOvershot ? halfway(packets, packets_of(best.allocation.layers))
                                : trial.model.safest(allowed, examiner.budget());
    if (gain > 0) best = std::move(trial);
    if (gain < kProgress) ++idle;
    const double excess = best.excess(allowed);
    if (excess < kWellWithin) break;
    // Far from the limit, a little progress decides nothing.
    if (gain > 0 && excess - best.model.excess(packets, allowed) < kLittle * std::abs(excess)) {
      break;
    }
  }
  return best;
}

// Looks at the worst promise first, since most changes do nothing for it.
bool may_beat(Examiner& examiner, const Allocation& allocation, const Trial& best,
              const PerPromise& allowed) {
  const std::size_t worst = most_broken(best, allowed);
  return examiner.estimate(worst, place(allocation)).failure < best.failures[worst].failure;
}

// Moves single packets between layers, for what no smooth model sees: the steps in the odds of a
// few packets or of a short trace.
Trial polish(Examiner& examiner, Trial best, const Shape& shape, const PerPromise& allowed) {
  constexpr int kMostSweeps = 2;
  const Packets least = source_packets(examiner.demand());
  for (int sweep = 0; sweep < kMostSweeps; ++sweep) {
    const double before = best.excess(allowed);
    for (std::size_t from = 0; from < least.size(); ++from) {
      for (std::size_t to = 0; to < least.size() && best.excess(allowed) > 0; ++to) {
        Packets packets = packets_of(best.allocation.layers);
        if (from == to || least[to] == 0 || packets[from] == least[from]) continue;
        --packets[from];
        ++packets[to];
        Allocation moved = allocate(examiner.demand().layers, packets, shape, examiner.budget());
        if (!may_beat(examiner, moved, best, allowed)) continue;
        Trial trial = examiner.examine(std::move(moved));
        if (trial.excess(allowed) < best.excess(allowed)) best = std::move(trial);
      }
    }
    if (best.excess(allowed) == before) break;
  }
  return best;
}

}  // namespace

std::optional<Trial> balance(Examiner& examiner, const Recipe& recipe, const PerPromise& allowed) {
  const Demand& demand = examiner.demand();
  if (total(source_packets(demand)) > examiner.budget() || demand.hopeless_promise()) {
    return std::nullopt;
  }
  Trial first = examine(examiner, first_guess(demand, recipe, examiner.budget()), recipe.shape);
  return follow_model(examiner, std::move(first), recipe.shape, allowed);
}

PerPromise corrected_aim(PerPromise aim, const Demand& demand, const Trial& trial,
                         const Certificate& certificate) {
  for (std::size_t promise = 0; promise < aim.size(); ++promise) {
    const double estimate = trial.failures[promise].failure;
    const double found = certificate.findings[promise].failure;
    const double allowed = demand.promises[promise].allowed;
    if (found > allowed) {
      aim[promise] = std::min(aim[promise], std::max(estimate, aim[promise] / 2) * allowed / found);
    }
  }
  return aim;
}

std::optional<Fit> fit(const Demand& demand, std::uint32_t budget, const Recipe& recipe) {
  constexpr int kRounds = 2;
  constexpr double kWorthPolishing = 1;
  constexpr std::uint32_t kLargestPolished = 400;
  Examiner examiner(demand, budget);
  PerPromise aim = demand.allowed();
  std::optional<Trial> trial = balance(examiner, recipe, aim);
  for (int round = 0; trial && round < kRounds; ++round) {
    if (round > 0) trial = follow_model(examiner, std::move(*trial), recipe.shape, aim);
    if (round > 0 && total(packets_of(trial->allocation.layers)) < budget) {
      // The search saw no use for the last slots, but the certificate may.
      trial = examiner.examine(stretched(trial->allocation, budget, 0));
    }
    if (budget <= kLargestPolished && trial->excess(aim) < kWorthPolishing) {
      trial = polish(examiner, std::move(*trial), recipe.shape, aim);
    }
    if (trial->excess(aim) > 0) break;
    Certificate certificate = examiner.certify(trial->allocation);
    if (certificate.kept) return Fit{std::move(*trial), std::move(certificate)};
    aim = corrected_aim(aim, demand, *trial, certificate);
  }
  return std::nullopt;
}

// Finds the budget at which the excess is 0, by secants in its logarithm within a bracket.
std::optional<Approach> approach_smallest_budget(const Demand& demand, Recipe recipe) {
  constexpr int kMostSteps = 24;
  constexpr double kNear = 0.002;
  constexpr double kLongestStep = 1;
  const PerPromise allowed = demand.allowed();
  const std::uint64_t sources = total(source_packets(demand));
  if (sources > demand.largest_budget || demand.hopeless_promise()) {
    return std::nullopt;
  }
  double short_of = static_cast<double>(sources) - 1;
  double enough = demand.largest_budget + 1;
  double budget = std::max<double>(total(first_guess(demand, recipe, demand.largest_budget)), 1);
  double last_budget = 0;
  double last_excess = 0;
  double last_slope = 0;
  for (int step = 0;; ++step) {
    Examiner examiner(demand, static_cast<std::uint32_t>(budget));
    std::optional<Trial> trial = balance(examiner, recipe, allowed);
    recipe.rates = rates_of(trial->allocation);
    const double excess = trial->excess(allowed);
    (excess > 0 ? short_of : enough) = budget;

    const double slope =
        step == 0 ? 0 : (excess - last_excess) / portable_log(budget / last_budget);
    double change = excess > 0 ? kLongestStep : -kLongestStep;
    if (slope < 0) change = -excess / slope;
    if (step == 0) {
      change = portable_log(std::max(trial->model.cheapest(allowed).total, 1.0) / budget);
    }
    if (std::abs(change) < kNear || enough - short_of <= 1 + kNear * budget || step == kMostSteps) {
      return Approach{std::move(*trial), short_of < demand.largest_budget};
    }
    // Gains that dwindle will not carry further than the last one would.
    const bool dwindling = step > 2 && slope < 0 && slope > last_slope;
    if (dwindling && enough > demand.largest_budget &&
        change > 2 * portable_log(demand.largest_budget / budget)) {
      return Approach{std::move(*trial), false};
    }

    last_budget = budget;
    last_excess = excess;
    last_slope = slope;
    budget *= portable_exp(std::clamp(change, -kLongestStep, kLongestStep));
    budget = std::min<double>(excess > 0 ? std::ceil(budget) : std::floor(budget),
                              demand.largest_budget);
    if (budget <= short_of || budget >= enough) budget = std::floor((short_of + enough) / 2);
  }
}

SmallestBudget smallest_budget(const Demand& demand, const Recipe& recipe, std::uint32_t least) {
  if (demand.promises.empty()) return {.slots = least};
  const std::optional<Approach> near = approach_smallest_budget(demand, recipe);
  if (!near) return {.limiting_promise = demand.hopeless_promise().value_or(0)};

  SmallestBudget smallest{.limiting_promise = most_broken(near->trial, demand.allowed())};
  if (!near->reached) return smallest;
  // A fit that starts from nothing may stop long before the packets that a sparse layer needs.
  Recipe start = recipe;
  if (start.rates.empty()) start.rates = rates_of(near->trial.allocation);
  const auto is_enough = [&](std::uint32_t budget) {
    const std::optional<Fit> found = fit(demand, budget, start);
    if (!found) return false;
    smallest.allocation = found->trial.allocation;
    smallest.limiting_promise =
        index_of_largest(found->trial.model.cheapest(demand.allowed()).prices);
    return true;
  };
  // If far more is still not enough, the chance is too small for any certificate to show.
  constexpr std::uint32_t kFarMore = 4;
  constexpr std::uint32_t kFewSlots = 100;
  const std::uint32_t most =
      std::min(kFarMore * std::max({near->slots(), least, kFewSlots}), demand.largest_budget);
  smallest.slots = first_enough(near->slots(), least, most, is_enough);
  return smallest;
}

}  // namespace layercast::inline planner
