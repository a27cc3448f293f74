// Chooses a run's spread, and each segment's packets, slots, modes and codes. The same scenario
// gives the same plans on any CPU and with any number of threads, in whatever order they are asked
// for.
//
// Each promise has one price for a failure, and a segment's plan is the least of one cost:
//
//     sum of price x the worst phone's failure   +   the share of the bitrate that is missed
//
// The prices and all else that is fixed for a run are its policy. A segment needs only that:
//
//     sizes --> their cover --> split the slots --> deal them by the profile --> codes
//               tables/covers.h  segment/split.h    segment/profile.h            segment/policy.h
//                                    ^
//                                tables of odds, which only steer                tables/tables.h
//
// One loop finds every policy that keeps the promises:                           run/attempts.h
//
//        +------- correct the tables, add promises that bind, shift the slots -------+
//        v                                                                           |
//     settle the prices --> certify each cover --> certify the run --> it misses ----+
//     run/prices.h          evaluation/run_certificate.h      |
//                                                             +--> it keeps them
//
// A run of one size is its own cover. A run that sheds peaks has none, and is judged on its mean.
// A single plan's certificate corrects the tables. That of many plans lowers their aims instead.
// A capped video is cut first, and then planned like any other.                 video/cap_choice.h
//
//   1. The smallest budget, with no weight on the bitrate.                run/smallest_budget.h
//      The tables estimate it, the profile is fitted there, and the loop then tries the budgets
//      around it: for the neediest segment, and from there on for all. That is `peak_budget`. With
//      `shed_peaks`, the same search for the run's mean goes on beside it. Each is repeated from
//      other starts that may do better: no spread, packets in pairs, one mode, the worst phone.
//      The least of all is `min_budget`.
//   2. The scenario's budget, from the first of those that fits.          run/best_bitrate.h
//      Lower the aims until the risk is low, tighten the guard, take the least spread that serves,
//      and run the loop for the bitrate. If that costs video, try the longest spread too. If it
//      fails, give those up one by one, and last the bitrate's weight.
//   3. Faster codes, layer by layer, as far as the loop still passes.     run/code_choice.h
//   4. If the budget is too small, steps 1 to 3 without the margin, and then shedding peaks. Else
//      the best effort, which has no certificate, unless a trace's luck gives it one. Such luck
//      also lowers `min_budget`.                                          run/planner_memory.h
//
// Fixed bearers are first those of the smallest budget. The run is then planned again in the modes
// that the tables expect to make most of its own budget.                 run/bearers_for_budget.h
//
// The segments that planned events touch are a run of their own, with a planner of its own, on the
// channels of that time. All share one spread.                           run/event_timeline.h
//
// Offers, rivals and advice (report/) change the scenario and ask again. Headrooms keep the plan,
// and change the channel or the sizes. Searches that do not need each other share one pool of
// threads, and none waits to see which ends first.                        base/parallel.h
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/progress.h"
#include "core/coding/plan.h"
#include "core/scenario/planned_events.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

class Planner;
struct Split;

struct EventPlan : StruckSegments {
  // Of under_events().
  std::shared_ptr<const Planner> planner;
};

// Several threads may use one planner at once. It chooses a cap and fixed bearers at once, where
// they are wanted, and searches for the rest when it is first asked.
class Planner {
 public:
  explicit Planner(const Scenario& scenario, const Progress& progress = no_progress);
  // Joins a run that another planner has settled, and keeps the scenario's spread, edge and cap.
  // `hint` is empty, or the hint() of that planner. Throws BadInput otherwise.
  Planner(const Scenario& scenario, std::string_view hint);
  // Leaves fixed bearers in the modes of the smallest budget, for those who ask only about that.
  static Planner on_leanest_bearers(const Scenario& scenario,
                                    const Progress& progress = no_progress);

  // With the spread, the cap and the modes of fixed bearers settled. This is what a run stores.
  const Scenario& scenario() const;

  // What a tower sends, for any sizes. It sheds layers from the top where they are too large.
  Plan plan(RunId run, std::uint32_t segment, std::span<const Bytes> layers) const;

  // The same for sizes that the scenario foresaw, if the run keeps its promises or the user has
  // insisted on it. Other sizes must keep them by themselves, which takes a certificate of their
  // own. Nothing if they cannot.
  std::optional<Plan> promised_plan(RunId run, std::uint32_t segment,
                                    std::span<const Bytes> layers) const;

  // The run's policy as text, which spares another planner of this run the search.
  std::string hint() const;

  std::span<const EventPlan> event_plans() const { return event_plans_; }

  // Its work so far, for the rest of this folder. That leaves out all events.
  class Memory;
  Memory& memory() const { return *memory_; }

  Memory& memory_for(std::uint32_t segment) const;
  // That one, and then each event plan's.
  std::vector<Memory*> memories() const;
  // How each segment's slots are split. They live as long as the planner.
  std::vector<const Split*> splits() const;
  // Before planned events or a choice of bearers settled any of it.
  const Scenario& given() const;

 private:
  Planner() = default;
  void join(const Scenario& scenario, std::string_view hint);
  void choose_bearers(const Scenario& scenario, const auto& plan);

  std::shared_ptr<Memory> memory_;
  std::vector<EventPlan> event_plans_;
  std::optional<Scenario> given_;
};

// Whether a run must not start: the budget is too small, and the user has not insisted on it.
bool must_refuse(const Planner& planner, const Progress& progress = no_progress);

}  // namespace layercast::inline planner
