// The work that a planner does once and keeps. Each part is a pure function of the scenario.
#pragma once

#include <memory>
#include <optional>

#include "core/planner/made_once.h"
#include "core/planner/planner.h"
#include "core/planner/run/decision.h"
#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {

class Planner::Memory {
 public:
  struct Budgets {
    SmallestBudget smallest;
    PeakBudget peak;

    // The one that the scenario asks for.
    const SmallestBudget& accepted() const {
      return smallest.policy.problem().scenario().shed_peaks ? smallest : peak;
    }
  };

  struct Search : Budgets {
    // At the scenario's budget, if that keeps the promises.
    std::optional<CertifiedRun> certified;
    // For the scenario's own packets, whether or not they do.
    std::optional<Policy> with_own_packets;
  };

  // The search for the smallest budget may give up at `rival`.
  Memory(const Scenario& scenario, const FixedSpread& fixed, std::string_view hint,
         std::uint32_t rival = ~0U);

  // As the user gave it.
  const Scenario& given() const { return given_; }
  const FixedSpread& fixed_spread() const { return fixed_; }
  // What plans are made for. Its spread is not settled.
  const Scenario& assumed() const { return assumed_; }
  const Problem& problem() const { return problem_; }
  const Scenario& settled();

  // Of the same scenario with `plan_for` at `promise`. This one, if that is no change.
  Memory& without_margin();

  // A hint spares these three, as long as nobody asks for them. The budgets are those that a search
  // starts from, whatever the scenario's own is.
  const Budgets& budgets(const OnBudget& tell = {});
  const Search& search(const Progress& progress = no_progress);
  bool keeps_promises(const Progress& progress = no_progress) {
    return search(progress).certified.has_value();
  }

  const Decision& decision();
  // Every segment, under the decision.
  const PlannedRun& run();

  bool foresaw(const LayerSizes& sizes) const;
  Allocation allocation(const LayerSizes& sizes);
  // With which these sizes keep the promises by themselves.
  std::optional<Allocation> certified_alone(const LayerSizes& sizes);

 private:
  const Policy& policy();
  Policy short_of_promises(const Budgets& found);

  Scenario given_;
  FixedSpread fixed_;
  std::uint32_t rival_;
  Scenario assumed_;
  Problem problem_;
  std::optional<Decision> hinted_;
  MadeOnce<std::unique_ptr<Memory>> without_margin_;
  MadeOnce<Budgets> budgets_;
  MadeOnce<Search> search_;
  MadeOnce<Policy> policy_;
  MadeOnce<Decision> decision_;
  MadeOnce<std::shared_ptr<const PlannedRun>> run_;
  MadeOnce<Scenario> settled_;
  MadeOnce<Block> block_;
};

// Whether the user takes what the budget gives: with best effort, or with packets of their own.
bool is_insisted_on(const Scenario& scenario);

}  // namespace layercast::inline planner
