#include "core/planner/channels/chain/phase_walk.h"

#include <gtest/gtest.h>

#include <array>

namespace layercast {
namespace {

// Even segments fail in the first half of a step, and odd ones in the second.
double worst_for(double drift) {
  constexpr std::uint32_t kSegments = 64;
  std::array<StretchSample, 2> halves{{{{kSegments}, 0.5}, {{kSegments}, 0.5}}};
  std::vector<std::vector<std::uint32_t>> segments;
  for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
    segments.push_back({segment});
    halves[segment % 2].picks.push_back({segment, segment, 0.1 / kSegments});
    halves[1 - segment % 2].picks.push_back({segment, segment, 0});
  }
  const Finding found = worst_start(halves, segments, drift, 0);
  EXPECT_GE(found.bound, found.estimate);
  return found.estimate;
}

TEST(PhaseWalk, FindsTheStartThatMeetsEachSizeAtItsWorst) {
  EXPECT_NEAR(worst_for(0.5), 0.1, 1e-9);
  EXPECT_NEAR(worst_for(0.503), 0.1, 1e-9);
}

TEST(PhaseWalk, AddsNothingWhereSizesAreOutOfStep) { EXPECT_NEAR(worst_for(0.25), 0.05, 1e-9); }

}  // namespace
}  // namespace layercast
