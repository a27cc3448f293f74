#include "cluster/host/speed/yardstick.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace layercast {
namespace {

TEST(Yardstick, IsAlwaysTheSameWorkOfPhonesThatReallyDecode) {
  Yardstick yardstick;
  const std::span<const Outcome> played = yardstick.play();
  const std::vector<Outcome> first(played.begin(), played.end());
  const auto at_the_top = std::ranges::count(first, 4, &Outcome::layer);
  EXPECT_GT(at_the_top, std::ssize(first) / 2);
  EXPECT_LT(at_the_top, std::ssize(first));

  EXPECT_GT(yardstick.time(), Duration::zero());
  EXPECT_TRUE(std::ranges::equal(yardstick.play(), first));
  EXPECT_TRUE(std::ranges::equal(Yardstick().play(), first));
}

}  // namespace
}  // namespace layercast
