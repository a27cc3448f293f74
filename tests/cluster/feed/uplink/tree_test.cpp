#include "cluster/feed/uplink/tree.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace layercast {
namespace {

TEST(TreePlaces, PutNoHostWithPhonesBelowOneThatIsLeftOut) {
  for (const std::uint32_t hosts : {2, 9, 20, 200}) {
    for (const std::uint32_t step : {1, 2, 7}) {
      std::vector<std::uint32_t> left_out;
      for (std::uint32_t host = 0; host < hosts && left_out.size() < hosts / 2; host += step) {
        left_out.push_back(host);
      }
      const auto is_away = [&](NodeId id) {
        return !id.is_tower() && std::ranges::count(left_out, id.index) > 0;
      };
      const TreePlaces places(hosts, left_out);
      std::size_t moved = 0;
      for (std::uint32_t host = 0; host < hosts; ++host) {
        const bool away = is_away({RoleKind::kHost, host});
        ASSERT_EQ(places.swapped(places.swapped(host)), host);
        ASSERT_EQ(places.swapped(host) >= hosts - left_out.size(), away);
        ASSERT_TRUE(away || std::ranges::none_of(places.parents_of(host), is_away));
        moved += !away && places.swapped(host) != host ? 1 : 0;
      }
      EXPECT_LE(moved, left_out.size());
    }
  }
}

}  // namespace
}  // namespace layercast
