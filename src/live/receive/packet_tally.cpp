#include "live/receive/packet_tally.h"

#include <algorithm>
#include <variant>

namespace layercast::inline live {

void PacketTally::add(const PacketHeader& header) {
  Layer& layer = layers_.at(header.layer - 1);
  constexpr std::size_t kMostInLayer = 1 << 17;  // No plan has so many, but a flood may.
  if (layer.heard.size() < kMostInLayer) layer.heard.emplace(header.role, header.phase);
  std::uint32_t& rows = header.role.kind == PacketKind::kXor ? layer.xor_rows : layer.rows;
  rows = std::max(rows, header.role.index + 1);
  layer.is_shuffled = std::holds_alternative<ShuffledRows>(header.rows);
  last_phase_ = std::max<std::uint32_t>(last_phase_, header.phase);
}

std::uint32_t PacketTally::heard() const {
  std::uint32_t packets = 0;
  for (const Layer& layer : layers_) packets += layer.heard.size();
  return packets;
}

// Rows that go in order show nothing of a fade at the block's end. So the slots after the last
// packet are taken to have been as full as those before it.
std::uint32_t PacketTally::lost(std::uint32_t slots) const {
  std::uint64_t shuffled = 0;
  std::uint64_t in_order = 0;
  for (const Layer& layer : layers_)
    (layer.is_shuffled ? shuffled : in_order) +=
        std::max<std::uint64_t>(layer.heard.size(), layer.rows + layer.xor_rows);
  const std::uint64_t sent = shuffled + in_order * slots / first_slot_in(last_phase_ + 1, slots);
  const auto at_most = static_cast<std::uint32_t>(std::min<std::uint64_t>(sent, slots));
  return at_most - std::min(at_most, heard());
}

}  // namespace layercast::inline live
