// What a node takes from a peer of each role.
#include "cluster/feed/protocol/feed_link.h"

#include <gtest/gtest.h>

#include <deque>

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

  void set_handlers(LinkHandlers handlers) override { handlers_ = std::move(handlers); }
  const std::string& peer() const override { return peer_; }
  bool is_open() const override { return true; }
  Instant heard_at() const override { return Instant::max(); }
  void keep_alive_sparingly() override {}
  void send(std::string_view message) override {
    const FeedMessage sent = parse_feed_message(message);
    if (const auto* question = std::get_if<TimeQuestion>(&sent.body)) last_asked_ = question->asked;
  }
  bool send_datagrams(ShardedMessage& /*message*/) override { return false; }
  void allow_datagrams() override {}
  std::size_t backlog() const override { return 0; }
  void drop() override {}

 private:
  std::string peer_;
  LinkHandlers handlers_;
  std::optional<Instant> last_asked_;
};

class FeedLinkTest : public testing::Test {
 protected:
  FeedLinkTest() { run.offer(settings_of(1)); }

  static RunSettings settings_of(RunId id) {
    return {.id = id,
            .serial = id,
            .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario};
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
  EXPECT_TRUE(child.last_asked());
}

}  // namespace
}  // namespace layercast
