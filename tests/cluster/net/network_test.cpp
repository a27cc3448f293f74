#include "cluster/net/network.h"

#include <gtest/gtest.h>

#include <optional>

#include "cluster/net/datagram_session.h"
#include "cluster/net/endpoints.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// A tower that sends every message back.
struct Echo {
  explicit Echo(TestCluster& cluster, const std::string& name = "tower-1") : node(cluster, name) {
    service = node.network.serve("echo", [this](std::unique_ptr<Link> link) {
      link->set_handlers(
          {.received = [to = link.get()](std::string_view text) { to->send(text); }});
      links.push_back(std::move(link));
    });
  }

  TestNode node;
  std::vector<std::unique_ptr<Link>> links;
  Subscription service;
};

class Links : public testing::Test {
 protected:
  std::unique_ptr<Link> dial(Network& from, const Node& to, const std::string& service = "echo") {
    return from.dial(to, service,
                     {.opened = [this] { ++opened; },
                      .received = [this](std::string_view text) { heard.emplace_back(text); },
                      .closed = [this] { ++closed; }});
  }
  bool eventually(const std::function<bool()>& done) {
    return cluster.loop.run_until(done, kPatience);
  }
  bool stays_closed() {
    return !cluster.loop.run_until([this] { return opened > closed; }, 300ms);
  }

  TestCluster cluster;
  TestNode host{cluster, "host-1"};
  const Node& tower = cluster.node("tower-1");
  int opened = 0;
  int closed = 0;
  std::vector<std::string> heard;
};

TEST_F(Links, ThatArePutOffLetOthersGoFirst) {
  Echo echo(cluster);
  const Subscription service = echo.node.network.serve(
      "later", [&](std::unique_ptr<Link> link) { echo.links.push_back(std::move(link)); });
  Subscription wait = host.network.put_off("later");
  const auto later = dial(host.network, tower, "later");
  auto unwanted = dial(host.network, tower, "later");
  const auto urgent = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return urgent->is_open(); }));
  EXPECT_FALSE(later->is_connected());

  wait.reset();
  unwanted.reset();
  const auto afterwards = dial(host.network, tower, "later");
  ASSERT_TRUE(eventually([&] { return later->is_open() && afterwards->is_open(); }));
  EXPECT_EQ(echo.links.size(), 3);
}

TEST_F(Links, TakeNewKeysWhileBothEndsSend) {
  const Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return link->is_open(); }));
  const std::string message(40'000, 'x');
  for (int round = 0; round < 60; ++round) {
    for (int i = 0; i < 100; ++i) link->send(message);
    ASSERT_TRUE(eventually([&] { return heard.size() == 100; }));
    ASSERT_TRUE(std::exchange(heard, {}) == std::vector(100, message));
  }
  EXPECT_GE(host.network.traffic().keys_updated, 3);
  EXPECT_GE(echo.node.network.traffic().keys_updated, 3);
  EXPECT_EQ(closed, 0);
}

TEST(DatagramCipher, OpensDatagramsThatCrossAChangeOfKey) {
  DatagramCipher sender({.sending = {1}});
  DatagramCipher receiver({.receiving = {1}});
  std::vector<Bytes> sealed(10'000);
  for (Bytes& datagram : sealed) sender.seal({as_bytes(std::string_view("text"))}, datagram);
  for (std::size_t i = 0; i < sealed.size(); ++i) {
    const auto opened = receiver.open(sealed[i ^ 1]);  // Each pair in the wrong order.
    ASSERT_TRUE(opened && as_text(opened->bytes) == "text") << i;
  }
}

TEST_F(Links, CarryMessagesOfAnySizeInOrderBetweenNamedEnds) {
  const Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return link->is_open(); }));
  const std::vector<std::string> sent{"a", "", std::string(3'000'000, 'x'), "b"};
  for (const std::string& message : sent) link->send(message);
  ASSERT_TRUE(eventually([&] { return heard.size() == sent.size(); }));
  EXPECT_TRUE(heard == sent);
  EXPECT_EQ(link->peer(), "tower-1");
  EXPECT_EQ(echo.links.at(0)->peer(), "host-1");
}

// Q937.
TEST_F(Links, CarryTheSettingsOfMillionsOfSeats) {
  const Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return link->is_open(); }));
  const std::string settings(std::size_t{65} << 20, 'x');
  link->send(settings);
  ASSERT_TRUE(eventually([&] { return !heard.empty(); }));
  EXPECT_TRUE(heard.front() == settings);
}

TEST_F(Links, OpenAgainWhenTheOtherEndComesBack) {
  const auto link = dial(host.network, tower);
  std::optional<Echo> echo(cluster);
  ASSERT_TRUE(eventually([&] { return opened == 1; }));
  echo.reset();
  ASSERT_TRUE(eventually([&] { return closed == 1; }));
  echo.emplace(cluster);
  EXPECT_TRUE(eventually([&] { return opened == 2; }));
}

TEST_F(Links, StayOpenWhileIdle) {
  const Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return opened == 1; }));
  EXPECT_FALSE(cluster.loop.run_until([&] { return closed > 0; }, kLinkTimeout + 1s));
  EXPECT_TRUE(heard.empty());
}

