// What the restarts in a scenario's faults ask of a machine. It touches no clock.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/control/sizing/capacity.h"
#include "cluster/feed/uplink/tree.h"

namespace layercast::inline control {

// The run times at which the nodes with such names start again, in order.
std::vector<Duration> restarts_of(const Scenario& scenario,
                                  const std::function<bool(std::string_view)>& is_meant);

// The run times at which one of these hosts is left with no regular parent, in order. It then dials
// many others, which takes about as many handshakes as a start.
std::vector<Duration> searches_of(const Scenario& scenario, std::span<const std::uint32_t> hosts,
                                  const TreePlaces& places);

// Nodes of the back end that start together take turns on these. With fewer, the store would be out
// for longer.
double cores_for_restarts(double cores);

// Why hosts that start again at these times, on so many cores, could not resume in time. Each of
// the `others` that falls among them takes as much: a start of the back end, or a search.
std::optional<Shortage> refuse_host_restarts(double cores, const Scenario& scenario,
                                             const Costs& costs,
                                             const std::vector<Duration>& restarts,
                                             const std::vector<Duration>& others = {});

}  // namespace layercast::inline control
