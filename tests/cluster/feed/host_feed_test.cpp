// Real hosts on real links, under towers that air what the test tells them to.
#include "cluster/feed/host_feed.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/feed/feed_server.h"
#include "cluster/feed/timing.h"
#include "core/coding/air.h"
#include "core/scenario/load.h"
#include "support/listening_host.h"
#include "support/test_clock.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// Each bundle has two slots, and none is due on air unless a test moves the clock.
RunSettings settings_of(RunId id, std::uint64_t serial) {
  const ScenarioRequest request{.file = LAYERCAST_EXAMPLES "/kestrel-arena.toml",
                                .segments = 1000,
                                .settings = {"budget=100", "packet_bytes=16000"}};
  return {.id = id, .serial = serial, .scenario = load_scenario(request).scenario};
}

std::string packet_of(SlotNumber slot, char salt = 0) {
  return std::string(slot % 10 == 9 ? 0 : slot_bytes(16000), static_cast<char>(slot + salt));
}

struct ScriptedTower {
  ScriptedTower(TestCluster& cluster, const std::string& name)
      : node(cluster, name),
        run(node.context, {.run_began = [this] { server.begin_run(); }, .time_learnt = [] {}}),
        server(node.context, run,
               [this](RunId, std::uint32_t, Range some, std::uint64_t, bool has_ended) {
                 marks.emplace_back(some, has_ended);
               }),
        beats(cluster.loop.every(kBeat, [this] { server.beat(BootClock::now()); })) {
    server.set_supply(Supply::kDirect);
  }

  void begin(const RunSettings& settings, Instant start) {
    run.offer(settings);
    const Instant now = BootClock::now();
    run.learn({now, now - start, now - start}, now);
  }

  void air(Range slots, char salt = 0) {
    for (SlotNumber slot = slots.begin; slot < slots.end; slot += 2) {
      Bundle bundle{slot, {packet_of(slot, salt), packet_of(slot + 1)}};
      server.publish({slot, slot + 2}, serialize(FeedMessage{run.id(), std::move(bundle)}));
    }
  }

  TestNode node;
  KnownRun run;
  std::vector<std::pair<Range, bool>> marks;
  FeedServer server;
  Subscription beats;
};

class Feed : public testing::Test {
 protected:
  void start(std::uint32_t host_count) {
    cluster.emplace(host_count);
    for (const char* name : {"tower-1", "tower-2"}) {
      towers.push_back(std::make_unique<ScriptedTower>(*cluster, name));
      towers.back()->begin(settings, run_start);
    }
    for (std::uint32_t index = 0; index < host_count; ++index) {
      hosts.push_back(std::make_unique<ListeningHost>(*cluster, index));
    }
    ASSERT_TRUE(
        all_hosts([](ListeningHost& host) { return host.feed.ready() && host.feed.clock(); }));
  }

  bool wait(const std::function<bool()>& done) { return cluster->loop.run_until(done, kPatience); }
  void pass(Duration time) {
    ASSERT_TRUE(wait([end = BootClock::now() + time] { return BootClock::now() >= end; }));
  }

  bool all_hosts(const std::function<bool(ListeningHost&)>& done) {
    return wait([&] {
      return std::ranges::all_of(hosts, [&](const auto& host) { return !host || done(*host); });
    });
  }

  void air(Range slots) {
    for (const auto& tower : towers) {
      if (tower) tower->air(slots);
    }
  }

  void expect_each_once(Range slots) {
    ASSERT_TRUE(all_hosts([slots](ListeningHost& host) { return host.has(slots); }));
    for (const auto& host : hosts) {
      if (!host) continue;
      EXPECT_EQ(host->arrivals.size(), slots.size());
      for (const auto& [slot, arrival] : host->arrivals) ASSERT_EQ(arrival.packet, packet_of(slot));
    }
  }

  const TestClock test_clock;
  RunSettings settings = settings_of(11, 5);
  Instant run_start = BootClock::now() + 1h;
  std::optional<TestCluster> cluster;
  std::vector<std::unique_ptr<ScriptedTower>> towers;
  std::vector<std::unique_ptr<ListeningHost>> hosts;
};

TEST_F(Feed, ARestartedHostLearnsHowFarItsParentsKnewItToHaveGot) {
  start(1);
  EXPECT_EQ(hosts[0]->feed.remembered_progress(), 0);
  hosts[0]->feed.set_progress({17});
  ASSERT_TRUE(wait([&] { return hosts[0]->feed.remembered_progress() == 17; }));
  hosts[0].reset();
  hosts[0] = std::make_unique<ListeningHost>(*cluster, 0);
  EXPECT_TRUE(wait([&] { return hosts[0]->feed.remembered_progress() == 17; }));
}

