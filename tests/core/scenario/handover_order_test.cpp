#include "core/scenario/handover_order.h"

#include <gmock/gmock.h>

#include <vector>

namespace layercast {
namespace {

TEST(HandoverOrder, HasEachSeatOnce) {
  for (const std::uint32_t seats : {1U, 2U, 3U, 40U, 64U, 2310U, 30030U}) {
    const HandoverOrder order(seats);
    for (std::uint32_t place = 0; place < seats; ++place) {
      ASSERT_LT(order.seat_at(place), seats);
      ASSERT_EQ(order.place_of(order.seat_at(place)), place) << seats;
    }
  }
}

TEST(HandoverOrder, IsPinned) {
  EXPECT_EQ(HandoverOrder(40).seat_at(1), 27);
  EXPECT_EQ(HandoverOrder(20000).seat_at(3), 17083);
}

TEST(HandoverOrder, GivesAStretchALikeShareOfEachGroup) {
  const HandoverOrder order(20000);
  for (const std::uint32_t first : {0, 777, 18000}) {
    std::vector<int> by_tenth(10);
    for (std::uint32_t place = first; place < first + 2000; ++place) {
      ++by_tenth[order.seat_at(place) / 2000];
    }
    EXPECT_THAT(by_tenth, testing::Each(testing::AllOf(testing::Ge(190), testing::Le(210))));
  }
}

}  // namespace
}  // namespace layercast
