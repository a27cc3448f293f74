#include "core/planner/search/lean_design.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "core/base/portable_math.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

// A smaller saving may be the sample's noise.
constexpr double kLeastSaving = 2e-4;

std::uint32_t budget_for(const Problem& problem, const Design& design) {
  const std::vector<double> packets = wanted_packets(problem, design);
  return static_cast<std::uint32_t>(
      std::clamp<double>(std::round(std::accumulate(packets.begin(), packets.end(), 0.0)), 1,
                         problem.largest_budget()));
}

// One evaluation, and the descent on its models.
LeanDesign step_from(Search& search, const Evaluation& evaluation, const Watched& watched,
                     const TrustRegion& region) {
  const PacketBounds bounds = region.around(evaluation);
  Objective objective = search.objective(evaluation, Goal::kFewestSlots, bounds);
  const std::vector<double> packets = objective.descend(bounds);
  double slots = std::accumulate(packets.begin(), packets.end(), 0.0);
  // The region may have kept the packets short. The budget grows at most about like this power of 1
  // / failure.
  constexpr double kElasticity = 0.3;
  slots *= portable_exp(kElasticity * std::max(objective.log_ratio(packets), 0.0));
  return {with_packets(search.problem(), evaluation.design, packets), watched, slots};
}

// Certifies a little above the estimate, only to learn which promises must be watched.
LeanDesign with_all_that_bind(const Problem& problem, LeanDesign lean) {
  constexpr double kRoom = 1.01;
  while (lean.watched.size() < problem.promises().size() &&
         lean.slots < problem.largest_budget() / kRoom) {
    Watched watched = lean.watched;
    Search search(problem, static_cast<std::uint32_t>(lean.slots * kRoom) + 1, lean.design.spread,
                  watched);
    search.solve(search.balance(lean.design, Goal::kSafest), Goal::kSafest, Effort::kUsual);
    if (watched == lean.watched) break;
    lean = fewest_slots(problem, lean.design, watched);
  }
  return lean;
}

LeanDesign with_best_modes(const Problem& problem, const FirstGuess& guess, LeanDesign lean) {
  // By itself a layer may need this much more in a mode that is the best beside the others.
  constexpr double kPlausible = 1.25;
  constexpr double kRounding = 2;
  for (bool improved = true; std::exchange(improved, false);) {
    for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
      const std::vector<double>& packets = guess.packets[layer];
      for (const std::uint8_t mode : problem.modes(layer)) {
        const bool is_plausible =
            packets[mode] <= kPlausible * std::ranges::min(packets) + kRounding ||
            (lean.slots > problem.largest_budget() && std::isfinite(packets[mode]));
        if (mode == lean.design.layers[layer].mode || !problem.is_promised(layer) || !is_plausible)
          continue;
        LeanDesign other = fewest_slots(
            problem, with_mode(problem, guess, lean.design, layer, mode), lean.watched);
        if (other.slots < lean.slots) other = with_all_that_bind(problem, std::move(other));
        if (other.slots >= lean.slots * (1 - kLeastSaving)) continue;
        lean = std::move(other);
        improved = true;
      }
    }
  }
  return lean;
}

// Losses that alternate can take every packet of a layer, but never both of a pair.
LeanDesign in_pairs(const Problem& problem, const FirstGuess& guess, const Watched& watched) {
  Design design = guess.design;
  for (std::size_t index = 0; index < design.layers.size(); ++index) {
    LayerDesign& layer = design.layers[index];
    layer.order.run = 1.5 / std::max(problem.source_packets(index, layer.mode), 1U);
  }
  return with_all_that_bind(problem, fewest_slots(problem, design, watched));
}

// A pattern search over the order of the slots, with steps that halve. It stays at one budget for
// each size of step, so that all designs meet the same paths.
class OrderSearch {
 public:
  OrderSearch(const Problem& problem, LeanDesign lean, bool edge_is_free)
      : problem_(problem), lean_(std::move(lean)), edge_is_free_(edge_is_free) {}

  LeanDesign run() {
    // Large blocks take long to evaluate, and get fewer tries.
    constexpr double kSlotsInAll = 1.5e6;
    constexpr double kFewestTries = 12;
    const LeanDesign start = lean_;
    tries_left_ = std::max(kSlotsInAll / lean_.slots, kFewestTries);
    for (const double step : {1.0, 0.5, 0.25, 0.125}) {
      if (tries_left_ <= 0) break;
      search_.emplace(problem_, budget_for(problem_, lean_.design), lean_.design.spread,
                      lean_.watched);
      if (step == 1) assign_tiers();
      lean_ = judged(*search_, lean_.design);
      sweep(step);
      lean_ = fewest_slots(problem_, lean_.design, lean_.watched, Search::kNarrowTrust);
    }
    return lean_.slots < start.slots ? lean_ : start;
  }

