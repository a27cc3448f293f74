// What a node takes from a peer of each role.
#include "cluster/feed/protocol/feed_link.h"

#include <gtest/gtest.h>

#include <deque>

#include "cluster/feed/timing.h"
#include "cluster/layout/signer.h"
#include "core/scenario/load.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// The other end says what the test tells it to.
class ScriptedLink : public Link {
 public:
  explicit ScriptedLink(std::string peer) : peer_(std::move(peer)) {}

  void say(RunId run, FeedMessage::Body body) const {
    handlers_.received(serialize(FeedMessage{run, std::move(body)}));
  }
  std::optional<Instant> last_asked() const { return last_asked_; }
  std::uint64_t offered() const { return offered_; }

  void set_handlers(LinkHandlers handlers) override { handlers_ = std::move(handlers); }
  const std::string& peer() const override { return peer_; }
  bool is_open() const override { return true; }
  Instant heard_at() const override { return Instant::max(); }
  Instant connected_at() const override { return {}; }
  void keep_alive_sparingly() override {}
  void send(std::string_view message) override {
    const FeedMessage sent = parse_feed_message(message);
    if (const auto* question = std::get_if<TimeQuestion>(&sent.body)) last_asked_ = question->asked;
    if (const auto* hello = std::get_if<Hello>(&sent.body)) offered_ = hello->serial;
  }
  bool send_datagrams(ShardedMessage& /*message*/) override { return false; }
  void allow_datagrams() override {}
  std::size_t backlog() const override { return 0; }
  void drop() override {}

 private:
  std::string peer_;
  LinkHandlers handlers_;
  std::optional<Instant> last_asked_;
  std::uint64_t offered_ = 0;
};

class FeedLinkTest : public testing::Test {
 protected:
  FeedLinkTest() { run.offer(settings_of(1)); }

  static RunSettings settings_of(RunId id) {
    return {.id = id,
            .serial = id,
            .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario};
  }
  static RunSettings blank_of(RunId id) {
    RunSettings settings = settings_of(id);
    settings.blank = true;
    return settings;
  }
  std::string signed_by(const std::string& name, RunId id) const {
    return Signer(cluster.directory.keys_of(name)).sign(serialize(settings_of(id)));
  }
  ScriptedLink& link_to(const std::string& name, FeedLink::Peer peer) {
    auto link = std::make_unique<ScriptedLink>(name);
    ScriptedLink& script = *link;
    links.emplace_back(run, node.metrics, std::move(link), peer);
    return script;
  }
  void tend_all(Instant now) {
    for (FeedLink& link : links) link.tend(now);
  }

  TestCluster cluster;
  TestNode node{cluster, "tower-1"};
  KnownRun run{node.context, {.run_began = [] {}, .time_learnt = [] {}}};
  std::deque<FeedLink> links;
};

TEST_F(FeedLinkTest, SettingsCountOnlyAsATowerSignedThemWhoeverBringsThem) {
  std::string altered = signed_by("tower-2", 7);
  ++altered.at(altered.find(R"("serial":7)") + 9);
  const std::string foreign =
      Signer(TestCluster().directory.keys_of("tower-2")).sign(serialize(settings_of(7)));
  for (const FeedLink::Peer peer : {FeedLink::Peer::kChild, FeedLink::Peer::kParent}) {
    const ScriptedLink& host = link_to("host-1", peer);
    const RunId before = run.id();
    for (const std::string& text :
         {serialize(settings_of(7)), signed_by("host-1", 7), signed_by("collector-1", 7),
          signed_by("store-1", 7), altered, foreign}) {
      host.say(7, SettingsAnswer{text});
      EXPECT_EQ(run.id(), before);
    }
    host.say(before + 1, SettingsAnswer{signed_by("tower-2", before + 1)});
    EXPECT_EQ(run.id(), before + 1);
  }
}

