#include "core/api/layer_assembler.h"

#include <algorithm>
#include <limits>

#include "core/coding/layer_checksum.h"

namespace layercast::inline api {

LayerAssembler::LayerAssembler(const ParsedDatagram& packet)
    : first_(packet.header), video_bytes_(packet.video_bytes), shortfall_(first_.source_packets) {}

bool LayerAssembler::matches(const ParsedDatagram& packet) const {
  return packet.header.source_packets == first_.source_packets &&
         packet.header.rows == first_.rows && packet.video_bytes == video_bytes_;
}

bool LayerAssembler::has(const PacketHeader& header) const {
  return payloads_.contains(header.role);
}

std::size_t LayerAssembler::held_bytes() const {
  constexpr std::size_t kBytesBeside = 2 * kCacheLine;  // Its node, and the allocator's own.
  if (payloads_.empty()) return 0;
  return payloads_.size() * (payloads_.begin()->second.size() + kBytesBeside);
}

std::optional<Bytes> LayerAssembler::add(const Announcement& announcement,
                                         const ParsedDatagram& packet, Decoder& decoder) {
  const std::size_t lines = lines_of(packet.coded.size());
  AlignedBytes& held = payloads_[packet.header.role];
  held.resize(lines * kCacheLine);
  std::ranges::copy(packet.coded, held.begin());
  return --shortfall_ == 0 ? decode(announcement, lines, decoder) : std::nullopt;
}

std::optional<Bytes> LayerAssembler::decode(const Announcement& announcement, std::size_t lines,
                                            Decoder& decoder) {
  std::vector<PacketIn> sources(first_.source_packets);
  RepairRows rows;
  rows.reset({seed(announcement), first_.rows}, sources.size());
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

  const HeardLayer heard{sources, lost, heard_rows, repairs, lines};
  PacketBuffer recovered;
  shortfall_ = sources.size() - decoder.decode(rows, heard, recovered).rank;
  if (shortfall_ > 0) return std::nullopt;

  // If the layer is not true, some packet is wrong, and nothing tells which.
  shortfall_ = std::numeric_limits<std::size_t>::max();
  return verified(announcement, sources);
}

std::optional<Bytes> LayerAssembler::verified(const Announcement& announcement,
                                              std::span<const PacketIn> sources) const {
  const LayerIdentity identity{.header_version = kHeaderVersion,
                               .seed = seed(announcement),
                               .run = run_of(announcement),
                               .segment = first_.segment,
                               .layer = first_.layer,
                               .source_packets = first_.source_packets,
                               .packet_bytes = video_bytes_};
  Strips strips(chosen_kernel());
  const std::optional<std::uint32_t> length =
      LayerChecksum(identity).verify(sources, chosen_kernel(), strips);
  if (!length) return std::nullopt;
  Bytes bytes = ScatteredBytes{sources, video_bytes_, *length}.joined();
  if (announcement.signs_each_packet) return bytes;

  std::array<std::uint8_t, kSignatureBytes> signature{};
  read_shares(signature, sources, identity.payload_bytes());
  if (!is_signed_layer(announcement, first_, bytes, signature)) return std::nullopt;
  return bytes;
}

std::uint32_t LayerAssembler::seed(const Announcement& announcement) const {
  return seed_of_layer(announcement.seed, first_.segment, first_.layer);
}

}  // namespace layercast::inline api
