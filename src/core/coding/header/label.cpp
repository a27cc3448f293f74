#include "core/coding/header/label.h"

#include <array>
#include <bit>
#include <cstring>

#include "core/base/error.h"
#include "core/coding/stored/long_header.h"

namespace layercast::inline coding {
namespace {

// Little-endian, with no gaps.
struct Wire {
  std::uint8_t version;
  std::uint8_t mode;
  std::uint16_t reserved;
  std::uint32_t payload_bytes;
  std::uint64_t run;
  std::uint32_t slot;
  std::uint32_t seed;
  std::uint64_t plan;
  std::uint64_t more_reserved;
  std::uint64_t check;
  std::array<std::uint8_t, kPacketHeaderBytes> header;
};
static_assert(sizeof(Wire) == kSlotHeadBytes && std::endian::native == std::endian::little);

std::uint64_t check_of(Wire wire) {
  wire.check = 0;
  return checksum({reinterpret_cast<const std::uint8_t*>(&wire), sizeof wire}).low;
}

}  // namespace

LayerIdentity LabelledHeader::identity() const {
  const std::size_t share =
      has_trailer(label.version) ? share_bytes(kTrailerBytes, header.source_packets) : 0;
  return {.header_version = label.version,
          .seed = label.seed,
          .run = label.run,
          .segment = header.segment,
          .layer = header.layer,
          .source_packets = header.source_packets,
          .packet_bytes = static_cast<std::uint32_t>(label.payload_bytes - share),
          .stored_content = stored_content};
}

void write_labelled_header(const LabelledHeader& head, ByteSpan packet) {
  ensure(packet.size() >= kSlotHeadBytes);
  const Label& label = head.label;
  if (!has_trailer(label.version)) {
    write_long_header(head, packet);
    return;
  }
  Wire wire{.version = label.version,
            .mode = label.mode,
            .payload_bytes = label.payload_bytes,
            .run = label.run,
            .slot = label.slot,
            .seed = label.seed,
            .plan = label.plan};
  write_header(head.header, wire.header);
  wire.check = check_of(wire);
  std::memcpy(packet.data(), &wire, sizeof wire);
}

std::optional<LabelledHeader> parse_labelled_header(ByteView packet) {
  if (packet.size() < kSlotHeadBytes) return std::nullopt;
  Wire wire;
  std::memcpy(&wire, packet.data(), sizeof wire);
  if (!has_trailer(wire.version)) return parse_long_header(packet);
  const std::optional<PacketHeader> header = parse_header(wire.header);
  if (!header || wire.version != kHeaderVersion || wire.check != check_of(wire) ||
      wire.reserved != 0 || wire.more_reserved != 0 || wire.mode >= kMaxPlanModes ||
      wire.payload_bytes < payload_bytes(1, header->source_packets) ||
      wire.payload_bytes > packet.size() - kSlotHeadBytes) {
    return std::nullopt;
  }
  return LabelledHeader{
      {wire.version, wire.run, wire.seed, wire.mode, wire.payload_bytes, wire.slot, wire.plan},
      *header};
}

}  // namespace layercast::inline coding
