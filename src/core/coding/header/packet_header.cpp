#include "core/coding/header/packet_header.h"

#include <bit>
#include <cstring>

#include "core/base/error.h"

namespace layercast::inline coding {
namespace {

enum class WireCode : std::uint8_t { kRandomBytes, kRandomBinary, kDrawn, kDealt };

// Little-endian, in this order from the lowest bit, with no gaps.
struct Wire {
  std::uint32_t segment;
  std::uint16_t other_layers;
  std::uint16_t shape;  // The weight or the density.
  std::uint64_t layers_below : 4;
  std::uint64_t source_packets : kSourcePacketsBits;
  std::uint64_t code : 2;
  std::uint64_t kind : 2;
  std::uint64_t index : kRowIndexBits;
  std::uint64_t phase : kPhaseBits;
  std::uint64_t plan_tag : kPlanTagBits;
};
static_assert(sizeof(Wire) == kPacketHeaderBytes && std::endian::native == std::endian::little);

struct WireRows {
  WireCode code;
  std::uint16_t shape;
};

std::optional<WireRows> wire_rows_of(const CodeRows& rows) {
  if (const auto* shuffled = std::get_if<ShuffledRows>(&rows))
    return WireRows{WireCode::kDealt, shuffled->weight};
  if (const auto* drawn = std::get_if<DrawnRows>(&rows))
    return WireRows{WireCode::kDrawn, drawn->weight};
  const auto* random = std::get_if<RandomRows>(&rows);
  if (random == nullptr) return std::nullopt;
  const bool is_binary = random->field == Field::kBinary;
  return WireRows{is_binary ? WireCode::kRandomBinary : WireCode::kRandomBytes, random->density};
}

std::optional<CodeRows> rows_of(const WireRows& wire) {
  switch (wire.code) {
    case WireCode::kRandomBytes:
      return RandomRows{Field::kBytes, wire.shape};
    case WireCode::kRandomBinary:
      return RandomRows{Field::kBinary, wire.shape};
    case WireCode::kDrawn:
      return DrawnRows{{wire.shape}};
    case WireCode::kDealt:
      return ShuffledRows{wire.shape};
  }
  return std::nullopt;
}

// K tells whether the packet's own layer is empty. Leaving out its bit makes room for a 1 that ends
// the list, and so tells the number of layers.
std::uint16_t other_layers_of(const PacketHeader& header) {
  const auto [layers, empty] = header.layering;
  const unsigned below = header.layer - 1U;
  return empty % (1U << below) | (empty >> header.layer) << below | 1U << (layers - 1);
}

Layering layering_of(const Wire& wire) {
  const unsigned below = wire.layers_below;
  const unsigned listed = wire.other_layers - std::bit_floor(wire.other_layers);
  const unsigned own = wire.source_packets == 0 ? 1 : 0;
  return {
      static_cast<std::uint8_t>(std::bit_width(wire.other_layers)),
      static_cast<std::uint16_t>(listed % (1U << below) | (listed >> below << 1 | own) << below)};
}

bool fits(std::uint32_t value, int bits) { return value >> bits == 0; }

}  // namespace

PacketHeader header_of(const Plan& plan, PlanDigest digest, std::uint32_t layer) {
  const std::vector<LayerAllocation>& layers = plan.allocation.layers;
  Layering layering{.layers = static_cast<std::uint8_t>(layers.size())};
  for (std::size_t i = 0; i < layers.size(); ++i) {
    if (layers[i].source_packets == 0) layering.empty |= 1 << i;
  }
  return {.segment = plan.segment,
          .layering = layering,
          .plan_tag = tag_of(digest),
          .layer = static_cast<std::uint8_t>(layer),
          .source_packets = layers[layer - 1].source_packets,
          .rows = repair_parameters(layers[layer - 1].code, plan.seed, plan.segment, layer).rows};
}

bool names_a_packet(const PacketHeader& header) {
  const Layering& layering = header.layering;
  return header.layer > 0 && header.layer <= layering.layers && layering.layers <= kMaxLayers &&
         layering.is_empty(header.layer) == (header.source_packets == 0) &&
         RepairParameters{.rows = header.rows}.has(header.role, header.source_packets);
}

bool is_well_formed(const PacketHeader& header) {
  return names_a_packet(header) && wire_rows_of(header.rows) &&
         fits(header.layering.empty, header.layering.layers) &&
         fits(header.source_packets, kSourcePacketsBits) &&
         fits(header.role.index, kRowIndexBits) && fits(header.phase, kPhaseBits) &&
         fits(header.plan_tag, kPlanTagBits);
}

void write_header(const PacketHeader& header, ByteSpan packet) {
  ensure(packet.size() >= kPacketHeaderBytes && is_well_formed(header));
  const WireRows rows = wire_rows_of(header.rows).value();
  const Wire wire{.segment = header.segment,
                  .other_layers = other_layers_of(header),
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

std::optional<PacketHeader> parse_header(ByteView packet) {
  if (packet.size() < kPacketHeaderBytes) return std::nullopt;
  Wire wire;
  std::memcpy(&wire, packet.data(), sizeof wire);
  const std::optional<CodeRows> rows = rows_of({static_cast<WireCode>(wire.code), wire.shape});
  if (!rows) return std::nullopt;
  const PacketHeader header{
      .segment = wire.segment,
      .layering = layering_of(wire),
      .plan_tag = static_cast<std::uint16_t>(wire.plan_tag),
      .layer = static_cast<std::uint8_t>(wire.layers_below + 1),
      .source_packets = static_cast<std::uint32_t>(wire.source_packets),
      .rows = *rows,
      .role = {static_cast<PacketKind>(wire.kind), static_cast<std::uint32_t>(wire.index)},
      .phase = static_cast<std::uint16_t>(wire.phase)};
  return names_a_packet(header) ? std::optional(header) : std::nullopt;
}

}  // namespace layercast::inline coding
