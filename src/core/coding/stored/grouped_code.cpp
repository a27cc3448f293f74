#include "core/coding/stored/grouped_code.h"

#include <algorithm>
#include <limits>

#include "core/coding/solvers/solver_costs.h"
#include "core/coding/solvers/solvers.h"
#include "core/coding/stored/grouping.h"
#include "core/field/gf256.h"

namespace layercast::inline coding {

bool GroupedRows::has(PacketRole role, std::uint32_t sources) const {
  if (groups < 2 || groups > sources) return false;
  const Grouping grouping(sources, groups);
  if (grouping.size(0) > kMaxGroupPackets) return false;
  if (role.kind != PacketKind::kLocal) return RandomRows().has(role, sources);
  const std::uint32_t group = role.index / kMaxGroupPackets;
  return group < groups && grouping.size(group) + role.index % kMaxGroupPackets < kMaxGroupPackets;
}

// Source packet y of a group of k has the point y of GF(256), and local row j the point x = k + j.
// The factor x (k + y) / (k (x + y)), with + as XOR, is a scaled Cauchy matrix's.
void GroupedRows::draw(std::uint32_t seed, PacketRole role, ByteSpan row) const {
  if (role.kind == PacketKind::kGlobal) return RandomRows().draw(seed, role, row);
  const Grouping grouping(row.size(), groups);
  const std::uint32_t group = role.index / kMaxGroupPackets;
  const auto size = static_cast<std::uint8_t>(grouping.size(group));
  const auto point = static_cast<std::uint8_t>(size + role.index % kMaxGroupPackets);
  const std::uint8_t scale = gf256::product(point, gf256::inverse(size));
  std::ranges::fill(row, 0);
  for (std::uint8_t y = 0; y < size; ++y) {
    row[grouping.first(group) + y] =
        gf256::product(scale, gf256::product(size ^ y, gf256::inverse(point ^ y)));
  }
}

void GroupedRows::solve(Solvers& solvers, RepairRows& rows) const { solvers.dense.decode(rows); }

std::optional<std::uint32_t> GroupedRows::source_copied_by(PacketRole role,
                                                           std::uint32_t sources) const {
  const Grouping grouping(sources, groups);
  const std::uint32_t group = role.index / kMaxGroupPackets;
  if (role.kind != PacketKind::kLocal || grouping.size(group) != 1) return std::nullopt;
  return grouping.first(group);
}

bool GroupedCode::fits(LayerSize size) const {
  const auto [sources, packets] = size;
  constexpr std::uint32_t kMostGroups = std::numeric_limits<decltype(GroupedRows::groups)>::max();
  if (groups < 2 || groups > std::min(sources, kMostGroups) || globals > packets) return false;
  // No group is dealt more than the first.
  const std::uint64_t dealt = packets - globals;
  const std::uint64_t in_last_round = (dealt % sources + groups - 1) / groups;
  return dealt / sources * Grouping(sources, groups).size(0) + in_last_round <= kMaxGroupPackets;
}

PacketRole GroupedCode::role_of(LayerSize size, std::uint32_t number) const {
  const auto [sources, packets] = size;
  const std::uint32_t before = spaced_before(number, globals, packets);
  if (spaced_before(number + 1, globals, packets) > before) return {PacketKind::kGlobal, number};

  const Grouping grouping(sources, groups);
  const std::uint32_t round = (number - before) / sources;
  const std::uint32_t turn = (number - before) % sources;
  const std::uint32_t group = turn % groups;
  const std::uint32_t place = turn / groups;
  if (round == 0) return {PacketKind::kSource, grouping.first(group) + place};
  return {PacketKind::kLocal,
          group * kMaxGroupPackets + (round - 1) * grouping.size(group) + place};
}

DecodeCost GroupedCode::cost(const Hearing& hearing) const { return as_random().cost(hearing); }

}  // namespace layercast::inline coding
