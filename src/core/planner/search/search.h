// The search, at one budget and spread: evaluate a design, fit the models, descend on them, and
// evaluate again. What it settles on goes to the certifier, and it learns from a refusal.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/planner/evaluation/certifier.h"
#include "core/planner/search/objective.h"
#include "core/planner/search/schedule.h"

namespace layercast::inline planner {

// The promises that the search models, by rising index. The certifier checks all, and adds those
// that it finds broken, so hundreds of groups cost little more than the few that bind.
using Watched = std::vector<std::uint32_t>;

// A design, and how it fared.
struct Evaluation {
  std::vector<double> packets() const;
  // The worst failure of a promise over what it allows, at the least that the paths leave likely.
  double least_ratio() const;
  // Of the run, as far as the watched promises have curves.
  double log_risk() const;

  Design design;
  // Its schedule counts the used slots.
  Allocation allocation;
  std::vector<PlacedLayer> layers;
  // For each promise that is watched.
  std::vector<PromiseModel> promises;
  // Of Objective, where balance() made this.
  double cost = 0;
  double missed = 0;
};

struct Certificate {
  bool kept = false;
  // For each promise. Those that come after several broken ones may be left out.
  std::map<std::uint32_t, Finding> findings;
};

// How far each layer's packets may move in one step. It shrinks when a layer turns back.
class TrustRegion {
 public:
  TrustRegion(const Problem& problem, double share)
      : problem_(&problem), shares_(problem.layers(), share), last_moves_(problem.layers()) {}

  // A layer without packets gets none. With `promises`, a promised one keeps its source packets.
  PacketBounds around(const Evaluation& evaluation, bool promises = true) const;
  void note_move(std::span<const double> from, std::span<const double> to);

 private:
  const Problem* problem_;
  std::vector<double> shares_;
  std::vector<double> last_moves_;
};

// It refers to the problem, the watched promises and the curves, and serves one thread.
class Search {
 public:
  // Of the budget's slots, at most `most_slots` are used. `risks` is empty, or has one for each
  // group.
  Search(const Problem& problem, std::uint32_t budget, Spread spread, Watched& watched,
         std::uint32_t most_slots = ~0U, std::span<const RiskCurve> risks = {});
  Search(const Search&) = delete;
  Search& operator=(const Search&) = delete;

  const Problem& problem() const { return *problem_; }
  const Timeline& timeline() const { return timeline_; }
  const UsedSlots& slots() const { return slots_; }
  Crowd& crowd();
  Evaluator& evaluator(std::uint32_t promise, std::size_t phone);

  Evaluation evaluate(const Design& design, Goal goal);
  // To the crowd, for a goal that is about the crowd.
  Worth worth(const Evaluation& evaluation, Goal goal);
  Objective objective(const Evaluation& evaluation, Goal goal, const PacketBounds& bounds);

  // The best packets for the design's other choices. `trust` is the first step, as a share.
  Evaluation balance(const Design& design, Goal goal, double trust = kWideTrust);

  Certificate certify(const Evaluation& evaluation, Effort effort) const;
  // Corrects the models by what it found. Returns whether it now watches more promises.
  bool learn(const Certificate& certificate, const Evaluation& evaluation, Goal goal);

  // From a balanced design to a certified one, if it finds one.
  std::optional<Evaluation> solve(Evaluation balanced, Goal goal, Effort effort);

  // With the schedule over all the block's slots, and the layers as they really are.
  Allocation whole_allocation(const Evaluation& evaluation) const;

  static constexpr double kWideTrust = 0.4;
  static constexpr double kNarrowTrust = 0.1;

 private:
  PromiseModel model_promise(std::uint32_t index, std::span<const PlacedLayer> layers, Goal goal);

  const Problem* problem_;
  Watched* watched_;
  std::span<const RiskCurve> risks_;
  Timeline timeline_;
  UsedSlots slots_;
  std::optional<Crowd> crowd_;
  std::map<std::uint32_t, std::deque<Evaluator>> evaluators_;
  // By promise, how much higher a certificate has found its failure than the search's paths did.
  std::map<std::uint32_t, double> bias_;
};

}  // namespace layercast::inline planner
