// Holds packets until their times.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "os/clock.h"

namespace layercast::inline live {

class PacketQueue {
 public:
  // Packets that this process was too late for by more are dropped, and not sent in a burst.
  static constexpr Duration kMostOverdue = std::chrono::milliseconds(200);

  void add(Instant due, Bytes packet) { packets_.emplace(due, std::move(packet)); }

  std::optional<Instant> next_due() const;
  std::vector<Bytes> take_due(Instant now);
  std::uint64_t overdue() const { return overdue_; }

 private:
  std::multimap<Instant, Bytes> packets_;
  std::uint64_t overdue_ = 0;
};

}  // namespace layercast::inline live
