// What a seat heard of a steady stream, whether a probe's record or a capture tells it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/scenario/recordings/probe_packet.h"

namespace layercast::inline scenario {

// All times are the listener's, in ms.
struct Recording {
  struct Packet {
    double at_ms = 0;
    std::int64_t turn = 0;
    std::int64_t sent_before = 0;
  };
  struct Stretch {
    double from_ms = 0;
    double to_ms = 0;
  };

  // Throws BadInput if it is of another probe than those before.
  void add(double at_ms, const ProbePacket& packet);

  std::optional<std::uint64_t> probe;  // Its id.
  double interval_ms = 0;
  std::optional<std::int64_t> turns;  // As in ProbeSchedule.
  std::vector<Packet> packets;
  Stretch listened;
  std::vector<Stretch> away;  // The listener stood still.
  // Its times are a wall clock's, which may be set. They count from this time of that clock.
  bool may_step = false;
  std::optional<double> since_1970_ms;
};

// Throws BadInput if the traces may not have so many.
void check_trace_length(double packets);

// The fate of each packet that was sent while the seat listened, as LossTrace takes it. That
// includes those before the first that it heard, and after the last. There must be one that it
// heard. Throws BadInput if the packets contradict each other, or are too many.
std::vector<std::uint8_t> fates_of(Recording recording, std::vector<std::string>& notes);

}  // namespace layercast::inline scenario