TEST_F(Feed, AParentMarksWhenItsChildsBatchesStopReachingCollectorsAndHowFarItGot) {
  start(1);
  towers[1].reset();
  for (const HostProgress progress :
       {HostProgress{5, 0}, {7, 2}, {9, 4}, {10, 0}, {12, 2}, {13, 3}}) {
    hosts[0]->feed.set_progress(progress);
    ASSERT_TRUE(
        wait([&] { return hosts[0]->feed.remembered_progress() == progress.next_segment; }));
  }
  hosts[0].reset();
  ASSERT_TRUE(wait([&] { return towers[0]->marks.size() == 4; }));
  using Mark = std::pair<Range, bool>;
  EXPECT_THAT(towers[0]->marks, testing::ElementsAre(Mark({5, 7}, false), Mark({5, 9}, true),
                                                     Mark({10, 12}, false), Mark({10, 13}, true)));
}

TEST_F(Feed, ATowerWithNoNewSlotsIsNoNews) {
  start(1);
  air({0, 2});
  expect_each_once({0, 2});
  pass(2 * kBeat);
  const Instant news = hosts[0]->feed.heard().news;
  ASSERT_TRUE(wait([&] { return hosts[0]->feed.heard().anybody > news + kSilence; }));
  EXPECT_EQ(hosts[0]->feed.heard().news, news);
}

TEST_F(Feed, AHostThatJoinsLateFetchesTheBlockThatIsOnAirForItsChildren) {
  settings.scenario.segment_ms = 60'000;
  run_start = BootClock::now() - 1s;
  start(1);
  hosts[0].reset();
  towers[0]->server.publish({0, 1}, serialize(FeedMessage{settings.id, Bundle{0, {packet_of(0)}}}));
  hosts[0] = std::make_unique<ListeningHost>(*cluster, 0);
  EXPECT_TRUE(wait([&] { return hosts[0]->has({0, 1}); }));
}

TEST_F(Feed, EveryHostHearsTheRunItsTimeAndEachSlotOnce) {
  start(12);
  air({0, 20});
  expect_each_once({0, 20});
  for (const auto& host : hosts) {
    EXPECT_THAT(host->runs, testing::ElementsAre(settings.id));
    const Instant now = BootClock::now();
    EXPECT_LE(host->feed.clock()->at_least(now), now - run_start);
    EXPECT_GE(host->feed.clock()->at_most(now), now - run_start);
  }
}

TEST_F(Feed, HostsMergeWhatEachTowerAired) {
  start(1);
  towers[0]->air({0, 6});
  towers[1]->air({4, 10});
  expect_each_once({0, 10});
}

TEST_F(Feed, TheDeathOfARelayAndATowerCostsNobodyASlot) {
  start(12);
  air({0, 10});
  ASSERT_TRUE(wait([&] { return !hosts[0]->heard.empty(); }));
  hosts[0].reset();
  towers[0].reset();
  air({10, 20});
  expect_each_once({0, 20});
}

TEST_F(Feed, AHostTurnsToTheTowersWhenEveryRelayIsDead) {
  start(9);
  for (std::uint32_t index = 0; index < kFanOut; ++index) hosts[index].reset();
  air({0, 10});
  expect_each_once({0, 10});
}

TEST_F(Feed, ARestartedHostFetchesTheSegmentsThatHaveNotBegun) {
  run_start = BootClock::now() - 1s;
  start(2);
  hosts[1].reset();
  air({5000, 5200});
  hosts[1] = std::make_unique<ListeningHost>(*cluster, 1);
  ASSERT_TRUE(wait([&] { return hosts[1]->has({5000, 5200}); }));
}

TEST_F(Feed, ACutHostHearsNothingKeepsItsTimeAndCatchesUp) {
  start(2);
  hosts[1]->node.network.set_cut(true);
  const Instant cut_at = BootClock::now();
  air({0, 10});
  EXPECT_TRUE(wait([&] { return hosts[0]->feed.heard().anybody > cut_at + kSilence; }));
  EXPECT_LE(hosts[1]->feed.heard().anybody, cut_at);
  EXPECT_LE(hosts[1]->feed.heard().news, cut_at);
  EXPECT_FALSE(hosts[1]->feed.ready());
  EXPECT_TRUE(hosts[1]->feed.clock());

  hosts[1]->node.network.set_cut(false);
  expect_each_once({0, 10});
}

TEST_F(Feed, ARelayCountsAsHeardOnlyWithNewSlotsToOffer) {
  start(kTowerSeats + 1);
  ASSERT_TRUE(wait([&] { return BootClock::now() - hosts.back()->feed.heard().news > kSilence; }));
  EXPECT_GT(hosts.back()->feed.heard().anybody, hosts.back()->feed.heard().news);
  const Instant aired_at = BootClock::now();
  air({0, 2});
  EXPECT_TRUE(wait([&] { return hosts.back()->feed.heard().news > aired_at; }));
}

