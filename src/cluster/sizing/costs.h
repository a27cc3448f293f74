// What a scenario's phones and plans cost on this machine.
#pragma once

#include <cstdint>

#include "cluster/sizing/trial_segment.h"
#include "core/planner/planner.h"
#include "core/scenario/scenario.h"
#include "os/machine.h"

namespace layercast::inline sizing {

// The plan of the segment that costs the phones most, by a short trial of each candidate.
Plan dearest_plan(const Planner& planner);

// The mean phone's, from really playing a sample of the crowd in that segment, on all cores if so
// many `phones` would keep them busy. It reads no video, and counts only its own threads' time.
PhoneCost measure_phone_cost(const Machine& machine, const Scenario& scenario, const Plan& dearest,
                             std::uint32_t phones, std::uint32_t receivers);

// The same with so many cores at work, whatever the crowd.
PhoneCost measure_busy_phone_cost(double cores, const Scenario& scenario, const Plan& dearest,
                                  std::uint32_t phones_per_receiver);

// How many of the machine's cores this process really gets while it asks for all of them, for half
// a second. Hosts that share a machine find their shares by asking at the same time.
double measure_cores(const Machine& machine);

// The CPU time of one tower for the mean segment, while it is on air.
Duration measure_planning_cost(const Planner& planner);

// The most bytes that the plan of a dear segment takes in the store.
std::size_t largest_stored_plan(const Planner& planner);

// Whether work for so many cores leaves so little slack that one slow core could make its receiver
// late.
bool is_busy(double cores, double cores_needed);

}  // namespace layercast::inline sizing
