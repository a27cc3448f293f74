// The rules of recovery under orders of events that real processes would rarely hit.
#include "cluster/store/member/recovery.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <map>

#include "cluster/store/messages.h"
#include "core/base/random.h"

namespace layercast {
namespace {

// Three members whose states travel slowly, and an ideal etcd: a generation commits whenever two
// of its voters run.
class Model {
 public:
  explicit Model(std::uint64_t seed) : random_(Stream::kLosses, {seed}) {
    for (std::uint32_t self = 0; self < kStores; ++self) begin_incarnation(self);
  }

  void advance(bool faults) {
    const std::uint32_t self = random_.below(kStores);
    const std::uint32_t other = (self + 1 + random_.below(2)) % kStores;
    const std::uint32_t die = random_.below(100);
    if (faults && die < 2) return begin_incarnation(self);
    if (faults && die < 4) return reconnect(self, other);
    if (die < 50) return deliver(self, other);
    step(self);
  }

  bool all_vote() const {
    const std::optional<ClusterConfig>& config = views_[0][0]->config;
    return config && voters_of(*config) == kStores;
  }

 private:
  MemberState& me(std::uint32_t self) { return *views_[self][self]; }

  void begin_incarnation(std::uint32_t self) {
    views_[self][self] = {++last_incarnation_, Phase::kWaiting, ledgers_[self].generation,
                          ledgers_[self].generation + 1};
    announce(self);
  }

  void announce(std::uint32_t self) {
    for (std::uint32_t other = 0; other < kStores; ++other) {
      if (other != self) mail_[other][self].push_back(serialize(me(self)));
    }
  }

  void reconnect(std::uint32_t self, std::uint32_t other) {
    views_[self][other].reset();
    mail_[self][other] = {serialize(me(other))};
  }

  void deliver(std::uint32_t self, std::uint32_t other) {
    if (mail_[self][other].empty()) return;
    views_[self][other] = parse_member_state(mail_[self][other].front());
    mail_[self][other].pop_front();
  }

  void step(std::uint32_t self) {
    const MemberState before = me(self);
    if (before.phase == Phase::kWaiting) {
      seek_generation(self);
    } else if (is_stranded(views_[self], self)) {
      return begin_incarnation(self);
    } else if (voters_of(*before.config) >= 2) {
      take_part(self);
    }
    if (me(self) != before) announce(self);
  }

  void seek_generation(std::uint32_t self) {
    me(self).config = config_to_sign(views_[self]);
    if (const auto agreed = config_to_bootstrap(views_[self], self)) {
      me(self).phase = Phase::kBootstrapping;
      me(self).config = agreed;
    } else if (const auto running = config_to_join(views_[self], self)) {
      if (voters_of(*running) < 2) return;
      me(self).phase = Phase::kLearning;
      me(self).config = running;
    }
  }

  // All that was ever confirmed is a count, and a ledger holds the first so many records.
  void take_part(std::uint32_t self) {
    const ClusterConfig& config = *me(self).config;
    if (generation_ != config.generation) {
      if (self != config.sources.back()) return;
      EXPECT_GT(config.generation, generation_) << "an old generation came back";
      const auto is_whole = [&](std::uint32_t source) {
        return ledgers_[source].records == confirmed_;
      };
      EXPECT_TRUE(std::ranges::any_of(config.sources, is_whole)) << "a generation lacks a record";
      generation_ = config.generation;
    }
    me(self).phase = Phase::kVoting;
    ledgers_[self] = {generation_, ++confirmed_};
  }

  std::uint32_t voters_of(const ClusterConfig& config) const {
    std::uint32_t voters = 0;
    for (std::uint32_t self = 0; self < kStores; ++self) {
      const MemberState& member = *views_[self][self];
      const bool votes = member.phase == Phase::kBootstrapping || member.phase == Phase::kVoting;
      if (votes && member.config == config) ++voters;
    }
    return voters;
  }

