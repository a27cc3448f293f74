// Where a segment is no whole number of steps, a phone's phase moves from one to the next. Which
// phase meets which sizes then follows from where it starts, and the worst start counts.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/probability/certainty.h"
#include "core/planner/segment/planned_run.h"

namespace layercast::inline planner {

// What one pick adds to a sample of a run's failure.
struct PickFailure {
  std::size_t index = 0;  // Among the classes.
  std::size_t round = 0;
  double failure = 0;
};

// A stretch of phases, as if the phone kept it. All have the same picks, by rising round.
struct StretchSample {
  double width = 0;
  std::vector<PickFailure> picks;
  double one_failure = 0;
};

// How far the phase moves with each segment, as a share of a step. 0 if it has no steps.
double phase_drift(const Scenario& scenario, const PhoneModel& phone);

// The stretches rise, and cover a step. Each pick stands for one of the `segments` of its class.
Finding worst_start(std::span<const StretchSample> stretches,
                    std::span<const std::vector<std::uint32_t>> segments, double drift,
                    std::uint64_t key);

}  // namespace layercast::inline planner
