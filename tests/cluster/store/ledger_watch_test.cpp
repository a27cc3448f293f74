#include "cluster/store/ledger_watch.h"

#include <gtest/gtest.h>

#include <optional>

#include "cluster/store/member/ledger_service.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

struct DelayedMember {
  DelayedMember(TestCluster& cluster, const std::string& name, Duration delay)
      : node(cluster, name),
        service(node.context,
                [this, delay](const Digests& /*records*/, const LedgerService::Reply& reply) {
                  answer = node.context.loop.after(delay, [reply] { reply(true); });
                }) {}

  TestNode node;
  Subscription answer;
  LedgerService service;
};

TEST(LedgerWatch, TimesTheWayToAMajority) {
  constexpr Duration kFar = std::chrono::milliseconds(300);
  TestCluster cluster;
  DelayedMember first(cluster, "store-1", Duration::zero());
  std::optional<DelayedMember> second(std::in_place, cluster, "store-2", kFar);
  TestNode asker(cluster, "tower-1");
  LedgerWatch watch(cluster.loop, asker.network, cluster.layout());
  const auto knows_none = [&] { return watch.round_trip() == Duration::zero(); };
  ASSERT_TRUE(cluster.loop.run_until([&] { return !knows_none(); }, kPatience));
  EXPECT_GT(watch.round_trip(), kFar / 2);

  second.reset();
  EXPECT_TRUE(cluster.loop.run_until(knows_none, kPatience));
}

}  // namespace
}  // namespace layercast
