#include "core/planner/sampling/lanes.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"

namespace layercast {
namespace {

TEST(Lanes, CountAsAPlainLoopDoes) {
  Random random(Stream::kPlanSearch, {1});
  std::vector<Lanes> heard(700);
  for (Lanes& slot : heard) {
    for (std::uint64_t& word : slot.words) word = random.next() & (random.next() | random.next());
  }
  std::vector<std::uint32_t> slots(heard.size());
  std::iota(slots.rbegin(), slots.rend(), 0);
  const auto hears = [&](std::size_t path, std::uint32_t number) {
    return (heard[slots[number]].words[path / kWordLanes] >> path % kWordLanes & 1) != 0;
  };

  // Each needs counters of another depth.
  for (const std::size_t count : {0, 13, 303, 700}) {
    const PerLane<std::int32_t> counts = count_set(heard, std::span(slots).first(count));
    for (std::size_t path = 0; path < kLanes; ++path) {
      std::int32_t expected = 0;
      for (std::uint32_t number = 0; number < count; ++number) expected += hears(path, number);
      ASSERT_EQ(counts[path], expected);
    }
  }
  EXPECT_EQ(count_set(heard), count_set(heard, slots));
}

}  // namespace
}  // namespace layercast
