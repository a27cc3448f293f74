// The smallest budget that is enough for every segment of a run.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/progress.h"
#include "core/planner/search/lean_design.h"

namespace layercast::inline planner {

// It refers to the scenario, which must have no packets of its own.
class RunBudget {
 public:
  RunBudget(const Scenario& scenario, const FixedSpread& fixed,
            const Progress& progress = no_progress);
  // For these sizes alone.
  RunBudget(const Problem& problem, const FixedSpread& fixed);

  // Whether it is no smaller than the smallest, and every segment fits. The second can fail where
  // slots fall in step with a trace.
  bool accepts(std::uint32_t budget) const;
  // Many times what the promises need. Slots beyond these would add nothing, and stay idle.
  std::uint32_t most_slots() const;
  // After `budget` turned out not to fit, although it is no smaller.
  void raise_above(std::uint32_t budget);

  // Nothing when no budget within the limits is enough.
  std::optional<std::uint32_t> slots() const { return slots_; }
  std::uint32_t limiting_segment() const { return limiting_segment_; }
  // Nothing if no group is promised anything.
  std::optional<std::size_t> limiting_group() const;

  // For the reference sizes.
  const Problem& problem() const { return problem_; }
  const std::vector<double>& allowed() const { return allowed_; }
  const FirstGuess& guess() const { return guess_; }
  const LeanDesign& lean() const { return lean_; }

 private:
  void find_design(const FixedSpread& fixed);
  void find_slots(std::uint32_t least);

  std::vector<double> allowed_;
  Problem problem_;
  FirstGuess guess_;
  LeanDesign lean_;
  std::optional<std::uint32_t> slots_;
  std::uint32_t limiting_segment_ = 0;
};

// Whether every class of the run's sizes fits.
bool fits_run(const Problem& problem, const LeanDesign& lean, std::uint32_t budget,
              std::uint32_t most_slots);

}  // namespace layercast::inline planner