  Random random_;
  std::array<Members, kStores> views_;
  // By reader, then writer.
  std::array<std::array<std::deque<std::string>, kStores>, kStores> mail_;
  struct Ledger {
    std::uint64_t generation = 0;
    std::uint64_t records = 0;
  };
  std::array<Ledger, kStores> ledgers_{};
  std::uint64_t generation_ = 0;  // The last that opened.
  std::uint64_t confirmed_ = 0;
  std::uint64_t last_incarnation_ = 0;
};

TEST(Recovery, LosesNoCommitAndSettlesOnceTheFaultsEnd) {
  for (std::uint64_t seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    for (int event = 0; event < 1000; ++event) model.advance(/*faults=*/true);
    for (int event = 0; event < 1000; ++event) model.advance(/*faults=*/false);
    EXPECT_TRUE(model.all_vote());
  }
}

TEST(Recovery, ARestartedMemberJoinsTwoThatAreStillFilling) {
  const ClusterConfig config{.incarnations = {1, 2, 3}, .generation = 9, .sources = {0, 1, 2}};
  const Members members{MemberState{.incarnation = 1, .phase = Phase::kFilling, .config = config},
                        MemberState{.incarnation = 2, .phase = Phase::kFilling, .config = config},
                        MemberState{.incarnation = 4, .phase = Phase::kWaiting}};
  EXPECT_FALSE(is_stranded(members, 0));
  EXPECT_EQ(config_to_join(members, 2), config);
}

TEST(Recovery, OfTwoProcessesOfOneNameOneStandsAsideAndNeverBoth) {
  const auto is_aside = [](NameHolder me, NameHolder by_first, NameHolder by_second) {
    Members members{MemberState{}, MemberState{},
                    MemberState{.phase = me.generation > 0 ? Phase::kVoting : Phase::kWaiting,
                                .config = ClusterConfig{.generation = me.generation},
                                .process = me.process}};
    members[0]->heard[2] = by_first;
    members[1]->heard[2] = by_second;
    return stands_aside(members, 2);
  };
  const NameHolder nobody;
  for (const auto& [earlier, later] : {std::pair{0U, 0U}, std::pair{0U, 9U}, std::pair{8U, 9U}}) {
    const NameHolder one{1, earlier};
    const NameHolder other{2, later};
    for (const NameHolder& any : {nobody, one, other}) {
      EXPECT_TRUE(is_aside(one, other, any));
      EXPECT_FALSE(is_aside(other, other, any));
      EXPECT_NE(is_aside(one, any, other), is_aside(other, any, other));
      EXPECT_FALSE(later > 0 && is_aside(other, one, any));
    }
    EXPECT_FALSE(is_aside(one, nobody, nobody));
  }
  // The others still hear its last incarnation.
  EXPECT_FALSE(is_aside({1, 0}, {1, 9}, {1, 9}));
}

TEST(Recovery, MembersStartEtcdInOrderAndNobodyWaitsForOneThatIsGone) {
  Members members;
  for (std::uint32_t index = 0; index < kStores; ++index) {
    members[index] = {.incarnation = index + 1,
                      .phase = Phase::kBootstrapping,
                      .config = ClusterConfig{{1, 2, 3}, 7, {0}}};
  }
  const auto turns = [&] {
    return std::array{has_turn_to_start(members, 0), has_turn_to_start(members, 1),
                      has_turn_to_start(members, 2)};
  };
  EXPECT_THAT(turns(), testing::ElementsAre(true, false, false));
  members[0]->has_started = true;
  members[0] = parse_member_state(serialize(*members[0]));
  EXPECT_THAT(turns(), testing::ElementsAre(true, true, false));
  members[1]->incarnation = 9;
  EXPECT_TRUE(has_turn_to_start(members, 2));
  members[1].reset();
  EXPECT_TRUE(has_turn_to_start(members, 2));
}

TEST(Recovery, EveryLedgerThatHasVotedIsASourceAndTheNewestComesFirst) {
  const auto sources = [](std::uint64_t a, std::uint64_t b, std::uint64_t c) {
    return config_to_sign({MemberState{1, Phase::kWaiting, a}, MemberState{2, Phase::kWaiting, b},
                           MemberState{3, Phase::kWaiting, c}})
        ->sources;
  };
  EXPECT_THAT(sources(1, 2, 0), testing::ElementsAre(1, 0));
  EXPECT_THAT(sources(2, 1, 2), testing::ElementsAre(0, 2, 1));
  EXPECT_THAT(sources(0, 0, 0), testing::ElementsAre(0));
}

}  // namespace
}  // namespace layercast