TEST_F(Feed, ACopyWithOtherBytesIsHeardToo) {
  start(1);
  towers[0]->air({0, 2});
  expect_each_once({0, 2});
  // Until the second tower has had its request, it would send only what the host lacks.
  ASSERT_TRUE(wait([&] { return towers[1]->node.metrics.gauge("feed_streams", "").Value() == 1; }));
  towers[1]->air({0, 2}, 'x');
  ASSERT_TRUE(wait([&] { return hosts[0]->arrivals.size() == 4; }));
  EXPECT_EQ(hosts[0]->arrivals.count(0), 2);
  EXPECT_EQ(count_of(hosts[0]->node, "feed_bundles_differing_total"), 1);
}

TEST_F(Feed, BundlesOfAnotherRunOrLengthAreCountedAndDropped) {
  start(1);
  FeedServer& server = towers[0]->server;
  server.publish({0, 2}, serialize(FeedMessage{99, Bundle{0, {packet_of(0), packet_of(1)}}}));
  server.publish({2, 4}, serialize(FeedMessage{settings.id, Bundle{2, {"one packet short"}}}));
  server.publish({4, 6}, "no message at all");
  EXPECT_TRUE(wait([&] {
    return count_of(hosts[0]->node, "feed_bundles_foreign_total") >= 1 &&
           count_of(hosts[0]->node, "feed_bad_messages_total") >= 2;
  }));
  EXPECT_TRUE(hosts[0]->arrivals.empty());
  towers[1]->air({0, 6});
  expect_each_once({0, 6});
}

TEST_F(Feed, ANewerRunReplacesTheOldEverywhereAndAnOlderOneNowhere) {
  start(10);
  air({0, 20});
  expect_each_once({0, 20});

  towers[0]->begin(settings_of(12, 6), run_start);
  towers[0]->run.offer(settings_of(13, 4));
  ASSERT_TRUE(all_hosts([](ListeningHost& host) { return host.runs.size() == 2; }));
  EXPECT_TRUE(wait([&] { return towers[1]->run.id() == 12; }));
  air({0, 4});
  expect_each_once({0, 4});
  for (const auto& host : hosts) EXPECT_THAT(host->runs, testing::ElementsAre(11, 12));
}

TEST_F(Feed, AHostThatReturnsAfterTheRunStillLearnsItsSettingsAndTime) {
  run_start = BootClock::now() - 10h;
  start(9);
  EXPECT_GE(hosts[8]->feed.clock()->at_most(BootClock::now()), 10h);
}

TEST_F(Feed, BundlesAreForgottenAfterTheirAirTime) {
  run_start = BootClock::now() - 2s;
  start(1);
  air({0, 2});
  air({6000, 6002});
  expect_each_once({6000, 6002});
  EXPECT_TRUE(wait([&] { return towers[0]->server.window().held() == RangeSet({6000, 6002}); }));
}

TEST_F(Feed, AChildThatDoesNotReadIsSkippedWhileOthersAreServed) {
  start(1);
  towers[1].reset();
  Loop stalled;
  Network network(stalled, cluster->directory.keys_of(kOperator));
  const auto link = network.dial(cluster->node("tower-1"), kFeedService, {});
  ASSERT_TRUE(wait([&] { return stalled.run_until([&] { return link->is_open(); }, 1ms); }));
  link->send(serialize(FeedMessage{0, FeedRequest{.number = 1, .stream = true}}));
  ASSERT_TRUE(wait([&] {
    stalled.run_until([] { return false; }, 1ms);
    return towers[0]->node.metrics.gauge("feed_streams", "").Value() == 2;
  }));

  SlotNumber next = 0;
  for (; count_of(towers[0]->node, "feed_bundles_skipped_total") == 0; next += 20) {
    ASSERT_LT(next, 6000);
    air({next, next + 20});
    ASSERT_TRUE(wait([&] { return hosts[0]->has({0, next + 20}); }));
    link->send(serialize(FeedMessage{0, Hello{}}));
  }
  expect_each_once({0, next});
}

