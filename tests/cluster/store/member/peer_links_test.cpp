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
