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
    // The ones that accept the fewest slots.
    const Budgets& least() const { return restricted ? *restricted : *this; }
    // Whether the scenario's budget has a certificate, though it is below all of those.
    bool is_below_least() const {
      return certified && !with_own_packets && !least().accepted().fits(certified->policy().budget);
    }
    std::optional<std::uint32_t> min_slots() const {
      return leanest ? leanest->policy().budget : least().accepted().slots();
    }
    // With `shed_peaks`, from where the unrestricted plan sheds nothing.
    std::optional<std::uint32_t> peak_slots() const;

    // Those of a restriction, if it needs fewer slots. It gives the plan where only it fits.
    std::optional<Budgets> restricted;
    // At the scenario's budget, if that keeps the promises.
    std::optional<CertifiedRun> certified;
    // Of that run.
    Restriction restriction;
    // For the scenario's own packets, whether or not they do.
    std::optional<Policy> with_own_packets;
    // The certified run in the fewest slots, if those are fewer than least() accepts.
    std::optional<CertifiedRun> leanest;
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

  // A hint spares these four, as long as nobody asks for them. The budgets are those that a search
  // starts from, whatever the scenario's own is.
  const Budgets& budgets(const OnBudget& tell = {});
  // The fewest slots that those, a restriction's or a best effort just below them need.
  std::optional<std::uint32_t> min_slots();
  const Search& search(const Progress& progress = no_progress);
  bool keeps_promises(const Progress& progress = no_progress) {
    return own_search(progress).certified || search(progress).certified;
  }

  const Decision& decision();
  // Every segment, under the decision.
  const PlannedRun& run();

  bool foresaw(const LayerSizes& sizes) const;
  Allocation allocation(const LayerSizes& sizes);
  // With which these sizes keep the promises by themselves.
  std::optional<Allocation> certified_alone(const LayerSizes& sizes);

 private:
  struct Rival {
    Restriction restriction;
    std::unique_ptr<Memory> memory;
  };

  // The restriction that needs the fewest slots. It has no memory unless they are fewer than ours.
  const Rival& best_rival();
  // Without any restriction.
  const Search& own_search(const Progress& progress = no_progress);
  const Policy& policy();
  Policy short_of_promises(const Budgets& found, std::uint32_t budget);
  std::optional<std::uint32_t> least_accepted();
  bool best_effort_may_pass() const;
  std::optional<CertifiedRun> certified_best_effort(const Policy& policy);
  const std::optional<CertifiedRun>& leanest();

  Scenario given_;
  FixedSpread fixed_;
  std::uint32_t rival_;
  Scenario assumed_;
  Problem problem_;
  std::optional<Decision> hinted_;
  MadeOnce<std::unique_ptr<Memory>> without_margin_;
  MadeOnce<Budgets> budgets_;
  MadeOnce<Rival> best_rival_;
  // That under which the promises fit without their margin, where they do in no other way.
  Rival for_best_effort_;
  MadeOnce<Search> own_search_;
  MadeOnce<Search> search_;
  MadeOnce<Policy> best_effort_;
  MadeOnce<std::optional<CertifiedRun>> leanest_;
  MadeOnce<Decision> decision_;
  MadeOnce<std::shared_ptr<const PlannedRun>> run_;
  MadeOnce<Scenario> settled_;
  MadeOnce<Block> block_;
};

// Whether the user takes what the budget gives: with best effort, or with packets of their own.
bool is_insisted_on(const Scenario& scenario);

}  // namespace layercast::inline planner