TEST_F(FeedLinkTest, ARunInDoubtGoesToANodeWithoutOneUntilAPeerOffersAnother) {
  run.offer(settings_of(9));
  const Instant now = BootClock::now();
  run.learn({now, 0s, 0s}, now, {.rank = TimeRank::kHearsay});
  const ScriptedLink& restarted = link_to("host-1", FeedLink::Peer::kChild);
  const ScriptedLink& other = link_to("host-2", FeedLink::Peer::kChild);
  const auto offered_after = [&](Duration time) {
    tend_all(now + time);
    return restarted.offered();
  };
  restarted.say(0, Hello{});
  run.set_in_doubt(true, now);
  EXPECT_EQ(offered_after(0s), 0);
  EXPECT_EQ(offered_after(1s), 9);
  other.say(2, Hello{0, true});
  EXPECT_EQ(offered_after(1s), 9);
  other.say(2, Hello{2, true});
  EXPECT_EQ(offered_after(1s), 0);
  run.set_in_doubt(false, now);
  EXPECT_EQ(offered_after(1s), 9);
}

TEST_F(FeedLinkTest, OnlyTheAnswerToItsOwnQuestionTellsTheTime) {
  const ScriptedLink& child = link_to("host-1", FeedLink::Peer::kChild);
  const ScriptedLink& parent = link_to("tower-2", FeedLink::Peer::kParent);
  parent.say(1, Hello{1, true});
  const Instant asked = parent.last_asked().value();
  child.say(1, TimeAnswer{asked, 1000s, 1000s});
  parent.say(1, TimeAnswer{asked - 1ms, 1000s, 1000s});
  EXPECT_FALSE(run.clock());

  parent.say(1, TimeAnswer{asked, 5s, 5s});
  parent.say(1, TimeAnswer{asked, 1000s, 1000s});
  EXPECT_LT(run.clock().value().at_least(BootClock::now()), 500s);
}

TEST_F(FeedLinkTest, ATowersAnswerLetsAHostReadTheTimeOfAnEarlierRun) {
  const Instant now = BootClock::now();
  run.learn({now, 100s, 100s}, now);
  run.offer(settings_of(2));
  run.learn({now, 5s, 5s}, now, {"tower-2", TimeRank::kTower});

  TestNode child{cluster, "host-1"};
  KnownRun childs{child.context, {.run_began = [] {}, .time_learnt = [] {}}};
  childs.offer(settings_of(2));
  const FeedMessage answer = parse_feed_message(serialize({2, run.answer({now}, now)}));
  childs.learn(std::get<TimeAnswer>(answer.body), now, {"tower-1", TimeRank::kTower});
  EXPECT_EQ(childs.readings_for(1, now), (std::vector<ClockReading>{{now, 100s}}));
  EXPECT_TRUE(childs.readings_for(7, now).empty());
  EXPECT_EQ(childs.answer({now}, now).earlier, (EarlierRuns{{1, 95s}}));
}

TEST_F(FeedLinkTest, ATowerThatStartsIntoAStopConfirmsTheStoppedRunAndDoesNotAirIt) {
  const ScriptedLink& peer = link_to("tower-2", FeedLink::Peer::kParent);
  peer.say(2, Hello{2, true, {1, 1}});
  EXPECT_FALSE(peer.last_asked());

  run.offer(blank_of(2));
  tend_all(BootClock::now());
  const Instant asked = peer.last_asked().value();
  peer.say(1, TimeAnswer{asked, 5s, 5s});
  const Instant now = BootClock::now();
  EXPECT_FALSE(run.clock());
  EXPECT_FALSE(run.under_way(now));
  EXPECT_FALSE(links.back().is_in_step());
  ASSERT_TRUE(run.kept_clock());

  TestNode child{cluster, "host-1"};
  KnownRun childs{child.context, {.run_began = [] {}, .time_learnt = [] { ADD_FAILURE(); }}};
  childs.offer(settings_of(1));
  childs.offer(blank_of(2));
  childs.learn(run.answer({now}, now), now, {"tower-1", TimeRank::kTower});
  const std::vector<ClockReading> readings = childs.readings_for(1, now);
  ASSERT_EQ(readings.size(), 1U);
  EXPECT_EQ(readings[0].shows_timely_for(asked - 1s, 4100ms), kBothTowers);
  EXPECT_EQ(readings[0].shows_timely_for(asked - 1s, 3900ms), 0U);
}

