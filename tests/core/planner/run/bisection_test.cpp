#include "core/planner/run/bisection.h"

#include <gtest/gtest.h>

#include <set>

namespace layercast {
namespace {

TEST(FirstEnough, FindsTheEdgeFromAnyGuessAndAsksNothingTwiceOrOutOfRange) {
  constexpr std::int64_t kLeast = 3;
  constexpr std::int64_t kMost = 40;
  for (const std::int64_t grain : {1, 4}) {
    for (std::int64_t edge = 0; edge <= kMost + 1; ++edge) {
      for (std::int64_t guess = 0; guess <= kMost + 1; ++guess) {
        std::set<std::int64_t> asked;
        const auto is_enough = [&](std::int64_t number) {
          EXPECT_TRUE(asked.insert(number).second && kLeast <= number && number <= kMost);
          return number >= edge;
        };
        const auto found = first_enough(guess, kLeast, kMost, is_enough, grain);
        ASSERT_EQ(found.has_value(), edge <= kMost);
        if (!found) continue;
        ASSERT_EQ(*found, *asked.lower_bound(edge));
        ASSERT_LT(*found, std::max(edge, kLeast) + grain);
      }
    }
  }
}

TEST(EdgeNear, StopsAtTheFirstFailureAboveOrTheFirstSuccessBelow) {
  const auto holds = [](double x) { return x < 3 || x > 100; };
  EXPECT_NEAR(edge_near(1, 0.01, 256, 8, holds).value(), 2.995, 0.005);
  EXPECT_NEAR(edge_near(50, 0.01, 256, 8, holds).value(), 2.995, 0.005);
  EXPECT_EQ(edge_near(200, 0.01, 256, 8, holds), 256);
  EXPECT_FALSE(edge_near(50, 4, 256, 8, holds));
}

}  // namespace
}  // namespace layercast
