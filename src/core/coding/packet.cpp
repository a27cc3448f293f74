#include "core/coding/packet.h"

#include <bit>
#include <cstring>

#include "core/base/error.h"
#include "core/coding/air.h"

namespace layercast::inline coding {
namespace {

// The header as it is on air: little-endian, in this order from the lowest bit, with no gaps.
// Reserved bits are zero. `check` is the low bits of the XXH3-128 of the bytes before it.
struct Wire {
  std::uint8_t version;
  std::uint8_t kind : 2;
  std::uint8_t binary : 1;
  std::uint8_t grouped : 1;
  std::uint8_t repeated : 1;
  std::uint8_t has_xor_rows : 1;
  std::uint8_t ends_layer : 1;
  std::uint8_t ends_sources : 1;
  std::uint8_t layers_below : 4;
  std::uint8_t layers_above : 4;
  std::uint8_t mode;
  std::uint16_t empty_layers;
  std::uint16_t shape;  // The weight, the groups or the density.
  std::uint64_t run;
  std::uint32_t segment;
  std::uint32_t seed;
  std::uint64_t plan;
  std::uint64_t checksum_low;
  std::uint64_t checksum_high;
  std::uint64_t layer_bytes : 32;
  std::uint64_t index : 24;
  std::uint64_t shuffled : 1;
  std::uint64_t reserved : 7;
  std::uint64_t slot : 24;
  std::uint64_t packet_bytes : 16;
  std::uint64_t check : 24;
};
static_assert(sizeof(Wire) == kHeaderBytes && std::endian::native == std::endian::little);

std::uint32_t check_of(const Wire& wire) {
  const ByteView checked(reinterpret_cast<const std::uint8_t*>(&wire), kCheckedHeaderBytes);
  return checksum(checked).low & 0xffffff;
}

bool fits_its_version(const Wire& wire) {
  if ((wire.ends_layer || wire.ends_sources) && wire.version != 3) return false;
  const int first = wire.shuffled ? 4 : wire.has_xor_rows ? 3 : 2;
  return wire.version >= first && wire.version <= kCodingVersion;
}

bool has_known_form(const Wire& wire) {
  return fits_its_version(wire) && wire.reserved == 0 && wire.packet_bytes != 0 &&
         wire.layers_below + wire.layers_above < static_cast<int>(kMaxLayers) &&
         wire.mode < kMaxPlanModes && wire.check == check_of(wire);
}

// Also fills in the group of a source packet.
bool names_a_packet(const Wire& wire, PacketHeader& header) {
  const std::uint32_t sources = header.source_packets();
  if (header.layering.is_empty(header.layer) != (sources == 0)) return false;
  if (sources > kMaxSourcePackets) return false;
  const std::uint32_t groups = header.repair.groups;
  if (wire.grouped && (groups < 2 || groups > sources || wire.binary || wire.repeated))
    return false;
  const Grouping grouping(sources, groups);
  if (wire.grouped && grouping.size(0) > kMaxGroupPackets) return false;

  const std::uint32_t weight = header.repair.weight;
  if (wire.has_xor_rows && (weight == 0 || weight > sources || wire.binary || wire.grouped))
    return false;
  if (wire.shuffled && (!wire.has_xor_rows || wire.repeated)) return false;

  PacketRole& role = header.role;
  if (role.kind == PacketKind::kXor) {
    if (wire.shuffled) return true;
    return wire.has_xor_rows && role.index < kMaxXorRounds * xor_rows_in_round(sources, weight);
  }
  if (role.kind == PacketKind::kGlobal) return true;
  if (role.kind == PacketKind::kLocal) {
    return wire.grouped && role.group < groups &&
           grouping.size(role.group) + role.index < kMaxGroupPackets;
  }
  if (role.index >= sources) return false;
  role.group = grouping.group_of(role.index);
  return true;
}

}  // namespace

void write_header(const PacketHeader& header, ByteSpan packet) {
  ensure(packet.size() >= kHeaderBytes);
  const RepairParameters& repair = header.repair;
  const PacketRole& role = header.role;
  Wire wire{
      .version = header.version,
      .kind = static_cast<std::uint8_t>(role.kind),
      .binary = repair.field == Field::kBinary,
      .grouped = repair.groups > 1,
      .repeated = repair.repeated,
      .has_xor_rows = repair.weight > 0,
      .ends_layer = header.ends_layer,
      .ends_sources = header.ends_sources,
      .layers_below = static_cast<std::uint8_t>(header.layer - 1),
      .layers_above = static_cast<std::uint8_t>(header.layering.layers - header.layer),
      .mode = header.mode,
      .empty_layers = header.layering.empty,
      .shape = repair.weight > 0   ? repair.weight
               : repair.groups > 1 ? repair.groups
                                   : repair.density,
      .run = header.run,
      .segment = header.segment,
      .seed = repair.seed,
      .plan = header.plan,
      .checksum_low = header.content.checksum.low,
      .checksum_high = header.content.checksum.high,
      .layer_bytes = header.content.bytes,
      .index = role.number(),
      .shuffled = repair.shuffled,
      .slot = header.slot,
      .packet_bytes = header.packet_bytes,
  };
  wire.check = check_of(wire);
  std::memcpy(packet.data(), &wire, sizeof wire);
}

std::optional<PacketHeader> parse_header(ByteView packet) {
  if (packet.size() < kHeaderBytes) return std::nullopt;
  Wire wire;
  std::memcpy(&wire, packet.data(), sizeof wire);
  if (!has_known_form(wire) || packet.size() < kHeaderBytes + wire.packet_bytes)
    return std::nullopt;

  PacketHeader header{
      .run = wire.run,
      .segment = wire.segment,
      .slot = static_cast<std::uint32_t>(wire.slot),
      .layer = static_cast<std::uint8_t>(wire.layers_below + 1),
      .mode = wire.mode,
      .packet_bytes = static_cast<std::uint16_t>(wire.packet_bytes),
      .plan = wire.plan,
      .content = {static_cast<std::uint32_t>(wire.layer_bytes),
                  {wire.checksum_low, wire.checksum_high}},
      .layering = {static_cast<std::uint8_t>(wire.layers_below + 1 + wire.layers_above),
                   wire.empty_layers},
      .repair = {.seed = wire.seed,
                 .field = wire.binary ? Field::kBinary : Field::kBytes,
                 .repeated = wire.repeated != 0,
                 .shuffled = wire.shuffled != 0},
      .role = PacketRole::numbered(static_cast<PacketKind>(wire.kind), wire.index),
      .version = wire.version,
      .ends_layer = wire.ends_layer != 0,
      .ends_sources = wire.ends_sources != 0,
  };
  RepairParameters& repair = header.repair;
  (wire.has_xor_rows ? repair.weight : wire.grouped ? repair.groups : repair.density) = wire.shape;
  return names_a_packet(wire, header) ? std::optional(header) : std::nullopt;
}

}  // namespace layercast::inline coding
