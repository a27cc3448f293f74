// What the restarts in a scenario's faults ask of a machine. It touches no clock.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/control/sizing/capacity.h"

namespace layercast::inline control {

// The run times at which the nodes with such names start again, in order.
std::vector<Duration> restarts_of(const Scenario& scenario,
                                  const std::function<bool(std::string_view)>& is_meant);

// Nodes of the back end that start together take turns on these. With fewer, the store would be out
// for longer.
double cores_for_restarts(double cores);

// Why hosts that start again at these times, on so many cores, could not resume in time. A node of
// the back end that starts with them takes as much.
std::optional<Shortage> refuse_host_restarts(double cores, const Scenario& scenario,
                                             const Costs& costs,
                                             const std::vector<Duration>& restarts,
                                             const std::vector<Duration>& of_back_end = {});

}  // namespace layercast::inline control
