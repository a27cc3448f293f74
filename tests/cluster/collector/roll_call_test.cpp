#include "cluster/collector/roll_call.h"

#include <gtest/gtest.h>

#include "results/evidence/lost_hosts.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

TEST(RollCall, AHostNamesOnlyHostsOfTheLayoutAndItsOwnSearch) {
  TestCluster cluster{2};
  const Layout& layout = cluster.layout();
  Network collector(cluster.loop, cluster.directory.keys_of("collector-1"));
  Network tower(cluster.loop, cluster.directory.keys_of("tower-1"));
  Network host(cluster.loop, cluster.directory.keys_of("host-1"));
  collector.listen(cluster.node("collector-1"));
  Metrics metrics;
  RollCall roll({layout, cluster.node("collector-1"), {}, {}, cluster.loop, collector, metrics});
  RangeSet told;
  RollLinks listener(tower, layout,
                     [&](std::uint32_t, const RangeSet& heard, bool) { told.add(heard); });
  RollLinks relay(host, layout);
  const Subscription calls = cluster.loop.every(std::chrono::milliseconds(10), [&] {
    relay.name(RangeSet({1, std::uint64_t{UINT32_MAX} + 1}));
    listener.name(RangeSet({5, 6}));
    roll.call({});
  });
  ASSERT_TRUE(cluster.loop.run_until([&] { return told.contains(1); }, kPatience));
  RangeSet allowed({0, 2});
  allowed.add(Range::only(as_fed(1)));
  allowed.add(Range::only(as_relaying(0)));
  allowed.add(Range::only(as_searching(0)));
  EXPECT_EQ(told, allowed);

  layout.host(3)->note_location({"127.0.0.1", 7400});  // It was added since.
  ASSERT_TRUE(cluster.loop.run_until([&] { return told.contains(3); }, kPatience));
  EXPECT_FALSE(told.contains(4));
}

}  // namespace
}  // namespace layercast
