// Chooses a run's spread, and each segment's packets, slots, modes and codes. The same scenario
// gives the same plans on any CPU and with any number of threads, in whatever order they are asked
// for.
//
// Three parts do all the work:
//
//   evaluator   a plan and one phone's channel give odds: each layer's by exact recursion, and how
//               the layers fail together from sampled paths                  evaluation/evaluator.h
//   certifier   the same on fresh paths, until a bound decides               evaluation/certifier.h
//   search      lowers one cost, in which the priorities have their order    search/search.h
//
//                  +--------------------------------------------------------+
//                  v                                                        |
//     design --> schedule --> evaluate --> fit models --> descend on them --+  until it stays put,
//                                 ^                                         |
//                                 +-- learn what was missed <-- certify <---+  then
//
// The search moves the packets. Every other choice (a mode, a spread, an order of slots, a code) is
// a field of the design, and is tried by changing it and letting the search balance the packets
// again.
//
// Once for a run:
//   1. Guess each layer's packets and mode from the layer alone.             search/first_guess.h
//   2. Find the lean design, which needs the fewest slots.                   search/lean_design.h
//   3. Certify it at budgets around that, for the largest sizes of each
//      class of segments. The smallest that passes is `min_budget`.          run/run_budget.h
//   4. At the scenario's budget, choose the modes, and the least spread
//      that does about as well as the longest.                               run/first_search.h
//
// For each segment, from that warm start:
//   5. Balance the packets for the promises, the risk and the bitrate.       search/rich_design.h
//   6. Spend a little bitrate on codes that decode faster.                   search/code_choice.h
//   7. Certify. Failing that, fall back on what step 3 certified.            run/segment_plan.h
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "core/base/bytes.h"
#include "core/base/progress.h"
#include "core/coding/plan.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// Several threads may use one planner at once. It searches when it is first asked, and plans equal
// sizes once.
class Planner {
 public:
  explicit Planner(const Scenario& scenario);
  // Joins a run that another planner has settled, and keeps the scenario's spread and its edge.
  // `hint` is empty, or the hint() of that planner. Throws BadInput otherwise.
  Planner(const Scenario& scenario, std::string_view hint);
  ~Planner();

  // With the spread settled. This is what a run stores.
  const Scenario& scenario() const;

  // The best plan that the budget allows, even where that keeps no promise.
  Plan plan(RunId run, std::uint32_t segment, std::span<const Bytes> layers) const;

  // Text that spares another planner of this run the slow first search.
  std::string hint() const;

  // Its work so far, for the rest of this folder.
  class Memory;
  Memory& memory() const { return *memory_; }

 private:
  std::unique_ptr<Memory> memory_;
};

// Whether a run must not start: the budget is too small, and the user has not insisted on it. If it
// may, every one of its segments gets a certified plan.
bool must_refuse(const Planner& planner, const Progress& progress = no_progress);

// The same for one segment of sizes that the scenario may not have foreseen.
bool must_refuse(const Planner& planner, const LayerSizes& sizes);

}  // namespace layercast::inline planner
