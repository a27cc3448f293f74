#include "feed/stripes.h"

#include <gtest/gtest.h>

#include <set>

#include "feed/tree.h"
#include "scenario/load.h"

namespace layercast {
namespace {

std::vector<Stripe> stripes_for(std::uint32_t hosts) {
  Layout layout;
  for (std::uint32_t index = 0; index < hosts; ++index) {
    layout.nodes.push_back({RoleKind::kHost, index});
  }
  return stripes_of(layout);
}

TEST(Stripes, AreOneUntilHostsMustRelay) {
  EXPECT_EQ(stripes_for(kFanOut).size(), 1);
  EXPECT_EQ(stripes_for(kFanOut + 1).size(), 4);
}

TEST(Stripes, CarryEverySlotOnceAndCoverTheRunWithoutAGap) {
  const AirSchedule schedule(
      load_scenario({.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml", .segments = 3}).scenario);
  const RangeSet run({0, schedule.end()});
  RangeSet carried;
  for (const Stripe& stripe : stripes_for(100)) {
    const RangeSet share = stripe.share(schedule, run);
    EXPECT_TRUE(share.shared_with(carried).empty());
    carried.add(share);

    RangeSet covered({0, stripe.next(schedule, 0)});
    for (const Range bundle : share.ranges()) covered.add(stripe.cover(schedule, bundle.begin));
    EXPECT_TRUE(run.without(covered).empty());
  }
  EXPECT_EQ(carried, run);
}

TEST(Stripes, MakeNoHostARelayTwice) {
  constexpr std::uint32_t kHosts = 991;
  std::set<std::uint32_t> relays;
  for (const Stripe& stripe : stripes_for(kHosts)) {
    std::set<std::uint32_t> own;
    for (std::uint32_t place = kFanOut; place < kHosts; ++place) {
      ASSERT_EQ(stripe.place_of(stripe.host_at(place)), place);
      own.insert(stripe.host_at(regular_candidates(place, kHosts).front().index));
    }
    for (const std::uint32_t host : own) EXPECT_TRUE(relays.insert(host).second) << host;
  }
}

}  // namespace
}  // namespace layercast
