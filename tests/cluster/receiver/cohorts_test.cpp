#include "cluster/receiver/cohorts.h"

#include <gmock/gmock.h>

#include <array>
#include <vector>

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

std::vector<std::uint32_t> order_of(std::uint32_t phones, std::uint32_t segment) {
  std::vector<std::uint32_t> places;
  for (Pass pass({{.phones = phones}}, segment); !pass.is_over();) {
    places.push_back(pass.next_place());
  }
  return places;
}

// The sizes of so many cohorts whose phones each take this long.
std::vector<std::uint32_t> play(CohortSize& size, int cohorts, Duration of_a_phone) {
  std::vector<std::uint32_t> sizes(cohorts);
  for (std::uint32_t& phones : sizes) {
    phones = size.next();
    size.note(phones, phones * of_a_phone);
  }
  return sizes;
}

TEST(Pass, GivesEveryPlaceOnce) {
  for (std::uint32_t phones = 1; phones <= 300; ++phones) {
    std::vector<int> times(phones);
    for (const std::uint32_t place : order_of(phones, phones)) ++times.at(place);
    ASSERT_THAT(times, Each(1)) << phones;
  }
}

TEST(Pass, EveryCohortHasItsShareOfEveryGroup) {
  constexpr std::uint32_t kInGroup = 25 * kLargestCohort;
  const std::vector<std::uint32_t> order = order_of(4 * kInGroup, 3);
  for (std::size_t first = 0; first < order.size(); first += kLargestCohort) {
    std::array<int, 4> by_group{};
    for (std::size_t i = 0; i < kLargestCohort; ++i) ++by_group.at(order[first + i] / kInGroup);
    ASSERT_THAT(by_group, Each(AllOf(Ge(13), Le(19))));
  }
}

TEST(Pass, OverloadCostsEveryPhoneAboutTheSame) {
  std::vector<int> unplayed(40);
  for (std::uint32_t segment = 0; segment < 1000; ++segment) {
    const std::vector<std::uint32_t> order = order_of(40, segment);
    for (std::size_t i = 30; i < order.size(); ++i) ++unplayed[order[i]];
  }
  EXPECT_THAT(unplayed, Each(AllOf(Ge(190), Le(310))));
}

TEST(CohortSize, SettlesAtAnEighthOfTheMarginBetween1And64Phones) {
  CohortSize size(80ms);
  EXPECT_EQ(play(size, 100, 30us).back(), 64);
  EXPECT_EQ(play(size, 100, 2ms).back(), 5);
  EXPECT_EQ(play(size, 100, 70ms).back(), 1);
  EXPECT_EQ(play(size, 300, 0ms).back(), 64);
}

TEST(CohortSize, ADearSegmentAfterACheapOneGetsNoLargeCohort) {
  CohortSize size(80ms);
  play(size, 100, 30us);
  size.begin_segment();
  EXPECT_THAT(play(size, 8, 30us), ElementsAre(1, 2, 4, 8, 16, 32, 64, 64));
  size.begin_segment();
  EXPECT_THAT(play(size, 8, 5ms), Each(Le(2)));
}

TEST(CohortSize, AFewCheapPhonesAmongDearOnesChangeNothing) {
  CohortSize size(80ms);
  play(size, 1, 40ms);
  EXPECT_THAT(play(size, 10, 30us), Each(1));
}

}  // namespace
}  // namespace layercast
