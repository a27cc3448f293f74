#include "core/coding/stored/long_header.h"

#include <bit>
#include <cstring>

#include "core/base/error.h"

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
static_assert(sizeof(Wire) == kSlotHeadBytes && std::endian::native == std::endian::little);

std::uint32_t check_of(const Wire& wire) {
  const ByteView checked(reinterpret_cast<const std::uint8_t*>(&wire), kCheckedLongHeaderBytes);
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
  WireRows operator()(const ShuffledRows& /*rows*/) const {
    ensure(false);  // Only plans with the short header have them.
    return {};
  }
  WireRows operator()(const DrawnRows& rows) const {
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
  if (wire.shuffled) return DrawnRows{{wire.shape}};
  if (wire.has_xor_rows) return RoundRows{wire.shape, wire.repeated};
  if (wire.grouped) return GroupedRows{wire.shape};
  return RandomRows{wire.binary ? Field::kBinary : Field::kBytes, wire.shape, wire.repeated};
}

bool fits_its_version(const Wire& wire) {
  if ((wire.ends_layer || wire.ends_sources) && wire.version != 3) return false;
  const int first = wire.shuffled ? 4 : wire.has_xor_rows ? 3 : 2;
  return wire.version >= first && !has_trailer(wire.version);
}

bool has_known_form(const Wire& wire) {
  return fits_its_version(wire) && wire.reserved == 0 && wire.packet_bytes != 0 &&
         wire.layers_below + wire.layers_above < static_cast<int>(kMaxLayers) &&
         wire.mode < kMaxPlanModes && wire.check == check_of(wire);
}

}  // namespace

void write_long_header(const LabelledHeader& head, ByteSpan packet) {
  ensure(packet.size() >= kSlotHeadBytes);
  const Label& label = head.label;
  const PacketHeader& header = head.header;
  const WireRows rows = std::visit(ToWire(), header.rows);
  Wire wire{
      .version = label.version,
      .kind = static_cast<std::uint8_t>(header.role.kind),
      .binary = rows.binary,
      .grouped = rows.grouped,
      .repeated = rows.repeated,
      .has_xor_rows = rows.has_xor_rows,
      .ends_layer = head.ends_layer,
      .ends_sources = head.ends_sources,
      .layers_below = static_cast<std::uint8_t>(header.layer - 1),
      .layers_above = static_cast<std::uint8_t>(header.layering.layers - header.layer),
      .mode = label.mode,
      .empty_layers = header.layering.empty,
      .shape = rows.shape,
      .run = label.run,
      .segment = header.segment,
      .seed = label.seed,
      .plan = label.plan,
      .checksum_low = head.stored_content.checksum.low,
      .checksum_high = head.stored_content.checksum.high,
      .layer_bytes = head.stored_content.bytes,
      .index = header.role.index,
      .shuffled = rows.shuffled,
      .slot = label.slot,
      .packet_bytes = label.payload_bytes,
  };
  wire.check = check_of(wire);
  std::memcpy(packet.data(), &wire, sizeof wire);
}

std::optional<LabelledHeader> parse_long_header(ByteView packet) {
  if (packet.size() < kSlotHeadBytes) return std::nullopt;
  Wire wire;
  std::memcpy(&wire, packet.data(), sizeof wire);
  if (!has_known_form(wire) || packet.size() < kSlotHeadBytes + wire.packet_bytes)
    return std::nullopt;

  const WireRows rows{wire.binary != 0,       wire.grouped != 0,  wire.repeated != 0,
                      wire.has_xor_rows != 0, wire.shuffled != 0, wire.shape};
  const PacketHeader header{
      .segment = wire.segment,
      .layering = {static_cast<std::uint8_t>(wire.layers_below + 1 + wire.layers_above),
                   wire.empty_layers},
      .plan_tag = tag_of(wire.plan),
      .layer = static_cast<std::uint8_t>(wire.layers_below + 1),
      .source_packets = static_cast<std::uint32_t>(divide_up(wire.layer_bytes, wire.packet_bytes)),
      .rows = rows_of(rows),
      .role = {static_cast<PacketKind>(wire.kind), static_cast<std::uint32_t>(wire.index)}};
  const bool has_stray_bits = std::visit(ToWire(), header.rows) != rows;
  if (has_stray_bits || header.source_packets > kMaxSourcePackets || !names_a_packet(header))
    return std::nullopt;
  return LabelledHeader{.label = {.version = wire.version,
                                  .run = wire.run,
                                  .seed = wire.seed,
                                  .mode = wire.mode,
                                  .payload_bytes = static_cast<std::uint32_t>(wire.packet_bytes),
                                  .slot = static_cast<std::uint32_t>(wire.slot),
                                  .plan = wire.plan},
                        .header = header,
                        .stored_content = {static_cast<std::uint32_t>(wire.layer_bytes),
                                           {wire.checksum_low, wire.checksum_high}},
                        .ends_layer = wire.ends_layer != 0,
                        .ends_sources = wire.ends_sources != 0};
}

}  // namespace layercast::inline coding
