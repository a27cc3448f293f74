#include "cluster/store/member/peer_links.h"

#include <gtest/gtest.h>

#include <optional>

#include "support/test_cluster.h"

namespace layercast {
namespace {

struct Peer {
  Peer(TestCluster& cluster, const std::string& name) : node(cluster, name) { links.announce({}); }

  std::size_t authorities() const {
    const std::string text = links.own_authorities();
    std::size_t count = 0;
    for (auto at = text.find("BEGIN C"); at != std::string::npos;
         at = text.find("BEGIN C", at + 1)) {
      ++count;
    }
    return count;
  }

  TestNode node;
  PeerLinks links{node.context, [] {}};
};

bool hears(TestCluster& cluster, const Peer& peer, std::uint32_t index) {
  return cluster.loop.run_until([&] { return peer.links.members()[index].has_value(); }, kPatience);
}

TEST(PeerLinks, PassOnTheKeyOfAMemberThatIsNotHeard) {
  TestCluster cluster;
  Peer first(cluster, "store-1");
  std::optional<Peer> second(std::in_place, cluster, "store-2");
  ASSERT_TRUE(hears(cluster, first, 1));
  first.links.announce({});
  second.reset();

  const Peer third(cluster, "store-3");
  ASSERT_TRUE(hears(cluster, third, 0));
  EXPECT_EQ(third.authorities(), 2);
}

TEST(PeerLinks, TellWhichProcessTheyHearUnderEachName) {
  TestCluster cluster;
  Peer first(cluster, "store-1");
  Peer third(cluster, "store-3");
  const auto first_tells_of = [&](std::uint64_t process) {
    const std::optional<MemberState>& state = third.links.members()[0];
    const auto tells = [&] { return state && state->heard[1].process == process; };
    return cluster.loop.run_until(tells, kPatience);
  };
  std::optional<Peer> second(std::in_place, cluster, "store-2");
  ASSERT_NE(second->links.members()[1]->process, 0U);
  EXPECT_TRUE(first_tells_of(second->links.members()[1]->process));
  second->links.yield_name(true);
  EXPECT_TRUE(cluster.loop.run_until(
      [&] { return first.links.members()[1] && first.links.members()[1]->process == 0; },
      kPatience));
  EXPECT_TRUE(first_tells_of(0));
  second->links.yield_name(false);
  EXPECT_TRUE(first_tells_of(second->links.members()[1]->process));
  second.reset();
  EXPECT_TRUE(first_tells_of(0));
}

TEST(PeerLinks, TakeNoKeyButThatOfOneOfTheClustersMembers) {
  TestCluster cluster;
  const TestCluster other;
  Peer first(cluster, "store-1");
  first.links.announce(
      {.certificates = {"no certificate", read_file(other.directory.keys_of("store-2").certificate),
                        read_file(cluster.directory.keys_of("host-1").certificate)}});
  const Peer third(cluster, "store-3");
  ASSERT_TRUE(hears(cluster, third, 0));
  EXPECT_EQ(third.authorities(), 1);
}

}  // namespace
}  // namespace layercast