 private:
  using Change = std::function<void(Design&)>;

  // Layers between two promises that bind stand or fall together, so they share their order.
  void assign_tiers() {
    constexpr double kBinds = 0.3;
    const Evaluation evaluation = search_->evaluate(lean_.design, Goal::kFewestSlots);
    std::vector<bool> ends_tier(problem_.layers());
    for (const PromiseModel& promise : evaluation.promises) {
      if (promise.estimate > kBinds * promise.room)
        ends_tier[problem_.promises()[promise.promise].end - 1] = true;
    }
    for (std::size_t layer = 0; layer < problem_.layers(); ++layer) {
      lean_.design.layers[layer].order.tier = tiers_;
      if (ends_tier[layer]) ++tiers_;
    }
  }

  void sweep(double step) {
    constexpr double kEndsStep = 0.08;  // Of a layer's packets.
    constexpr double kByTimeStep = 0.8;
    constexpr double kEdgeStep = 12;
    const bool is_uneven = lean_.design.spread.ms > 0 || problem_.scenario().air;
    for (std::uint32_t tier = 0; tier < tiers_; ++tier) {
      if (is_uneven && tiers_ > 1) {
        either_way([&](double way) {
          return in_tier(
              tier, [=](LayerDesign& layer) { layer.order.by_time += way * step * kByTimeStep; });
        });
      }
      if (tiers_ > 1) {
        either_way([&](double way) {
          return in_tier(tier, [=](LayerDesign& layer) {
            layer.order.ends =
                std::max(layer.order.ends + way * step * kEndsStep * layer.rate, 0.0);
          });
        });
      }
    }
    if (edge_is_free_ && lean_.design.spread.ms > 0) {
      either_way([&](double way) {
        return [=](Design& design) {
          design.spread.edge_percent = static_cast<std::uint32_t>(std::clamp<double>(
              design.spread.edge_percent + way * step * kEdgeStep, 0, kMaxEdgePercent));
        };
      });
    }
    if (step < 1 && tiers_ > 1) try_runs();
  }

  // A layer with far more packets than it needs can be had whole from one end, or from a few runs.
  // Another may gain by short runs, which leave longer stretches to the layers that fade most.
  void try_runs() {
    constexpr double kAmpleRate = 4;
    for (std::size_t layer = 0; layer < problem_.layers(); ++layer) {
      const bool is_ample = lean_.design.layers[layer].rate >= kAmpleRate;
      if (is_ample) attempt([=](Design& design) { design.layers[layer].order.ends = 1; });
      for (const double run : {0.0, 0.25, 1.0 / 3, 0.5, 1.0}) {
        if (is_ample || run <= 0.25)
          attempt([=](Design& design) { design.layers[layer].order.run = run; });
      }
    }
  }

  static Change in_tier(std::uint32_t tier, const std::function<void(LayerDesign&)>& change) {
    return [=](Design& design) {
      for (LayerDesign& layer : design.layers) {
        if (layer.order.tier == tier) change(layer);
      }
    };
  }

  // Goes on in the first direction that helps.
  void either_way(const std::function<Change(double)>& change) {
    for (const double way : {1.0, -1.0}) {
      bool helped = false;
      while (attempt(change(way))) helped = true;
      if (helped) return;
    }
  }

  bool attempt(const Change& change) {
    Design design = lean_.design;
    change(design);
    if (design == lean_.design || tries_left_-- <= 0) return false;
    const std::uint32_t budget = search_->timeline().slots();
    std::optional<Search> other;
    if (design.spread != lean_.design.spread)
      other.emplace(problem_, budget, design.spread, lean_.watched);
    const LeanDesign tried = judged(other ? *other : *search_, design);
    if (tried.slots >= lean_.slots * (1 - kLeastSaving)) return false;
    if (other) search_.emplace(problem_, budget, design.spread, lean_.watched);
    // The models are only to be believed near the packets that they were fitted at.
    const LeanDesign checked = judged(*search_, tried.design);
    lean_.design = checked.design;
    lean_.slots = std::min(checked.slots, lean_.slots * (1 - kLeastSaving));
    return true;
  }

