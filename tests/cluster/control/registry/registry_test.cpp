#include "cluster/control/registry/registry.h"

#include <gtest/gtest.h>

#include "cluster/control/registry/follower.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using Ways = RegistryFollower::Ways;

// As in a process of its own, it shares no layout with the others.
struct Participant {
  Participant(TestCluster& cluster, const std::string& name,
              const std::optional<std::string>& address = {})
      : directory(ClusterDirectory::open(cluster.directory.path())),
        network(cluster.loop, directory.keys_of(name)) {
    const Node* self = directory.layout().find(name);
    if (address) directory.relocate(*self, {*address, self->first_port});
    if (self != nullptr && keeps_registry(self->role)) {
      network.listen(*self);
      registry.emplace(cluster.loop, network, directory.layout(), *self);
    } else {
      follower.emplace(cluster.loop, network, directory.layout(), self,
                       self != nullptr ? Ways::kShared : Ways::kOwn);
    }
  }

  ClusterDirectory directory;
  Network network;
  std::optional<Registry> registry;
  std::optional<RegistryFollower> follower;
};

class Registries : public testing::Test {
 protected:
  bool learns(const Participant& who, const std::string& name, const std::string& address) {
    const Node& node = *who.directory.layout().find(name);
    return cluster.loop.run_until([&] { return node.latest().address == address; }, kPatience);
  }

  TestCluster cluster{2};
};

TEST_F(Registries, PassOnAMoveAlsoThroughOneThatHasMovedItself) {
  const Participant first(cluster, "collector-1");
  const Participant second(cluster, "collector-2", "127.0.0.2");
  const Participant tower(cluster, "tower-2", "127.0.0.3");
  const Participant user(cluster, kOperator);
  EXPECT_TRUE(learns(user, "collector-2", "127.0.0.2"));
  EXPECT_TRUE(learns(user, "tower-2", "127.0.0.3"));
  EXPECT_TRUE(learns(second, "tower-2", "127.0.0.3"));
}

TEST_F(Registries, ComeRightWhenOneReturnsWithMoreMovesToAnOldAddress) {
  Participant stale(cluster, "collector-1");
  for (const char* address : {"127.0.0.2", "127.0.0.3"}) {
    const Participant tower(cluster, "tower-1", address);
    ASSERT_TRUE(learns(stale, "tower-1", address));
  }
  stale.network.set_cut(true);
  const Participant fresh(cluster, "collector-2");
  const Participant tower(cluster, "tower-1", "127.0.0.4");
  ASSERT_TRUE(learns(fresh, "tower-1", "127.0.0.4"));

  stale.network.set_cut(false);
  EXPECT_TRUE(learns(stale, "tower-1", "127.0.0.4"));
  EXPECT_TRUE(learns(fresh, "tower-1", "127.0.0.4"));
}

TEST_F(Registries, TellANodeWhereItIsIfItsLayoutDoesNot) {
  const Participant keeper(cluster, "collector-1");
  const Participant in_pool(cluster, "host-1", "");
  EXPECT_EQ(in_pool.directory.layout().find("host-1")->latest().address, "");
  EXPECT_TRUE(learns(in_pool, "host-1", "127.0.0.1"));
}

TEST_F(Registries, TellASupervisorWithAnOlderLayoutWhatTheyTellItsHost) {
  const Participant keeper(cluster, "collector-1");
  ClusterDirectory older = ClusterDirectory::open(cluster.directory.path());
  older.relocate(*older.layout().find("collector-2"),
                 {"127.0.0.2", cluster.node("collector-2").first_port});
  Network network(cluster.loop, older.keys_of("host-1"));
  const RegistryFollower supervisor(cluster.loop, network, older.layout(), nullptr);
  const Node& node = *older.layout().find("collector-2");
  EXPECT_TRUE(
      cluster.loop.run_until([&] { return node.latest().address == "127.0.0.1"; }, kPatience));
}

TEST_F(Registries, TakeNobodysWordForAnotherNode) {
  const Participant keeper(cluster, "collector-1");
  Network network(cluster.loop, cluster.directory.keys_of("host-1"));
  const std::unique_ptr<Link> link =
      network.dial(cluster.node("collector-1"), kRegistryService, {});
  ASSERT_TRUE(cluster.loop.run_until([&] { return link->is_open(); }, kPatience));
  link->send(serialize(RegistryNews{{{&cluster.node("tower-1"), {"127.0.0.2", 1}, 9},
                                     {&cluster.node("host-1"), {"127.0.0.2", 1}}}}));
  ASSERT_TRUE(learns(keeper, "host-1", "127.0.0.2"));
  EXPECT_EQ(keeper.directory.layout().find("tower-1")->latest().address, "127.0.0.1");
}

}  // namespace
}  // namespace layercast
