// Holds packets until their times.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "core/base/bytes.h"
#include "os/clock.h"

namespace layercast::inline live {

class PacketQueue {
 public:
  // Packets that this process was too late for by more are dropped, and not sent in a burst.
  static constexpr Duration kMostOverdue = std::chrono::milliseconds(200);

  // Only whoever asks what was sent need name the segment.
  void add(Instant due, Bytes packet, std::uint32_t segment = 0);

  std::optional<Instant> next_due() const;
  // `send` returns whether the network took it.
  void send_due(Instant now, const std::function<bool(ByteView)>& send);
  std::uint64_t overdue() const { return overdue_; }

  bool holds(std::uint32_t segment) const;
  // How many of its packets have left. Ask only once, when no more will.
  std::size_t take_sent(std::uint32_t segment);

 private:
  struct Packet {
    Bytes bytes;
    std::uint32_t segment;
  };
  struct Tally {
    std::size_t waiting;
    std::size_t sent;
  };

  std::multimap<Instant, Packet> packets_;
  std::map<std::uint32_t, Tally> tallies_;  // By segment.
  std::uint64_t overdue_ = 0;
};

}  // namespace layercast::inline live
