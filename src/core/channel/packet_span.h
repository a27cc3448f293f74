// A packet that takes several of a carrier's subframes, and is lost with any of them. A channel is
// always described for one subframe. journal/decisions/packets-of-full-size.md has the reasons.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/channel/loss_trace.h"

namespace layercast::inline channel {

struct PacketSpan {
  std::uint32_t subframes() const { return 1 + static_cast<std::uint32_t>(later_ms.size()); }
  bool is_single() const { return later_ms.empty(); }
  // From the start of the first subframe to that of the last.
  double length_ms() const { return is_single() ? 0 : later_ms.back(); }
  // How long after a packet's start a new spell of drift or an event still touches it.
  double exposed_ms() const { return is_met_at_start ? 0 : length_ms(); }
  // A chain without `step_ms` steps with each subframe. This is a step's part of a packet's time.
  double step_ms(double packet_ms) const { return packet_ms / subframes(); }

  // When the subframes of packets at these times begin, packet by packet.
  std::vector<double> subframes_ms(std::span<const double> packets_ms) const;

  // A packet's loss, where each subframe is lost by itself. And the inverse.
  double loss_of_packet(double of_subframe) const;
  double loss_of_subframe(double of_packet) const;

  // A trace cannot tell how losses fall within its interval. So a packet is lost with any entry
  // that it may touch, and meets at least one entry for each of its subframes.
  LossTrace trace_of_packets(const LossTrace& trace, double interval_ms) const;

  // When each further subframe begins, after the first. They rise.
  std::vector<double> later_ms;
  // Only in settings of format 6, whose packets met drift and events as their first subframe did.
  bool is_met_at_start = false;
};

}  // namespace layercast::inline channel
