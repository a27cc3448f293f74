#include "core/coding/code.h"

#include "core/base/random.h"
#include "core/coding/shuffled_code.h"

namespace layercast::inline coding {
namespace {

PacketRole role_in_one_group(const LayerAllocation& layer, std::uint64_t number) {
  const PacketRole global{PacketKind::kGlobal, 0, static_cast<std::uint32_t>(number)};
  const std::uint64_t copies = layer.code.copies;
  if (copies == 0) return global;
  const std::uint64_t round = ((number + 1) * copies - 1) / layer.packets;
  const auto place = static_cast<std::uint32_t>(number - round * layer.packets / copies);
  return place < layer.source_packets ? PacketRole{PacketKind::kSource, 0, place} : global;
}

// Of `count` that are spaced evenly over `packets`.
std::uint32_t spaced_before(std::uint64_t number, std::uint32_t count, std::uint32_t packets) {
  return static_cast<std::uint32_t>((number * count + packets / 2) / packets);
}

std::uint32_t xor_rows_sent_in_round(const LayerAllocation& layer) {
  return std::max(xor_rows_in_round(layer.source_packets, layer.code.weight), 2U) - 1;
}

// The XOR row that is sent `turn`th of `rows`. The rounds take turns, a row at a time.
std::uint32_t xor_row_in_turn(const LayerAllocation& layer, std::uint32_t turn,
                              std::uint32_t rows) {
  const std::uint32_t in_round = xor_rows_in_round(layer.source_packets, layer.code.weight);
  const std::uint32_t sent = xor_rows_sent_in_round(layer);
  const bool has_last = turn < rows % sent * (rows / sent + 1);
  const std::uint32_t rounds = rows / sent + has_last;
  if (!has_last) turn -= rows % sent;
  return turn % rounds * in_round + in_round - sent + turn / rounds;
}

PacketRole role_with_xor_rows(const LayerAllocation& layer, std::uint32_t number) {
  const std::uint32_t sources = layer.source_packets;
  if (layer.packets <= sources) return {PacketKind::kSource, 0, number};
  const std::uint32_t others = layer.packets - sources;
  const std::uint32_t mixed = sources + others / 2;
  const auto sources_before = [&](std::uint32_t packet) {
    return spaced_before(std::min(packet, mixed), sources, mixed);
  };
  const std::uint32_t source = sources_before(number);
  if (sources_before(number + 1) > source) return {PacketKind::kSource, 0, source};
  const std::uint32_t other = number - source;
  const std::uint32_t dense = spaced_before(other, layer.code.globals, others);
  if (spaced_before(other + 1, layer.code.globals, others) > dense)
    return {PacketKind::kGlobal, 0, number};
  const std::uint32_t turn = other - dense;
  const std::uint32_t copies = (layer.code.copies - 1) * sources;
  // A copy is kept away from the packet that it repeats.
  if (turn < copies) return {PacketKind::kSource, 0, (turn + sources / 2) % sources};
  return {PacketKind::kXor, 0,
          xor_row_in_turn(layer, turn - copies, others - layer.code.globals - copies)};
}

PacketRole role_before_shuffle(const LayerAllocation& layer, std::uint32_t number) {
  const std::uint32_t first_xor = layer.source_packets + layer.code.globals;
  if (number >= first_xor) return {PacketKind::kXor, 0, number - first_xor};
  return {number < layer.source_packets ? PacketKind::kSource : PacketKind::kGlobal, 0, number};
}

bool has_valid_xor_rows(const LayerAllocation& layer) {
  const LayerCode& code = layer.code;
  const std::uint64_t sources = layer.source_packets;
  if (code != LayerCode{.copies = code.copies, .weight = code.weight, .globals = code.globals})
    return false;
  if (code.copies == 0 || code.weight > sources || code.weight > kMaxXorWeight) return false;
  if (code.globals > 0 && sources + code.globals > layer.packets) return false;
  const std::uint64_t most_rows = std::uint64_t{kMaxXorRounds} * xor_rows_sent_in_round(layer);
  return layer.packets - code.globals <= code.copies * sources + most_rows;
}

}  // namespace

bool LayerAllocation::is_valid() const {
  if (code.shuffled || code.sturdy)
    return code == shuffled_code(source_packets, packets, code.sturdy);
  if (code.weight > 0) return has_valid_xor_rows(*this);
  if (code.groups == 1) {
    return (code.field == Field::kBinary || code.field == Field::kBytes) && code.density > 0 &&
           code.density <= 1 && code.globals == 0;
  }
  if (code != LayerCode{.groups = code.groups, .globals = code.globals}) return false;
  if (code.groups == 0 || code.groups > std::min(source_packets, kMaxCodeGroups)) return false;
  if (code.globals > packets) return false;
  // No group is dealt more than the first.
  const std::uint64_t dealt = packets - code.globals;
  const std::uint64_t in_last_round = (dealt % source_packets + code.groups - 1) / code.groups;
  return dealt / source_packets * grouping().size(0) + in_last_round <= kMaxGroupPackets;
}

PacketRole LayerAllocation::role_of(std::uint32_t number) const {
  if (code.shuffled) return role_before_shuffle(*this, number);
  if (code.weight > 0) return role_with_xor_rows(*this, number);
  if (code.groups == 1) return role_in_one_group(*this, number);
  const std::uint32_t globals = spaced_before(number, code.globals, packets);
  if (spaced_before(number + 1, code.globals, packets) > globals)
    return {PacketKind::kGlobal, 0, number};

  const std::uint32_t round = (number - globals) / source_packets;
  const std::uint32_t turn = (number - globals) % source_packets;
  const std::uint32_t group = turn % code.groups;
  const std::uint32_t place = turn / code.groups;
  if (round == 0) return {PacketKind::kSource, group, grouping().first(group) + place};
  return {PacketKind::kLocal, group, (round - 1) * grouping().size(group) + place};
}

std::vector<PacketRole> LayerAllocation::roles_on_air(std::uint32_t seed) const {
  std::vector<PacketRole> roles(packets);
  for (std::uint32_t number = 0; number < packets; ++number) roles[number] = role_of(number);
  if (!code.shuffled) return roles;
  // Fisher and Yates's shuffle. That of the standard library differs from one library to the next.
  Random random(Stream::kShuffle, {seed});
  for (std::uint32_t left = packets; left > 1; --left) {
    std::swap(roles[left - 1], roles[random.below(left)]);
  }
  return roles;
}

}  // namespace layercast::inline coding