TEST_F(Links, CloseWhenTheOtherEndFallsSilent) {
  Loop frozen_loop;
  Network frozen(frozen_loop, cluster.directory.keys_of("tower-1"));
  frozen.listen(tower);
  std::unique_ptr<Link> accepted;
  const Subscription service =
      frozen.serve("echo", [&](std::unique_ptr<Link> link) { accepted = std::move(link); });
  const auto link = dial(host.network, tower);
  while (!cluster.loop.run_until([&] { return opened == 1; }, 5ms)) {
    frozen_loop.run_until([] { return false; }, 5ms);
  }
  EXPECT_TRUE(eventually([&] { return closed == 1; }));
}

TEST_F(Links, AreRenewedOnceIfTheOtherEndAnswers) {
  const Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return opened == 1; }));
  link->renew();
  link->renew();
  ASSERT_TRUE(eventually([&] { return opened == 2; }));
  link->send("new");
  ASSERT_TRUE(eventually([&] { return !heard.empty(); }));
  EXPECT_EQ(closed, 1);
  EXPECT_EQ(echo.links.size(), 2);
}

TEST_F(Links, StayClosedWhileCut) {
  Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return opened == 1; }));
  echo.node.network.set_cut(true);
  ASSERT_TRUE(eventually([&] { return closed == 1; }));
  EXPECT_TRUE(stays_closed());
  echo.node.network.set_cut(false);
  EXPECT_TRUE(eventually([&] { return opened == 2; }));
}

TEST_F(Links, MayBeDestroyedByTheirOwnHandler) {
  const Echo echo(cluster);
  std::unique_ptr<Link> link;
  link = host.network.dial(tower, "echo",
                           {.opened =
                                [&] {
                                  link->send("one");
                                  link->send("two");
                                },
                            .received =
                                [&](std::string_view text) {
                                  link.reset();
                                  heard.emplace_back(text);
                                }});
  ASSERT_TRUE(eventually([&] { return !echo.links.empty() && !echo.links[0]->is_open(); }));
  EXPECT_EQ(heard, std::vector<std::string>{"one"});
}

TEST_F(Links, AreRefusedToAStrangerWhoKnowsTheAuthority) {
  const Echo echo(cluster);
  const TestCluster other;
  Keys keys = other.directory.keys_of("host-1");
  keys.authority = host.context.keys.authority;
  Network stranger(cluster.loop, keys);
  const auto link = dial(stranger, tower);
  ASSERT_TRUE(eventually([&] { return echo.node.network.traffic().strangers_refused > 1; }));
  EXPECT_EQ(opened, 0);
  EXPECT_TRUE(echo.links.empty());
}

TEST_F(Links, DoNotOpenToAnotherNodeOrAnUnknownService) {
  const Echo echo(cluster, "tower-2");
  Node misplaced = tower;
  misplaced.first_port = cluster.node("tower-2").first_port;
  const auto to_wrong_node = dial(host.network, misplaced);
  const auto to_wrong_service = dial(host.network, cluster.node("tower-2"), "other");
  EXPECT_TRUE(stays_closed());
  EXPECT_TRUE(echo.links.empty());
}

bool send_datagrams(Link& link, std::string_view message) {
  ShardedMessage sharded(message);
  return link.send_datagrams(sharded);
}

// On one address a link has no datagrams, so the tower gets another address of this machine.
class DistantLinks : public Links {
 protected:
  DistantLinks() {
    distant.address = "127.0.0.2";
    echo.node.network.listen(distant);
  }

  // Returns whether it could be sent as datagrams.
  bool connect_and_send(const Node& to, const std::string& message, Duration limit) {
    links.push_back(dial(host.network, to));
    EXPECT_TRUE(eventually([&] { return links.back()->is_open(); }));
    echo.links.back()->allow_datagrams();
    if (child_allows) links.back()->allow_datagrams();
    bool sent = false;
    return cluster.loop.run_until(
        [&] { return sent = sent || send_datagrams(*echo.links.back(), message); }, limit);
  }

  Echo echo{cluster};
  Node distant = tower;
  bool child_allows = true;
  std::vector<std::unique_ptr<Link>> links;
};

