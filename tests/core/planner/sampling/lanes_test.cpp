#include "core/planner/sampling/lanes.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"

namespace layercast {
namespace {

TEST(Lanes, CountAsAPlainLoopDoesInEveryCode) {
  Random random(Stream::kPlanSearch, {1});
  std::vector<Lanes> heard(303);
  for (Lanes& slot : heard) {
    for (std::uint64_t& word : slot.words) word = random.next() & (random.next() | random.next());
  }
  std::vector<std::uint32_t> slots(heard.size());
  std::iota(slots.rbegin(), slots.rend(), 0);
  const auto hears = [&](std::size_t path, std::uint32_t number) {
    return (heard[slots[number]].words[path / kWordLanes] >> path % kWordLanes & 1) != 0;
  };

  for (const LayerCode code :
       {LayerCode{}, {.copies = 0}, {.copies = 3}, {.groups = 7, .globals = 40}, {.groups = 101}}) {
    const LayerAllocation layer{101, 303, code};
    const PlacedLayer placed(layer, slots);
    const PerLane<std::int32_t> unknowns = count_unknowns(heard, placed);
    const PerLane<std::int32_t> rows = count_set(heard, placed.global_slots);
    for (std::size_t path = 0; path < kLanes; ++path) {
      std::vector<bool> has_source(layer.source_packets);
      std::vector<std::uint32_t> rank(code.groups);
      std::int32_t globals = 0;
      for (std::uint32_t number = 0; number < layer.packets; ++number) {
        const PacketRole role = layer.role_of(number);
        if (!hears(path, number)) continue;
        if (role.kind == PacketKind::kGlobal) {
          ++globals;
        } else if (role.kind == PacketKind::kLocal || !has_source[role.index]) {
          rank[role.group] = std::min(rank[role.group] + 1, layer.grouping().size(role.group));
        }
        if (role.kind == PacketKind::kSource) has_source[role.index] = true;
      }
      ASSERT_EQ(static_cast<std::uint32_t>(unknowns[path]),
                101 - std::accumulate(rank.begin(), rank.end(), 0U));
      ASSERT_EQ(rows[path], globals);
    }
  }
}

}  // namespace
}  // namespace layercast
