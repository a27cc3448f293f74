// The scenario under which a run that lost too much over the air would keep its promises.
//
// 1. Plan for the channels that the phones really had, with one more group for each that events
//    made. Leave out those of the latter for which no budget is enough.
// 2. The planner never sees events. So if there are any, fix that plan's packets, modes and spread
//    in the scenario, with a dense code. Layers that nobody is promised keep their packets.
// 3. Plan that scenario, and certify the plan on every channel. Add slots until all keep their
//    promises, at a small risk if that can be had.
// 4. Brief events are left to the margin of `plan_for`, unless the risk then stays high.
// 5. Tell the planner of the events instead. That is the advice if nothing else serves every group.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/scenario/event_channels.h"

namespace layercast::inline planner {

// No slots are added to go below this.
inline constexpr double kAdvisedRisk = 0.01;

// It differs only in how the video is sent, never in a channel or an event, and has been planned as
// it is given.
struct AdvisedRun {
  Scenario scenario;
  // That the run breaks by bad luck all the same.
  double risk = 0;
  // As the scenario gives them, or as the planner then chooses them for the whole run.
  std::uint32_t spread_ms = 0;
  std::vector<std::uint8_t> modes;
  // Outside unplanned events.
  double mean_kbps = 0;
  // The most that any segment sends.
  std::uint32_t layers_sent = 0;
};

struct RunAdvice {
  std::optional<AdvisedRun> advised;
  // The channels for which no budget is enough.
  std::vector<EventChannel> left_out;
  // If `advised` fixes the packets for events, or keeps a high risk: the same with those events
  // planned instead. Its bitrate is that of the whole run.
  std::optional<AdvisedRun> with_planned_events;
};

// It costs as much as a few plans, and hundreds where events call for a huge budget.
RunAdvice advise(const Scenario& scenario);

}  // namespace layercast::inline planner
