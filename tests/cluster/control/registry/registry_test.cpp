#include "cluster/control/registry/registry.h"

#include <gtest/gtest.h>

#include "cluster/control/registry/follower.h"
#include "cluster/net/endpoints.h"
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

TEST_F(Registries, HearOfANodeOnlyOnceItNoLongerStandsAside) {
  const Participant keeper(cluster, "collector-1");
  Participant host(cluster, "host-1", "");
  {
    const Participant namesake(cluster, "host-1", "127.0.0.2");
    host.network.stand_aside(true);
    ASSERT_TRUE(learns(keeper, "host-1", "127.0.0.2"));
  }
  ASSERT_TRUE(learns(host, "host-1", "127.0.0.1"));
  const Node& known = *keeper.directory.layout().find("host-1");
  const auto has_moved = [&] { return known.latest().address != "127.0.0.2"; };
  EXPECT_FALSE(cluster.loop.run_until(has_moved, std::chrono::milliseconds(1200)));
  host.network.stand_aside(false);
  EXPECT_TRUE(learns(keeper, "host-1", "127.0.0.1"));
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

TEST_F(Registries, AreAllDialledWithinAFewStaggersOfAStart) {
  const Node& last = cluster.node("store-3");
  auto machine = listen_on(cluster.loop.context(), last.address, last.first_port);
  machine.non_blocking(true);
  const Participant host(cluster, "host-1");
  // A busy thread skips these beats along with the follower's.
  int staggers = 0;
  const Subscription beats = cluster.loop.every(kDialStagger, [&] { ++staggers; });
  const auto is_dialled = [&] {
    std::error_code nobody;
    return machine.accept(nobody).is_open();
  };
  ASSERT_TRUE(cluster.loop.run_until(is_dialled, kPatience));
  EXPECT_LE(staggers, 4 * (kCollectors + kStores));
}

TEST_F(Registries, AreFoundPastAnAddressThatAnotherNodeHasTaken) {
  Network stranger(cluster.loop, cluster.directory.keys_of("tower-2"));
  stranger.listen(cluster.node("collector-1"));
  const Participant keeper(cluster, "store-3");
  const Participant host(cluster, "host-1", "127.0.0.2");
  EXPECT_TRUE(learns(keeper, "host-1", "127.0.0.2"));
}

TEST_F(Registries, ShowAnOperatorTheWayUntilItsOwnAnswers) {
  const Participant keeper(cluster, "collector-1");
  const TestNode tower(cluster, "tower-1");
  ClusterDirectory own = ClusterDirectory::open(cluster.directory.path());
  const Node& node = *own.layout().find("tower-1");
  own.relocate(node, {"127.0.0.2", node.first_port});
  Network network(cluster.loop, own.keys_of(kOperator));
  const RegistryFollower user(cluster.loop, network, own.layout(), nullptr, Ways::kOwn);
  const auto goes_to = [&](const std::string& address) {
    return cluster.loop.run_until([&] { return node.latest().address == address; }, kPatience);
  };
  EXPECT_TRUE(goes_to("127.0.0.1"));

  Network tunnel(cluster.loop, own.keys_of("tower-1"));
  tunnel.listen(node);
  EXPECT_TRUE(goes_to("127.0.0.2"));
}

}  // namespace
}  // namespace layercast
