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

// The fields that name the code's rows.
struct WireRows {
  bool binary = false;
  bool grouped = false;
  bool repeated = false;
  bool has_xor_rows = false;
  bool shuffled = false;
  std::uint16_t shape = 0;

  bool operator==(const WireRows&) const = default;
};

struct ToWire {
  WireRows operator()(const RandomRows& rows) const {
    return {
        .binary = rows.field == Field::kBinary, .repeated = rows.repeated, .shape = rows.density};
  }
  WireRows operator()(const ShuffledRows& rows) const {
    return {.has_xor_rows = true, .shuffled = true, .shape = rows.weight};
  }
  WireRows operator()(const RoundRows& rows) const {
    return {.repeated = rows.repeated, .has_xor_rows = true, .shape = rows.weight};
  }
  WireRows operator()(const GroupedRows& rows) const {
    return {.grouped = true, .shape = rows.groups};
  }
};

CodeRows rows_of(const WireRows& wire) {
  if (wire.shuffled) return ShuffledRows{wire.shape};
  if (wire.has_xor_rows) return RoundRows{wire.shape, wire.repeated};
  if (wire.grouped) return GroupedRows{wire.shape};
  return RandomRows{wire.binary ? Field::kBinary : Field::kBytes, wire.shape, wire.repeated};
}

bool fits_its_version(const Wire& wire) {
  if ((wire.ends_layer || wire.ends_sources) && wire.version != 3) return false;
  const bool is_retired = wire.grouped || (wire.has_xor_rows && !wire.shuffled);
  const int first = wire.shuffled ? 4 : wire.has_xor_rows ? 3 : 2;
  return wire.version >= first && wire.version <= (is_retired ? 4 : kHeaderVersion);
}

bool has_known_form(const Wire& wire) {
  return fits_its_version(wire) && wire.reserved == 0 && wire.packet_bytes != 0 &&
         wire.layers_below + wire.layers_above < static_cast<int>(kMaxLayers) &&
         wire.mode < kMaxPlanModes && wire.check == check_of(wire);
}

bool names_a_packet(const PacketHeader& header) {
  const std::uint32_t sources = header.source_packets();
  return header.layering.is_empty(header.layer) == (sources == 0) && sources <= kMaxSourcePackets &&
         header.repair.has(header.role, sources);
}

}  // namespace

void write_header(const PacketHeader& header, ByteSpan packet) {
  ensure(packet.size() >= kHeaderBytes);
  const WireRows rows = std::visit(ToWire(), header.repair.rows);
  Wire wire{
      .version = header.version,
      .kind = static_cast<std::uint8_t>(header.role.kind),
      .binary = rows.binary,
      .grouped = rows.grouped,
      .repeated = rows.repeated,
      .has_xor_rows = rows.has_xor_rows,
      .ends_layer = header.ends_layer,
      .ends_sources = header.ends_sources,
      .layers_below = static_cast<std::uint8_t>(header.layer - 1),
      .layers_above = static_cast<std::uint8_t>(header.layering.layers - header.layer),
      .mode = header.mode,
      .empty_layers = header.layering.empty,
      .shape = rows.shape,
      .run = header.run,
      .segment = header.segment,
      .seed = header.repair.seed,
      .plan = header.plan,
      .checksum_low = header.content.checksum.low,
      .checksum_high = header.content.checksum.high,
      .layer_bytes = header.content.bytes,
      .index = header.role.index,
      .shuffled = rows.shuffled,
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

  const WireRows rows{wire.binary != 0,       wire.grouped != 0,  wire.repeated != 0,
                      wire.has_xor_rows != 0, wire.shuffled != 0, wire.shape};
  const PacketHeader header{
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
      .repair = {wire.seed, rows_of(rows)},
      .role = {static_cast<PacketKind>(wire.kind), static_cast<std::uint32_t>(wire.index)},
      .version = wire.version,
      .ends_layer = wire.ends_layer != 0,
      .ends_sources = wire.ends_sources != 0,
  };
  const bool has_stray_bits = std::visit(ToWire(), header.repair.rows) != rows;
  return !has_stray_bits && names_a_packet(header) ? std::optional(header) : std::nullopt;
}

}  // namespace layercast::inline coding