// On one address a link has no datagrams, so the tower gets another address of this machine.
TEST_F(Feed, AFetchedBundleGoesAsDatagramsOnceInEachRun) {
  cluster.emplace(1);
  ScriptedTower tower(*cluster, "tower-1");
  Node distant = cluster->node("tower-1");
  distant.address = "127.0.0.2";
  tower.node.network.listen(distant);
  TestNode child(*cluster, "host-1");
  std::uint64_t answered = 0;
  const auto note = [&answered](std::string_view bytes) {
    const FeedMessage message = parse_feed_message(bytes);
    if (const auto* beat = std::get_if<Heartbeat>(&message.body)) answered = beat->answered;
  };
  const auto link = child.network.dial(distant, kFeedService, {.received = note});
  ASSERT_TRUE(wait([&] { return link->is_open(); }));
  link->allow_datagrams();
  const auto comes_as_datagrams = [&](Range slots) {
    const std::uint64_t before = tower.node.network.traffic().datagram_messages_sent;
    const FeedRequest request{.number = answered + 1, .fetch = RangeSet(slots)};
    link->send(serialize(FeedMessage{tower.run.id(), request}));
    EXPECT_TRUE(wait([&] { return answered == request.number; }));
    return tower.node.network.traffic().datagram_messages_sent > before;
  };
  // By its third receipt, the child has heard the tower and said so. Each has up to three copies.
  ASSERT_TRUE(wait([&] { return tower.node.network.traffic().datagrams_received >= 9; }));

  for (const RunSettings& run : {settings, settings_of(12, 6)}) {
    tower.begin(run, run_start);
    tower.air({0, 4});
    EXPECT_TRUE(comes_as_datagrams({0, 2}));
    pass(2 * kBeat);
    EXPECT_FALSE(comes_as_datagrams({0, 2}));
    EXPECT_TRUE(comes_as_datagrams({2, 4}));
  }
}

TEST_F(Feed, OnlyHostsAndTheOperatorMayListen) {
  start(1);
  TestNode collector(*cluster, "collector-1");
  bool heard = false;
  const auto link = collector.network.dial(cluster->node("host-1"), kFeedService,
                                           {.received = [&](std::string_view) { heard = true; }});
  EXPECT_TRUE(wait([&] { return count_of(hosts[0]->node, "feed_links_refused_total") >= 2; }));
  EXPECT_FALSE(heard);
}

TEST_F(Feed, AHostThatDialsAgainLosesItsOldLink) {
  cluster.emplace(1);
  const ScriptedTower tower(*cluster, "tower-1");
  TestNode child(*cluster, "host-1");
  bool closed = false;
  const auto first = child.network.dial(cluster->node("tower-1"), kFeedService,
                                        {.closed = [&] { closed = true; }});
  ASSERT_TRUE(wait([&] { return first->is_open(); }));
  const auto second = child.network.dial(cluster->node("tower-1"), kFeedService, {});
  EXPECT_TRUE(wait([&] { return closed; }));
}

TEST_F(Feed, ATowerSeatsOnlyTheLowestHosts) {
  cluster.emplace(kTowerSeats + 1);
  const ScriptedTower tower(*cluster, "tower-1");
  std::vector<std::unique_ptr<TestNode>> nodes;
  std::vector<std::unique_ptr<Link>> links;
  std::map<std::uint32_t, Supply> offered;
  for (std::uint32_t index = kTowerSeats + 1; index-- > 0;) {
    const auto note = [&offered, index](std::string_view bytes) {
      const FeedMessage message = parse_feed_message(bytes);
      if (const auto* beat = std::get_if<Heartbeat>(&message.body)) offered[index] = beat->supply;
    };
    nodes.push_back(std::make_unique<TestNode>(*cluster, name_of(NodeId{RoleKind::kHost, index})));
    links.push_back(
        nodes.back()->network.dial(cluster->node("tower-1"), kFeedService, {.received = note}));
    ASSERT_TRUE(wait([&] { return offered.contains(index); }));
    EXPECT_EQ(offered[index], Supply::kDirect);
  }
  EXPECT_TRUE(wait([&] { return offered[kTowerSeats] == Supply::kNone; }));

  // One that falls silent loses its seat, although its link stays open.
  links.back()->keep_alive_sparingly();
  EXPECT_TRUE(wait([&] { return offered[kTowerSeats] == Supply::kDirect; }));
  EXPECT_TRUE(links.back()->is_open());
}

TEST_F(Feed, ARestartedStandInTakesNoTimeBeforeItsTrueParentsHaveRememberedIt) {
  std::vector<std::uint32_t> cards(10, 1);
  cards.front() = 0;
  settings.hosts = cards.size();
  settings.deal = std::make_shared<const Deal>(cards);
  settings.left_out = {0};
  start(settings.hosts);
  hosts.front().reset();
  hosts.back()->feed.set_progress({7});
  ASSERT_TRUE(wait([&] { return hosts.back()->feed.remembered_progress() == 7; }));
  pass(kSilence);

  hosts.back().reset();
  hosts.back() = std::make_unique<ListeningHost>(*cluster, settings.hosts - 1);
  ASSERT_TRUE(wait([&] { return hosts.back()->feed.clock().has_value(); }));
  EXPECT_EQ(hosts.back()->feed.remembered_progress(), 7);
  air({0, 10});
  expect_each_once({0, 10});
}

}  // namespace
}  // namespace layercast
