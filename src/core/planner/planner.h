// Chooses a run's spread, and each segment's packets, slots, modes and codes. The same scenario
// gives the same plans on any CPU and with any number of threads, in whatever order they are asked
// for.
//
// Each segment keeps the promises by itself. With `shed_peaks` they are over the run, so a rare
// peak may shed its top layers. Each promise has one price for a failure, and a segment's plan is
// the least of one cost:
//
//     sum of price x the worst phone's failure   +   the share of the bitrate that is missed
//
// A segment, from its own sizes and the run's policy:                        segment/policy.h
//
//     sizes --> split the slots --> deal them by the profile --> apply the code rule
//               segment/split.h     segment/profile.h
//                  ^
//               tables of odds, which only steer                             tables/tables.h
//
// Once for a run, to find that policy:
//
//        +------------- correct the tables, and add promises that bind -------------+
//        v                                                                          |
//     settle the prices on strata of the run --> plan every segment --> certify ----+
//     run/prices.h                                              evaluation/run_certificate.h
//
//   1. With no weight on the bitrate, find the least budget at which prices settle. Improve the
//      profile there, and find it again. The least that is certified is `min_budget`,
//      if peaks may be shed.
//                                                             run/smallest_budget.h, profile_fit.h
//   2. Do the same for the neediest segment alone, and raise that until every segment has a
//      certificate: `peak_budget`.                                          tables/covers.h
//   3. At the scenario's budget, lower the aims until the risk is low, tighten the guard, and take
//      the least spread that serves. Then settle and certify.               run/best_bitrate.h
//   4. Give up a little bitrate for codes that decode faster, and certify again.  run/code_choice.h
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "core/base/bytes.h"
#include "core/base/progress.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// Several threads may use one planner at once. It searches when it is first asked.
class Planner {
 public:
  explicit Planner(const Scenario& scenario);
  // Joins a run that another planner has settled, and keeps the scenario's spread and its edge.
  // `hint` is empty, or the hint() of that planner. Throws BadInput otherwise.
  Planner(const Scenario& scenario, std::string_view hint);
  ~Planner();

  // With the spread settled. This is what a run stores.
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

  // Its work so far, for the rest of this folder.
  class Memory;
  Memory& memory() const { return *memory_; }

 private:
  std::unique_ptr<Memory> memory_;
};

// Whether a run must not start: the budget is too small, and the user has not insisted on it.
bool must_refuse(const Planner& planner, const Progress& progress = no_progress);

}  // namespace layercast::inline planner
