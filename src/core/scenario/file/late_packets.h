// A link may hold packets, as an access point does until its next beacon. They are in time only if
// every block ends that much sooner. So a scenario allows for one delay: the spread gives way to
// it, and any packet of a trace that came later counts as lost.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// Of the delays that fit before the deadline, the one that seems to need fewest slots. Any would be
// safe. Of `scenario`, only the times and `plan_for` count.
std::uint32_t cheapest_delay_ms(std::span<const TraceReplay> replays, const Scenario& scenario);

// With a note for each spot that has held packets.
TraceReplay heard_within(std::uint32_t delay_ms, TraceReplay replay,
                         std::vector<std::string>& notes);

// Does both for all its traces.
void allow_for_delays(Scenario& scenario, std::vector<std::string>& notes);

}  // namespace layercast::inline scenario
