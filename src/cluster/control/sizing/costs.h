// What a scenario's phones and plans cost on this machine.
#pragma once

#include <cstdint>

#include "cluster/control/sizing/trial_receivers.h"
#include "cluster/control/sizing/trial_segment.h"
#include "core/base/ranges.h"
#include "core/planner/planner.h"
#include "core/scenario/scenario.h"
#include "os/machine.h"

namespace layercast::inline control {

// For one segment. Times are of the CPU.
struct Costs {
  // Of the mean phone, in the dearest segment.
  PhoneCost phone;
  // The mean of one tower, while it is on air.
  Duration planning{};
  std::size_t stored_plan = 0;  // In bytes.
  Duration encoding{};          // The mean of one tower, in the run or its fullest_stretch().
  ReceiverCost receiver;
  Duration dearest_phone{};
  Duration dearest_lone_phone{};  // With a receiver to itself.
  Duration settings{};            // See time_settings().
  std::size_t settings_bytes = 0;
};

// The CPU time to write a run's settings and read them again, with all their tables and traces.
Duration time_settings(const Scenario& scenario);

struct DearestPlans {
  Plan for_the_crowd;
  Plan for_a_phone;
  // Of the first's cost, what keeps pace with the whole run, given a heavy crowd's backlog.
  double stretch_share = 1;
};

// Those of the segments in which phones cost most here.
DearestPlans dearest_plans(const Planner& planner);

// Only planning and encoding. Call it first, while the planner remembers no segment.
Costs measure_tower(const Planner& planner);

// The segments with the most video, of as many as the feed's lead lasts. A tower that falls behind
// for less can catch up.
Range fullest_stretch(const Scenario& scenario);

// The most bytes that the plan of the fullest segment, or of a few others, takes in the store.
std::size_t largest_stored_plan(const Planner& planner);

}  // namespace layercast::inline control
