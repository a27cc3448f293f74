// The rules of recovery under orders of events that real processes would rarely hit.
#include "cluster/store/recovery.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "cluster/store/messages.h"
#include "core/base/random.h"

namespace layercast {
namespace {

// Three members whose presences travel slowly, and an ideal etcd: a generation commits whenever two
// of its voters run.
class Model {
 public:
  explicit Model(std::uint64_t seed) : random_(Stream::kLosses, {seed}) {
    for (std::uint32_t self = 0; self < kStores; ++self) begin_life(self);
  }

  void advance(bool faults) {
    const std::uint32_t self = random_.below(kStores);
    const std::uint32_t other = (self + 1 + random_.below(2)) % kStores;
    const std::uint32_t die = random_.below(100);
    if (faults && die < 2) return begin_life(self);
    if (faults && die < 4) return reconnect(self, other);
    if (die < 50) return deliver(self, other);
    step(self);
  }

  bool all_vote() const {
    const std::optional<Charter>& charter = views_[0][0]->charter;
    return charter && voters_of(*charter) == kStores;
  }

 private:
  Presence& me(std::uint32_t self) { return *views_[self][self]; }

  void begin_life(std::uint32_t self) {
    views_[self][self] = {++last_life_, Phase::kWaiting, logs_[self], highest_[self] + 1};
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
    views_[self][other] = parse_presence(mail_[self][other].front());
    mail_[self][other].pop_front();
  }

  void step(std::uint32_t self) {
    const Presence before = me(self);
    if (before.phase == Phase::kWaiting) {
      seek_generation(self);
    } else if (is_stranded(views_[self], self)) {
      return begin_life(self);
    } else if (voters_of(*before.charter) >= 2) {
      take_part(self);
    }
    if (me(self) != before) announce(self);
  }

  void seek_generation(std::uint32_t self) {
    me(self).charter = charter_to_sign(views_[self]);
    if (const auto agreed = charter_to_found(views_[self], self)) {
      me(self).phase = Phase::kFounding;
      me(self).charter = agreed;
      highest_[self] = agreed->generation;
    } else if (const auto running = charter_to_join(views_[self], self)) {
      if (voters_of(*running) < 2) return;
      me(self).phase = Phase::kLearning;
      me(self).charter = running;
    }
  }

  void take_part(std::uint32_t self) {
    const Charter& charter = *me(self).charter;
    if (committed_.generation != charter.generation) {
      if (self != charter.source) return;
      EXPECT_GT(charter.generation, committed_.generation) << "an old generation came back";
      EXPECT_EQ(me(self).saved, committed_) << "a generation lacks what was committed";
    }
    me(self).phase = Phase::kVoting;
    committed_ = {.generation = charter.generation, .index = committed_.index + 1};
    logs_[self] = committed_;
  }

  std::uint32_t voters_of(const Charter& charter) const {
    std::uint32_t voters = 0;
    for (std::uint32_t self = 0; self < kStores; ++self) {
      const Presence& member = *views_[self][self];
      const bool votes = member.phase == Phase::kFounding || member.phase == Phase::kVoting;
      if (votes && member.charter == charter) ++voters;
    }
    return voters;
  }

  Random random_;
  std::array<Members, kStores> views_;
  // By reader, then writer.
  std::array<std::array<std::deque<std::string>, kStores>, kStores> mail_;
  std::array<Position, kStores> logs_{};
  std::array<std::uint64_t, kStores> highest_{};
  Position committed_;
  Life last_life_ = 0;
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

TEST(Recovery, TheMostAdvancedLogIsTheSource) {
  const auto source = [](Position a, Position b, Position c) {
    return charter_to_sign({Presence{1, Phase::kWaiting, a}, Presence{2, Phase::kWaiting, b},
                            Presence{3, Phase::kWaiting, c}})
        ->source;
  };
  EXPECT_EQ(source({1, 9, 900}, {2, 2, 5}, {}), 1);
  EXPECT_EQ(source({1, 2, 900}, {1, 2, 901}, {1, 3, 10}), 2);
  EXPECT_EQ(source({}, {}, {}), 0);
}

}  // namespace
}  // namespace layercast
