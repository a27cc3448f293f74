#include "core/api/segment_assembler.h"

#include <utility>

namespace layercast::inline api {

SegmentAssembler::SegmentAssembler(const PacketHeader& header)
    : plan_(header.plan), layering_(header.layering), layers_(layering_.layers) {
  for (std::uint32_t layer = 1; layer <= layers_.size(); ++layer) {
    if (layering_.is_empty(layer)) layers_[layer - 1].bytes.emplace();
  }
}

bool SegmentAssembler::matches(const PacketHeader& header) const {
  if (header.plan != plan_ || header.layering != layering_) return false;
  const std::optional<LayerAssembler>& packets = layers_[header.layer - 1].packets;
  return !packets || packets->matches(header);
}

bool SegmentAssembler::needs(const PacketHeader& header) const {
  // An empty base is whole from the start, and any packet gives it.
  if (given_ == 0 && layering_.is_empty(1)) return true;
  const Layer& layer = layers_[header.layer - 1];
  return !layer.bytes && !(layer.packets && layer.packets->has(header));
}

std::vector<DecodedLayer> SegmentAssembler::add(const PacketHeader& header, ByteView payload,
                                                Decoder& decoder) {
  if (Layer& layer = layers_[header.layer - 1]; !layer.bytes) {
    if (!layer.packets) layer.packets.emplace(header);
    layer.bytes = layer.packets->add(header, payload, decoder);
    if (layer.bytes) layer.packets.reset();
  }

  std::vector<DecodedLayer> decoded;
  for (; given_ < layers_.size() && layers_[given_].bytes; ++given_) {
    decoded.push_back({.segment = header.segment,
                       .layer = given_ + 1,
                       .layers = layering_.layers,
                       .bytes = std::exchange(*layers_[given_].bytes, {})});
  }
  return decoded;
}

}  // namespace layercast::inline api
