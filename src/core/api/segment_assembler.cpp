#include "core/api/segment_assembler.h"

#include <utility>

namespace layercast::inline api {

SegmentAssembler::SegmentAssembler(const Announcement& announcement, const PacketHeader& header,
                                   const Ladder& ladder)
    : announcement_(announcement),
      is_vouched_for_(announcement.signs_each_packet),
      plan_tag_(header.plan_tag),
      layering_(header.layering),
      ladder_(ladder),
      layers_(layering_.layers),
      next_(ladder.first) {
  // An empty layer is whole from the start, but an empty rendition would be no picture.
  for (std::uint32_t index = ladder.first; index < ladder.end && !ladder.renditions; ++index) {
    if (layering_.is_empty(index + 1)) layers_[index].bytes.emplace();
  }
}

bool SegmentAssembler::matches(const ParsedDatagram& packet) const {
  const PacketHeader& header = packet.header;
  if (header.plan_tag != plan_tag_ || header.layering != layering_) return false;
  const std::optional<LayerAssembler>& packets = layers_[header.layer - 1].packets;
  return !packets || packets->matches(packet);
}

bool SegmentAssembler::needs(const PacketHeader& header) const {
  // Any signed packet gives an empty base.
  if (is_vouched_for_ && next_ < ladder_.end && layers_[next_].bytes) return true;
  const Layer& layer = layers_[header.layer - 1];
  return lacks(header.layer) && !(layer.packets && layer.packets->has(header));
}

std::size_t SegmentAssembler::held_bytes() const {
  std::size_t bytes = 0;
  for (const Layer& layer : layers_) bytes += layer.packets ? layer.packets->held_bytes() : 0;
  return bytes;
}

void SegmentAssembler::forget_packets() {
  for (Layer& layer : layers_) layer.packets.reset();
}

bool SegmentAssembler::lacks(std::uint32_t layer) const {
  return layer > next_ && layer <= ladder_.end && !layers_[layer - 1].bytes &&
         !layering_.is_empty(layer);
}

std::vector<DecodedLayer> SegmentAssembler::add(const ParsedDatagram& packet, Decoder& decoder) {
  const PacketHeader& header = packet.header;
  if (Layer& layer = layers_[header.layer - 1]; lacks(header.layer)) {
    if (!layer.packets) layer.packets.emplace(packet);
    layer.bytes = layer.packets->add(announcement_, packet, decoder);
    if (layer.bytes) {
      layer.packets.reset();
      is_vouched_for_ = true;
    }
    while (layer.bytes && ladder_.renditions && next_ + 1 < header.layer) layers_[next_++] = {};
  }

  std::vector<DecodedLayer> decoded;
  for (; is_vouched_for_ && next_ < ladder_.end && layers_[next_].bytes; ++next_) {
    decoded.push_back({.segment = header.segment,
                       .layer = next_ - ladder_.first + 1,
                       .layers = ladder_.layers(),
                       .bytes = std::exchange(*layers_[next_].bytes, {})});
  }
  return decoded;
}

}  // namespace layercast::inline api
