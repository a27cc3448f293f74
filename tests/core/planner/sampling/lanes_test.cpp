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

  for (const std::uint32_t some : {0, 7, 15, 16, 101, 303}) {
    const PerLane<std::int32_t> counts = count_set(heard, std::span(slots).first(some));
    for (std::size_t path = 0; path < kLanes; ++path) {
      std::int32_t count = 0;
      for (std::uint32_t number = 0; number < some; ++number) count += hears(path, number);
      ASSERT_EQ(counts[path], count);
    }
  }
}

}  // namespace
}  // namespace layercast
