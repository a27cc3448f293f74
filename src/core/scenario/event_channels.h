// The channels that groups have during events, in a form that the planner takes.
#pragma once

#include <cstddef>
#include <vector>

#include "core/base/ranges.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

// The run's segments that may have a packet on air during the event.
Range segments_during(const Scenario& scenario, const ChannelEvent& event);

// One group under some events at once.
struct EventChannel {
  std::size_t group = 0;
  std::vector<std::size_t> events;
  // A model has one process, so the fades of any other stand among its shared fades. That leaves
  // each phone's odds as they are, and overstates only the risk. Such a process is taken at its
  // worst seat, with its mean loss and its mean fade.
  LossModel loss;
  // Whether any of its fades really strike many phones at once.
  bool has_shared_fades = false;
  // The loss of each part of `loss`, and the target. Each is harder when it is larger.
  std::vector<double> demands;
  // Of the first parts. Longer fades take more packets but are rarer, so no length covers another.
  std::vector<double> fades_ms;
  // The scenario's own, if `loss` has a process or traces that those figures do not describe.
  const LossProcess* measured = nullptr;
  std::size_t stream = 0;
  // Whether `loss` is at least as hard as the truth for the worst seat, and no mere likeness of it.
  bool is_bound = true;

  // Whether a plan that serves this channel serves the other.
  bool covers(const EventChannel& other) const;
};

EventChannel channel_of(const Scenario& scenario, std::size_t group,
                        const std::vector<std::size_t>& events);

// For each group with a promise, each set of events that strike it together and that no larger set
// holds. A group has none if its events are so short that the margin of `plan_for` covers them.
std::vector<EventChannel> event_channels(const Scenario& scenario);

// The same for the groups whose events are that short.
std::vector<EventChannel> brief_event_channels(const Scenario& scenario);

// The fewest of them that cover all.
std::vector<EventChannel> hardest(const std::vector<EventChannel>& channels);

}  // namespace layercast::inline scenario