  LeanDesign judged(Search& search, const Design& design) const {
    return step_from(search, search.evaluate(design, Goal::kFewestSlots), lean_.watched,
                     TrustRegion(problem_, 2 * Search::kNarrowTrust));
  }

  const Problem& problem_;
  LeanDesign lean_;
  bool edge_is_free_;
  std::optional<Search> search_;
  std::uint32_t tiers_ = 0;
  double tries_left_ = 0;
};

}  // namespace

LeanDesign fewest_slots(const Problem& problem, Design design, Watched watched, double trust) {
  constexpr int kMostSteps = 16;
  constexpr double kSettledShare = 0.005;
  constexpr double kSettledPackets = 0.75;
  constexpr std::uint32_t kLargeBlock = 8192;
  TrustRegion region(problem, trust);
  LeanDesign lean{std::move(design), std::move(watched)};
  std::vector<std::vector<double>> seen;
  for (int step = 0; step < kMostSteps; ++step) {
    const std::uint32_t budget = budget_for(problem, lean.design);
    Search search(problem, budget, lean.design.spread, lean.watched);
    const Evaluation evaluation = search.evaluate(lean.design, Goal::kFewestSlots);
    lean = step_from(search, evaluation, lean.watched, region);
    const std::vector<double> from = evaluation.packets();
    const std::vector<double> to = wanted_packets(problem, lean.design);
    region.note_move(from, to);
    if (std::ranges::count(seen, from) > 1) break;
    seen.push_back(from);
    const bool has_settled = std::ranges::equal(from, to, [&](double before, double after) {
      return std::abs(after - before) <= std::max(kSettledShare * before, kSettledPackets);
    });
    const bool is_past_limit =
        budget == problem.largest_budget() && lean.slots > budget && step >= kMostSteps / 4;
    // In a large block the paths are too few to settle the layers, but their sum stops changing.
    const bool is_as_before =
        budget > kLargeBlock && std::abs(lean.slots - budget) < kSettledShare / 4 * budget;
    if (has_settled || is_past_limit || is_as_before) break;
  }
  return lean;
}

Spread widest_spread(const Problem& problem, const FixedSpread& fixed) {
  // A group that is promised nothing may gain bitrate by it too.
  const bool any_fades = !problem.is_memoryless() ||
                         std::ranges::any_of(problem.scenario().groups, [](const Group& group) {
                           return !PhoneChannel({&group.loss}, 0).is_memoryless();
                         });
  const Scenario& scenario = problem.scenario();
  const std::uint32_t longest =
      any_fades ? longest_spread_ms(scenario.deadline_ms, scenario.segment_ms) : 0;
  return {fixed.ms.value_or(longest), fixed.edge_percent.value_or(0)};
}

LeanDesign leanest_design(const Problem& problem, const FirstGuess& guess,
                          const FixedSpread& fixed) {
  LeanDesign lean = with_all_that_bind(problem, fewest_slots(problem, guess.design, guess.watched));
  lean = with_all_that_bind(problem, with_best_modes(problem, guess, std::move(lean)));
  if (problem.is_memoryless()) return lean;
  if (problem.alternates())
    lean = std::ranges::min(lean, in_pairs(problem, guess, lean.watched), {}, &LeanDesign::slots);
  if (lean.slots > 2.0 * problem.largest_budget()) return lean;
  return with_all_that_bind(problem,
                            OrderSearch(problem, std::move(lean), !fixed.edge_percent).run());
}

std::optional<std::uint32_t> limiting_promise(const Problem& problem, const LeanDesign& lean) {
  constexpr double kEasedBy = 1.25;
  Watched watched = lean.watched;
  Search search(problem, budget_for(problem, lean.design), lean.design.spread, watched);
  Evaluation evaluation = search.evaluate(lean.design, Goal::kFewestSlots);
  std::optional<std::pair<double, std::uint32_t>> best;
  for (PromiseModel& promise : evaluation.promises) {
    if (promise.room <= 0) return promise.promise;
    promise.room *= kEasedBy;
    const std::pair<double, std::uint32_t> eased(
        step_from(search, evaluation, watched, TrustRegion(problem, Search::kWideTrust)).slots,
        promise.promise);
    promise.room /= kEasedBy;
    best = std::min(eased, best.value_or(eased));
  }
  return best ? std::optional(best->second) : std::nullopt;
}

}  // namespace layercast::inline planner
