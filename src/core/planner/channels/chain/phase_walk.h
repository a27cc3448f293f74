// Where a segment is no whole number of steps, a phone's phase moves from one to the next. Which
// phase meets which sizes then follows from where it starts, and the worst start counts.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/planner/evaluation/phone_sample.h"

namespace layercast::inline planner {

// A stretch of phases, as if the phone kept it. All have the same picks, and no guess.
struct StretchSample : PickSample {
  double width = 0;
};

// How far the phase moves with each segment, as a share of a step. 0 if it has no steps.
double phase_drift(double frame_ms, const PhoneModel& phone);

// The stretches rise, and cover a step. Each pick stands for one of the `segments` of its case.
Finding worst_start(std::span<const StretchSample> stretches,
                    std::span<const std::vector<std::uint32_t>> segments, double drift,
                    std::uint64_t key);

}  // namespace layercast::inline planner
