#include "cluster/store/member/leader_watch.h"

#include <gtest/gtest.h>

#include "cluster/store/store_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

Members finding_slow(std::array<std::uint64_t, kStores> terms) {
  Members members;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    members[index] = {
        .phase = Phase::kVoting, .config = ClusterConfig{}, .slow_term = terms[index]};
  }
  return members;
}

TEST(LeaderWatch, OnlyTheFirstOfTwoThatFindOneLeaderSlowStands) {
  EXPECT_EQ(seconder(finding_slow({7, 0, 7}), 0), 2);
  EXPECT_EQ(seconder(finding_slow({7, 0, 7}), 1), std::nullopt);
  EXPECT_EQ(seconder(finding_slow({7, 0, 7}), 2), std::nullopt);
}

TEST(LeaderWatch, NobodyStandsAloneOrOverAnotherLeader) {
  EXPECT_EQ(seconder(finding_slow({0, 0, 0}), 0), std::nullopt);
  EXPECT_EQ(seconder(finding_slow({7, 0, 0}), 0), std::nullopt);
  EXPECT_EQ(seconder(finding_slow({7, 0, 6}), 0), std::nullopt);
  Members members = finding_slow({7, 0, 7});
  members[2]->config->generation = 1;
  EXPECT_EQ(seconder(members, 0), std::nullopt);
}

TEST(LeaderWatch, DistanceIsNoDelay) {
  EXPECT_TRUE(is_held_up(360ms, 1ms));
  EXPECT_FALSE(is_held_up(360ms, 180ms));
}

TEST(LeaderWatch, AFollowerCanEndTheTermOfALeaderThatStillAnswers) {
  StoreCluster store;
  store.start_all();
  store.commit(0, kFirst);
  EtcdGateway::Status before;
  StoreCluster::Member follower = 0;
  const auto follows = [&] {
    follower = (follower + 1) % kStores;
    before = store.gateway(follower).status();
    return before.leader != 0 && before.leader != before.id;
  };
  const Subscription beats = store.loop().every(10ms, [] {});
  ASSERT_TRUE(store.loop().run_until(follows, kPatience));

  EtcdGateway peer(store.node(follower), store.keys(store.node(follower).name()), Port::kEtcdPeer);
  peer.set_patience(kPatience);
  peer.campaign(before);
  EXPECT_TRUE(store.loop().run_until(
      [&] { return store.gateway(follower).status().term > before.term; }, kPatience));
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

}  // namespace
}  // namespace layercast