TEST_F(FeedLinkTest, ANodeThatMissedTheStoppedRunHearsOfItOnlyFromAParent) {
  const Instant now = BootClock::now();
  run.learn({now, 100s, 100s}, now);
  run.offer(blank_of(3));
  link_to("host-1", FeedLink::Peer::kChild).say(3, Hello{3, true, {2, 2}});
  EXPECT_EQ(run.timed().id, 1U);
  EXPECT_TRUE(run.kept_clock());

  link_to("store-1", FeedLink::Peer::kParent).say(3, Hello{3, true, {2, 2}});
  EXPECT_EQ(run.timed().id, 2U);
  EXPECT_FALSE(run.kept_clock());
  run.learn({now, 5s, 5s}, now);
  EXPECT_EQ(run.answer({now}, now).earlier, (EarlierRuns{{1, 95s}}));
}

TEST_F(FeedLinkTest, OnlyTheOperatorSendsAReadingApartAndOnlyForAQuestionOfThisRun) {
  const ScriptedLink& tower = link_to("tower-2", FeedLink::Peer::kParent);
  const ScriptedLink& keeper = link_to(kOperator, FeedLink::Peer::kParent);
  keeper.say(1, Hello{1, true});
  tower.say(1, Hello{1, true});
  const Instant asked = keeper.last_asked().value();
  const ClockReading reading{asked, 5s};
  keeper.say(1, TimeAnswer{asked, 5s, 5s});
  tower.say(1, reading);
  keeper.say(2, reading);
  keeper.say(1, ClockReading{asked + 1h, 5s});
  EXPECT_TRUE(run.readings(asked).empty());
  keeper.say(1, reading);
  EXPECT_EQ(run.readings(asked), std::vector{reading});
}

TEST_F(FeedLinkTest, OnlyTheOperatorCanSayThatARunHasYetToStart) {
  link_to("tower-2", FeedLink::Peer::kParent).say(1, Hello{1, false});
  const ScriptedLink& keeper = link_to(kOperator, FeedLink::Peer::kParent);
  keeper.say(1, Hello{0, true});
  keeper.say(2, Hello{0, false});
  EXPECT_FALSE(run.predates_start());
  run.offer(settings_of(2));
  EXPECT_TRUE(run.predates_start());
}

TEST_F(FeedLinkTest, ATowerWithOnlyHostsToAskFollowsMostOfThemWhoeverAnswersFirst) {
  RunId id = 1;
  for (const auto& [least, most] : {std::pair{1000s, 1000s}, {1s, 1s}, {0s, 1000s}}) {
    for (int wrong = 0; wrong < 3; ++wrong) {
      run.offer(settings_of(++id));
      const Instant start = BootClock::now() - 50s;
      for (const Duration time : {Duration(50s), 50s + kPollOfChildren}) {
        EXPECT_FALSE(run.clock());
        const Instant now = start + time;
        for (int host = 0; host < 3; ++host) {
          const TimeAnswer answer =
              host == wrong ? TimeAnswer{now, least, most} : TimeAnswer{now, time, time};
          run.learn_from_child(answer, now, "host-" + std::to_string(host + 1));
        }
      }
      ASSERT_TRUE(run.clock());
      EXPECT_GT(run.clock()->at_least(start + 51s), 50999ms);
      EXPECT_LT(run.clock()->at_most(start + 51s), 51001ms);
    }
  }
}

TEST_F(FeedLinkTest, AChildIsAskedTheTimeOnlyOnceTheOperatorIsGone) {
  link_to(kOperator, FeedLink::Peer::kParent).say(1, Hello{});
  const Instant later = BootClock::now() + 1h;
  tend_all(later);
  const ScriptedLink& child = link_to("host-1", FeedLink::Peer::kChild);
  child.say(1, Hello{1, true});
  tend_all(later + 1h);
  EXPECT_FALSE(child.last_asked());

  links.pop_front();
  tend_all(later + 2h);
  ASSERT_TRUE(child.last_asked());
  child.say(1, TimeAnswer{*child.last_asked(), 1000s, 1000s});
  EXPECT_FALSE(run.clock());
}

}  // namespace
}  // namespace layercast
