#include "live/send/packet_queue.h"

#include <utility>

namespace layercast::inline live {

void PacketQueue::add(Instant due, Bytes packet, std::uint32_t segment) {
  packets_.emplace(due, Packet{std::move(packet), segment});
  ++tallies_[segment].waiting;
}

std::optional<Instant> PacketQueue::next_due() const {
  return packets_.empty() ? std::nullopt : std::optional(packets_.begin()->first);
}

void PacketQueue::send_due(Instant now, const std::function<bool(ByteView)>& send) {
  for (; !packets_.empty() && packets_.begin()->first <= now; packets_.erase(packets_.begin())) {
    const auto& [due, packet] = *packets_.begin();
    Tally& tally = tallies_[packet.segment];
    --tally.waiting;
    if (now - due > kMostOverdue) {
      ++overdue_;
    } else if (send(packet.bytes)) {
      ++tally.sent;
    }
  }
}

bool PacketQueue::holds(std::uint32_t segment) const {
  const auto found = tallies_.find(segment);
  return found != tallies_.end() && found->second.waiting > 0;
}

std::size_t PacketQueue::take_sent(std::uint32_t segment) {
  const std::size_t sent = tallies_[segment].sent;
  tallies_.erase(segment);
  return sent;
}

}  // namespace layercast::inline live
