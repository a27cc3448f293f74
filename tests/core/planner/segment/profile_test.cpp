#include "core/planner/segment/profile.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "core/base/random.h"
#include "core/coding/plan.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

using ::testing::ElementsAre;

Block block_of(std::uint32_t slots, Spread spread = {}) {
  return {{one_group({1}, independent(0), slots).timing(), spread, 2000}, slots};
}

// Its densities span six orders of magnitude.
Profile some_profile(Random& random, std::size_t layers) {
  Profile profile = Profile::even(layers);
  for (PerCell& row : profile.densities) {
    for (double& density : row) density = 1.0 / (1 << random.below(20));
  }
  profile.run = 1 + random.below(2);
  return profile;
}

TEST(Profile, ThatIsEvenSpreadsEachLayerEvenly) {
  const std::vector<std::uint8_t> schedule =
      Profile::even(2).deal(block_of(400), Packets{100, 300});
  for (std::size_t slot = 0; slot < schedule.size(); slot += 4)
    EXPECT_EQ(std::count(&schedule[slot], &schedule[slot] + 4, 1), 1) << slot;
}

TEST(Profile, GivesEachLayerExactlyItsPackets) {
  Random random(Stream::kPlanSearch, {});
  for (int trial = 0; trial < 300; ++trial) {
    Packets packets(1 + random.below(kMaxLayers));
    for (std::uint32_t& count : packets) count = random.below(1 << random.below(9));
    ++packets[random.below(packets.size())];
    const Block block = block_of(std::accumulate(packets.begin(), packets.end(), 0U),
                                 {static_cast<std::uint32_t>(random.below(2) * 700)});
    const Profile profile = some_profile(random, packets.size());
    const std::vector<std::uint8_t> schedule = profile.deal(block, packets, random.below(4));
    for (std::size_t layer = 0; layer < packets.size(); ++layer) {
      ASSERT_EQ(std::ranges::count(schedule, layer + 1), packets[layer]) << trial;
      if (packets[layer] == 0) continue;
      const std::vector<std::uint32_t> slots = profile.slots_of(block, layer, packets[layer]);
      ASSERT_EQ(slots.size(), packets[layer]) << trial;
      ASSERT_EQ(std::ranges::adjacent_find(slots, std::greater_equal()), slots.end()) << trial;
      ASSERT_LT(slots.back(), block.size()) << trial;
    }
  }
}

TEST(Profile, PutsALayerThatIsDenseAtTheEndsOutermost) {
  Profile profile = Profile::even(2);
  std::fill(profile.densities[0].begin() + 6, profile.densities[0].end() - 6, 1e-4);
  const std::vector<std::uint8_t> schedule = profile.deal(block_of(200), Packets{30, 170});
  EXPECT_EQ(std::count(schedule.begin(), schedule.begin() + 20, 1), 15);
  EXPECT_EQ(std::count(schedule.end() - 20, schedule.end(), 1), 15);
}

TEST(Profile, KeepsAPairTogether) {
  Profile profile = Profile::even(3);
  profile.run = 2;
  const std::vector<std::uint8_t> schedule = profile.deal(block_of(100), Packets{14, 30, 56});
  for (std::size_t slot = 0; slot < schedule.size(); slot += 2)
    EXPECT_EQ(schedule[slot], schedule[slot + 1]) << slot;
}

TEST(Profile, ApportionsWholePacketsAndNoneToALayerWithoutAShare) {
  EXPECT_THAT(apportion(std::array{1.0, 0.0, 2.5}, 10), ElementsAre(3, 0, 7));
  EXPECT_THAT(apportion(std::array{0.0, 0.0}, 4), ElementsAre(4, 0));
}

}  // namespace
}  // namespace layercast
