#include "core/api/layer_assembler.h"

#include <algorithm>
#include <limits>

#include "core/coding/layer_checksum.h"

namespace layercast::inline api {

LayerAssembler::LayerAssembler(const PacketHeader& header)
    : first_(header), shortfall_(header.source_packets()) {}

bool LayerAssembler::matches(const PacketHeader& header) const {
  return header.content == first_.content && header.repair == first_.repair &&
         header.packet_bytes == first_.packet_bytes;
}

bool LayerAssembler::has(const PacketHeader& header) const {
  return payloads_.contains(header.role);
}

std::optional<Bytes> LayerAssembler::add(const PacketHeader& header, ByteView payload,
                                         Decoder& decoder) {
  AlignedBytes& held = payloads_[header.role];
  held.resize(round_up(payload.size(), kCacheLine));
  std::ranges::copy(payload, held.begin());
  return --shortfall_ == 0 ? decode(decoder) : std::nullopt;
}

std::optional<Bytes> LayerAssembler::decode(Decoder& decoder) {
  std::vector<PacketIn> sources(first_.source_packets());
  RepairRows rows;
  rows.reset(first_.repair, sources.size());
  std::vector<std::uint32_t> heard_rows;
  std::vector<PacketIn> repairs;
  for (const auto& [role, payload] : payloads_) {
    if (role.kind == PacketKind::kSource) {
      sources[role.index] = payload.data();
      continue;
    }
    rows.add(role);
    heard_rows.push_back(repairs.size());
    repairs.push_back(payload.data());
  }
  std::vector<std::uint32_t> lost;
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    if (sources[index] == nullptr) lost.push_back(index);
  }

  const HeardLayer heard{sources, lost, heard_rows, repairs, lines_of(first_.packet_bytes)};
  PacketBuffer recovered;
  shortfall_ = sources.size() - decoder.decode(rows, heard, recovered).rank;
  if (shortfall_ > 0) return std::nullopt;

  Bytes bytes = ScatteredBytes{sources, first_.packet_bytes, first_.content.bytes}.joined();
  if (LayerChecksum(first_.identity()).of(bytes) == first_.content.checksum) return bytes;
  // The sender signed a wrong packet, and nothing tells which.
  shortfall_ = std::numeric_limits<std::size_t>::max();
  return std::nullopt;
}

}  // namespace layercast::inline api
