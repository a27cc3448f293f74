#include "core/planner/sampling/lanes.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"

namespace layercast {
namespace {

TEST(Lanes, CountAsAPlainLoopDoes) {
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

  for (const LayerCode code : {LayerCode{}, {.copies = 0}, {.weight = 7, .globals = 140}}) {
    const LayerAllocation layer{101, 303, code};
    const PlacedLayer placed(layer, slots);
    const PerLane<std::int32_t> unknowns = count_unknowns(heard, placed);
    const PerLane<std::int32_t> rows = count_set(heard, placed.global_slots);
    for (std::size_t path = 0; path < kLanes; ++path) {
      std::int32_t globals = 0;
      std::int32_t others = 0;
      for (std::uint32_t number = 0; number < layer.packets; ++number) {
        if (hears(path, number))
          ++(layer.role_of(number).kind == PacketKind::kGlobal ? globals : others);
      }
      ASSERT_EQ(unknowns[path], std::max(101 - others, 0));
      ASSERT_EQ(rows[path], globals);
    }
  }
}

}  // namespace
}  // namespace layercast
