// The work that a planner does once and keeps. Each part is a pure function of the scenario.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "core/base/made_once.h"
#include "core/planner/planner.h"
#include "core/planner/run/decision.h"
#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {

class Planner::Memory {
 public:
  struct Budgets {
    // For each segment to keep the promises, under no restriction.
    const SmallestBudget& peak() const { return ways.front(); }
    // For what the scenario asks, under no restriction.
    const SmallestBudget& own() const;
    // That one, unless another needs fewer slots.
    const SmallestBudget& least() const;

    // Each way to keep the promises. The first that fits is taken.
    std::vector<SmallestBudget> ways;
  };

  struct Search {
    std::optional<std::uint32_t> min_slots() const;
    std::optional<std::uint32_t> peak_slots() const;

    Budgets budgets;
    // For the scenario's budget, with a certificate if it keeps the promises.
    Policy policy;
    std::optional<CertifiedRun> certified;
    bool is_best_effort = false;
    // The certified run in the fewest slots.
    std::optional<CertifiedRun> leanest;
  };

  // No budget above `most` is sought.
  Memory(const Scenario& scenario, const FixedSpread& fixed, std::string_view hint,
         std::uint32_t most = ~0U);

  // As the user gave it.
  const Scenario& given() const { return given_; }
  const FixedSpread& fixed_spread() const { return fixed_; }
  // What plans are made for. Its spread is not settled.
  const Scenario& assumed() const { return assumed_; }
  const Problem& problem() const { return problem_; }
  const Scenario& settled();
  // Those that are sent by its plans, and the phones in them. Neither changes a plan.
  RangeSet served_segments() const;
  Attendance attendance() const { return attendance_in(given_, served_segments()); }

  // Of the same scenario with `plan_for` at `promise`. This one, if that is no change.
  Memory& without_margin();
  // Spares it the work on the same scenario under its lowest cap.
  void share_most_cut(const std::shared_ptr<Memory>& cut);

  // The same part of the run in the modes that need the fewest slots. Every smallest budget that a
  // user is told is that one's. It is this one, unless the planner chose other modes for its
  // budget.
  Memory& on_leanest_bearers() { return leaner_ ? *leaner_ : *this; }
  void set_leanest_bearers(std::shared_ptr<Memory> leaner) { leaner_ = std::move(leaner); }

  // A hint spares these searches, as long as nobody asks for them. The first two are the same
  // whatever the scenario's budget is.
  Budgets budgets() { return budgets_with(given_.shed_peaks); }
  std::optional<std::uint32_t> min_slots();
  const Search& search(const Progress& progress = no_progress);
  bool keeps_promises() { return search().certified.has_value(); }
  // True only if that would be, with this `shed_peaks`. It spends no time on the bitrate.
  bool has_room(bool shed_peaks);

  const Policy& policy() { return hinted_ ? hinted_->policy : search().policy; }
  const Decision& decision();
  // Every segment, under the policy.
  const PlannedRun& run();
  // Of that run, on the channels that it is planned for.
  const Prediction& prediction();

  bool foresaw(const LayerSizes& sizes) const;
  Allocation allocation(const LayerSizes& sizes);
  // The policy, with any promises that it has eased back in force.
  Policy policy_for_any_size();
  // With which these sizes keep the promises by themselves. Recent answers are kept, since a live
  // sender asks again and again, and has no time for a certificate.
  std::optional<Allocation> certified_alone(const LayerSizes& sizes);
  // Whether they do so in the plan that Planner::promised_plan() gives them.
  bool keeps_promises_in(const LayerSizes& sizes);
  // Nothing if a layer has outgrown the user's own packets.
  std::optional<Allocation> if_whole(Allocation allocation) const;

 private:
  bool has_peaks() const { return problem_.classes().size() > 1; }
  const std::vector<SmallestBudget>& smallest(bool sheds_peaks, const OnBudget& tell = {});
  Budgets budgets_with(bool shed_peaks, const OnBudget& tell = {});
  std::optional<CertifiedRun> spend(Budgets& budgets, std::uint32_t budget) const;
  std::optional<CertifiedRun> with_eased_promises(std::uint32_t budget);
  bool may_be_lucky() const;
  // How often each group may fail under a policy that aimed at less.
  std::vector<double> allowed(const Policy& policy);
  const std::optional<CertifiedRun>& leanest();
  // The same under the lowest cap that keeps `keep_bytes`. Nothing unless the run's cap is higher.
  std::optional<CertifiedRun> leanest_when_cut();

  Scenario given_;
  FixedSpread fixed_;
  std::uint32_t most_;
  Scenario assumed_;
  Problem problem_;
  std::optional<Decision> hinted_;
  std::shared_ptr<Memory> leaner_;
  MadeOnce<std::unique_ptr<Memory>> without_margin_;
  MadeOnce<std::shared_ptr<Memory>> most_cut_;
  // For each segment, and for the run's mean.
  std::array<MadeOnce<std::vector<SmallestBudget>>, 2> smallest_;
  MadeOnce<std::optional<CertifiedRun>> leanest_;
  MadeOnce<Search> search_;
  MadeOnce<Decision> decision_;
  MadeOnce<std::shared_ptr<const PlannedRun>> run_;
  MadeOnce<std::shared_ptr<const Prediction>> prediction_;
  MadeOnce<Scenario> settled_;
  MadeOnce<Block> block_;
  std::mutex alone_mutex_;
  std::map<LayerSizes, std::optional<Allocation>> alone_;
};

// Whether the budget has a certificate for the video as it is, in packets of the planner's choice.
bool has_room_for(const Scenario& scenario);

// Whether the user takes what the budget gives: with best effort, or with packets of their own.
bool is_insisted_on(const Scenario& scenario);

}  // namespace layercast::inline planner
