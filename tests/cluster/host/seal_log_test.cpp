#include "cluster/host/seal_log.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(SealLog, TakesBackOnceWhatALagCouldHaveMadeLate) {
  SealLog log;
  for (std::uint32_t segment = 0; segment < 10; ++segment) {
    log.note(segment, Instant(segment * 1s), segment == 4 ? 100ms : 900ms);
  }
  EXPECT_EQ(log.take_back({Instant(7s), Instant(9s)}), RangeSet({7, 9}));
  EXPECT_EQ(log.take_back({Instant(2s), Instant(9s), 200ms}), RangeSet({4, 5}));
  EXPECT_EQ(log.take_back({Instant(4s), Instant(9s), 3s}), RangeSet({5, 7}));
}

}  // namespace
}  // namespace layercast
