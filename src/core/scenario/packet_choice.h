// A standard carrier can send a scenario's packets in several shapes: over more or fewer subframes,
// or on Wi-Fi at one rate or another. The scenario is read once, and then put into any of them.
// In each it is an ordinary scenario, whose slots are the air times of whole packets.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/scenario/carriers/standard.h"
#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

struct PacketShape {
  Carrier carrier;
  // All of the standard's.
  std::vector<Mode> modes;
  // The one that is left of them, if not all are.
  std::optional<std::uint8_t> only_mode;
  std::uint32_t budget = 0;
  // Those whose blocks the headers would fill, rising. They are left out.
  std::vector<std::uint8_t> too_small;
};

struct PacketChoice {
  Standard standard;
  // At least one, the sturdiest first.
  std::vector<PacketShape> shapes;
  // Whether the user gave one.
  bool has_budget = false;

  // For their channels, which are those of one subframe, in all modes.
  std::vector<Group> groups;
  std::vector<ChannelEvent> events;
  Assumption assumption = Assumption::kNone;
  bool assumes_independent = false;
};

inline std::string setting_for(const PacketSpan& span) {
  return "carrier.packet_slots=" + std::to_string(span.subframes());
}

// Gives the scenario the shape's carrier, all its modes and its budget, and leaves the channels.
void take_shape(const PacketShape& shape, Scenario& scenario);

// Whether it is at a rate of Wi-Fi that has fewer slots than the user's budget, and so has them
// all.
bool lacks_room_for_budget(const Scenario& shaped);

// For each shape of its choice in which its layers are within the limit, and for at least one. Each
// has the channels, the events and the budget that were read. All else is as in this scenario.
std::vector<Scenario> in_each_shape(const Scenario& scenario);

// In the longest of its carrier's shorter packets, of which it must have some. Its traces stay
// those of the longer ones, which lose no less.
Scenario in_shorter_packets(Scenario scenario);

// Tells all its channels the carrier's span. Their traces must be those of whole packets already.
void span_channels(Scenario& scenario);

}  // namespace layercast::inline scenario
