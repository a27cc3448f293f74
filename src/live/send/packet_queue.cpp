#include "live/send/packet_queue.h"

namespace layercast::inline live {

std::optional<Instant> PacketQueue::next_due() const {
  return packets_.empty() ? std::nullopt : std::optional(packets_.begin()->first);
}

std::vector<Bytes> PacketQueue::take_due(Instant now) {
  std::vector<Bytes> due;
  while (!packets_.empty() && packets_.begin()->first <= now) {
    auto packet = packets_.extract(packets_.begin());
    if (now - packet.key() > kMostOverdue) {
      ++overdue_;
    } else {
      due.push_back(std::move(packet.mapped()));
    }
  }
  return due;
}

}  // namespace layercast::inline live