TEST_F(DistantLinks, CarryDatagramsToEachOfSeveralDiallers) {
  const std::vector<std::string> sent{std::string(100'000, 'x'), "short"};
  for (const std::string& message : sent)
    ASSERT_TRUE(connect_and_send(distant, message, kPatience));
  ASSERT_TRUE(eventually([&] { return heard.size() == sent.size(); }));
  EXPECT_TRUE(heard == sent);
  EXPECT_EQ(host.network.traffic().datagrams_refused, 0);
  EXPECT_GT(host.network.traffic().datagrams_received, sent[0].size() / kLargestDatagram);
}

// Or a host that has just found a relay would catch up over TCP, in its slow start.
TEST_F(DistantLinks, HaveDatagramsReadyForTheFirstAnswerEachTimeTheyOpen) {
  std::vector<bool> as_datagrams;
  std::unique_ptr<Link> parent;
  const Subscription service = echo.node.network.serve("answer", [&](std::unique_ptr<Link> link) {
    parent = std::move(link);
    parent->allow_datagrams();
    parent->set_handlers({.received = [&](std::string_view text) {
      as_datagrams.push_back(send_datagrams(*parent, text));
      parent->drop();
    }});
  });
  std::unique_ptr<Link> child;
  child = host.network.dial(distant, "answer", {.opened = [&] { child->send("question"); }});
  child->allow_datagrams();
  ASSERT_TRUE(eventually([&] { return as_datagrams.size() == 3; }));
  EXPECT_EQ(as_datagrams, std::vector(3, true));
}

TEST_F(DistantLinks, HaveNoDatagramsOnOneAddressOrUnlessBothEndsAllowThem) {
  EXPECT_FALSE(connect_and_send(tower, "near", 700ms));
  child_allows = false;
  EXPECT_FALSE(connect_and_send(distant, "unwanted", 700ms));
  EXPECT_TRUE(heard.empty());
}

TEST_F(DistantLinks, MayBeDestroyedByTheHandlerOfADatagram) {
  ASSERT_TRUE(connect_and_send(distant, "one", kPatience));
  ASSERT_TRUE(send_datagrams(*echo.links[0], "two"));
  links[0]->set_handlers({.received = [this](std::string_view text) {
    links.clear();
    heard.emplace_back(text);
  }});
  ASSERT_TRUE(eventually([&] { return !echo.links[0]->is_open(); }));
  EXPECT_EQ(heard, std::vector<std::string>{"one"});
  EXPECT_FALSE(send_datagrams(*echo.links[0], "three"));
}

TEST_F(Links, NeedAFreePort) {
  EXPECT_THROW(host.network.listen(host.context.self), MachineFailure);
}

TEST_F(Links, LeaveAHungProcessWhenItsNodeHasMoved) {
  const auto hung = listen_on(cluster.loop.context(), "127.0.0.2", tower.first_port);
  tower.note_location({"127.0.0.2", tower.first_port});
  const Echo replacement(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return link->is_connected(); }));
  tower.note_location(tower.location());
  // A handshake gets four.
  EXPECT_TRUE(cluster.loop.run_until([&] { return link->is_open(); }, 3 * kLinkTimeout));
}

TEST_F(Links, KeepHearingFromTheKernelOfAHungProcess) {
  const auto hung = listen_on(cluster.loop.context(), tower.address, tower.first_port);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return link->is_connected(); }));
  const Instant first = link->connected_at();
  // Before the handshake is given up, and a new connection made.
  EXPECT_TRUE(cluster.loop.run_until([&] { return link->connected_at() > first + 1500ms; },
                                     3 * kLinkTimeout));
}

TEST_F(Links, KnowThatAMachineRefusedThem) {
  const Instant before = BootClock::now();
  const auto link = dial(host.network, tower);
  EXPECT_TRUE(eventually([&] { return link->machine_answered_at() >= before; }));
  EXPECT_FALSE(link->is_connected());
}

TEST_F(Links, StayOpenWhenASecondProcessClaimsTheName) {
  const Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return link->is_open(); }));
  tower.note_location({"127.0.0.2", tower.first_port});
  link->send("still here");
  ASSERT_TRUE(eventually([&] { return !heard.empty(); }));
  EXPECT_EQ(closed, 0);
}

TEST_F(Links, ToAProcessThatStandsAsideCloseWhileItsOwnGoOn) {
  Echo echo(cluster);
  const auto link = dial(host.network, tower);
  ASSERT_TRUE(eventually([&] { return link->is_open(); }));
  host.network.stand_aside(true);
  link->send("still here");
  ASSERT_TRUE(eventually([&] { return !heard.empty(); }));

  echo.node.network.stand_aside(true);
  ASSERT_TRUE(eventually([&] { return closed == 1; }));
  EXPECT_TRUE(stays_closed());
  echo.node.network.stand_aside(false);
  EXPECT_TRUE(eventually([&] { return link->is_open(); }));
}

TEST_F(DistantLinks, LetNoMessagePassTheDatagramsThatHaveArrived) {
  ASSERT_TRUE(connect_and_send(distant, "first", kPatience));
  ASSERT_TRUE(eventually([&] { return !heard.empty(); }));
  // More than are read in one turn of the loop, and few enough for any socket's buffer.
  constexpr std::size_t kMany = 400;
  Link& sender = *echo.links.back();
  for (std::size_t sent = 0; sent < kMany; ++sent) ASSERT_TRUE(send_datagrams(sender, "x"));
  sender.send("last");
  ASSERT_TRUE(eventually([&] { return std::ranges::count(heard, "last") > 0; }));
  sender.send("after");
  ASSERT_TRUE(eventually([&] { return std::ranges::count(heard, "after") > 0; }));
  EXPECT_EQ(heard.end() - std::ranges::find(heard, "last"), 2);
}

}  // namespace
}  // namespace layercast
