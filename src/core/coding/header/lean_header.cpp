#include "core/coding/header/lean_header.h"

#include <bit>
#include <cstring>

#include "core/base/error.h"

namespace layercast::inline coding {
namespace {

enum class WireCode : std::uint8_t { kRandomBytes, kRandomBinary, kShuffled };

// Little-endian, in this order from the lowest bit, with no gaps.
struct Wire {
  std::uint32_t segment;
  std::uint16_t empty_layers;
  std::uint16_t shape;  // The weight or the density.
  std::uint64_t layers_below : 4;
  std::uint64_t source_packets : kSourcePacketsBits;
  std::uint64_t code : 2;
  std::uint64_t kind : 2;
  std::uint64_t index : kRowIndexBits;
  std::uint64_t phase : kPhaseBits;
  std::uint64_t plan_tag : kPlanTagBits;
};
static_assert(sizeof(Wire) == kLeanHeaderBytes && std::endian::native == std::endian::little);

struct WireRows {
  WireCode code;
  std::uint16_t shape;
};

std::optional<WireRows> wire_rows_of(const CodeRows& rows) {
  if (const auto* shuffled = std::get_if<ShuffledRows>(&rows))
    return WireRows{WireCode::kShuffled, shuffled->weight};
  const auto* random = std::get_if<RandomRows>(&rows);
  if (random == nullptr || random->repeated) return std::nullopt;
  const bool is_binary = random->field == Field::kBinary;
  return WireRows{is_binary ? WireCode::kRandomBinary : WireCode::kRandomBytes, random->density};
}

std::optional<CodeRows> rows_of(const WireRows& wire) {
  switch (wire.code) {
    case WireCode::kRandomBytes:
      return RandomRows{Field::kBytes, wire.shape};
    case WireCode::kRandomBinary:
      return RandomRows{Field::kBinary, wire.shape};
    case WireCode::kShuffled:
      return ShuffledRows{wire.shape};
  }
  return std::nullopt;
}

bool fits(std::uint32_t value, int bits) { return value >> bits == 0; }

}  // namespace

bool is_well_formed(const LeanHeader& header) {
  if (header.layer == 0 || header.layer > kMaxLayers) return false;
  const bool is_empty = (header.empty_layers >> (header.layer - 1) & 1) != 0;
  return is_empty == (header.source_packets == 0) && wire_rows_of(header.rows) &&
         RepairParameters{.rows = header.rows}.has(header.role, header.source_packets) &&
         fits(header.source_packets, kSourcePacketsBits) &&
         fits(header.role.index, kRowIndexBits) && fits(header.phase, kPhaseBits) &&
         fits(header.plan_tag, kPlanTagBits);
}

void write_lean_header(const LeanHeader& header, ByteSpan packet) {
  ensure(packet.size() >= kLeanHeaderBytes && is_well_formed(header));
  const WireRows rows = wire_rows_of(header.rows).value();
  const Wire wire{.segment = header.segment,
                  .empty_layers = header.empty_layers,
                  .shape = rows.shape,
                  .layers_below = header.layer - 1U,
                  .source_packets = header.source_packets,
                  .code = static_cast<std::uint8_t>(rows.code),
                  .kind = static_cast<std::uint8_t>(header.role.kind),
                  .index = header.role.index,
                  .phase = header.phase,
                  .plan_tag = header.plan_tag};
  std::memcpy(packet.data(), &wire, sizeof wire);
}

std::optional<LeanHeader> parse_lean_header(ByteView packet) {
  if (packet.size() < kLeanHeaderBytes) return std::nullopt;
  Wire wire;
  std::memcpy(&wire, packet.data(), sizeof wire);
  const std::optional<CodeRows> rows = rows_of({static_cast<WireCode>(wire.code), wire.shape});
  if (!rows) return std::nullopt;
  const LeanHeader header{
      .segment = wire.segment,
      .empty_layers = wire.empty_layers,
      .layer = static_cast<std::uint8_t>(wire.layers_below + 1),
      .source_packets = static_cast<std::uint16_t>(wire.source_packets),
      .rows = *rows,
      .role = {static_cast<PacketKind>(wire.kind), static_cast<std::uint32_t>(wire.index)},
      .phase = static_cast<std::uint16_t>(wire.phase),
      .plan_tag = static_cast<std::uint16_t>(wire.plan_tag)};
  return is_well_formed(header) ? std::optional(header) : std::nullopt;
}

}  // namespace layercast::inline coding
