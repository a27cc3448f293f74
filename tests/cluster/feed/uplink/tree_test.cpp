#include "cluster/feed/uplink/tree.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "core/base/random.h"

namespace layercast {
namespace {

TEST(TreePlaces, NoHostWithPhonesHasACandidateThatIsLeftOut) {
  Random random(Stream::kSpareRelays, {1});
  for (int trial = 0; trial < 100; ++trial) {
    const std::uint32_t hosts = 10 + random.below(200);
    std::vector<std::uint32_t> away;
    for (std::uint32_t host = 0; host < hosts && away.size() < hosts / 10; ++host) {
      if (random.below(10) == 0) away.push_back(host);
    }
    const TreePlaces places(hosts, away);
    std::size_t moved = 0;
    for (std::uint32_t host = 0; host < hosts; ++host) {
      ASSERT_EQ(places.swapped(places.swapped(host)), host);
      if (std::ranges::count(away, host) > 0) continue;
      moved += places.swapped(host) != host ? 1 : 0;
      for (const NodeId id : regular_candidates(places.swapped(host), hosts)) {
        ASSERT_TRUE(id.is_tower() || std::ranges::count(away, places.swapped(id.index)) == 0);
      }
    }
    ASSERT_LE(moved, away.size());
  }
}

TEST(Tree, AllowsForChildrenAndForThoseThatMayBeAdopted) {
  EXPECT_THAT(streams_to_allow_for(1), testing::ElementsAre(2));
  const std::vector<std::uint32_t> streams = streams_to_allow_for(72);
  EXPECT_GE(streams[0], 2 + 8 + 7);
  EXPECT_EQ(streams[8], 1 + 7);
  EXPECT_EQ(streams[71], 1);
}

}  // namespace
}  // namespace layercast
