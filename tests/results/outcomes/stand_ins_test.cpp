#include "results/outcomes/stand_ins.h"

#include <gmock/gmock.h>

#include <array>

#include "core/base/random.h"
#include "results/export/export.h"
#include "support/verdict_test.h"

namespace layercast {
namespace {

using testing::HasSubstr;

constexpr Outcome kLate{0, Cause::kMissed};
constexpr Outcome kDown{0, Cause::kMissed, Absence::kDown};

Guests guests_of(std::uint32_t home, Range places, Outcome outcome = kBothLayers) {
  return {home, RangeSet(places), std::vector(places.size(), outcome)};
}

// Host 0 stands in for host 1 in segment 2.
class StandInsTest : public VerdictTest {
 protected:
  Batch& home() { return batch(1, 2); }
  Batch& stand_in() { return batch(0, 2); }
};

TEST_F(StandInsTest, AGuestCountsOnceInPlaceOfAnAbsence) {
  std::ranges::fill(home().outcomes, kDown);
  stand_in().guests = {guests_of(1, {0, 4})};
  const Json told = json();
  EXPECT_EQ(told["verdict"], "kept");
  EXPECT_EQ(told["needs_excuses"], false);
  EXPECT_EQ(told["causes"], (Json{{"none", 32}}));
  EXPECT_EQ(told["stood_in"], 4);
  EXPECT_EQ(told["stand_ins"].dump(), R"([{"host":"host-1","for":"host-2","segments":[[2,3]]}])");

  std::string csv;
  export_outcomes(
      run->directory(), [&](std::string_view text) { csv += text; }, ExportDetail::kAllReports);
  EXPECT_THAT(csv, HasSubstr("\n2,1,near,2,none,,host-1,yes\n2,1,near,0,missed,down,host-2,no\n"));
}

TEST_F(StandInsTest, ItMendsWhatItsHomeNeverBeganButNotWhatWasLateThere) {
  std::ranges::fill(home().outcomes, kLate);
  home().unplayed_places.add({1, 4});
  stand_in().guests = {guests_of(1, {0, 4})};
  EXPECT_EQ(json()["causes"], (Json{{"none", 31}, {"missed", 1}}));
  EXPECT_EQ(json()["stood_in"], 3);
}

TEST_F(StandInsTest, ItNeedsItsHostsClockBlockAndPresence) {
  for (const auto& spoil : std::array<void (*)(Batch&), 3>{
           [](Batch& one) { one.unconfirmed.emplace(Batch::Unconfirmed()); },
           [](Batch& one) {
             one.missing_slots.add({0, 1});
           },
           [](Batch& one) { one.excuse = Excuse::kPause; }}) {
    begin(two_hosts());
    std::ranges::fill(home().outcomes, kDown);
    stand_in().guests = {guests_of(1, {0, 4})};
    spoil(stand_in());
    EXPECT_EQ(json()["stood_in"], 0);
  }
}

TEST_F(StandInsTest, AnUnreportedHomeIsReportedOnlyIfAllItsPhonesWereGuests) {
  for (const std::uint32_t guests : {3, 4}) {
    begin(two_hosts());
    stand_in().guests = {guests_of(1, {0, guests})};
    batches.erase(batches.begin() + 5);
    EXPECT_EQ(json()["unreported"], guests == 4 ? 0 : 4);
  }
}

TEST_F(StandInsTest, ABatchWithGuestsThatTheRunLacksIsRefused) {
  for (const Guests& guests : {guests_of(0, {0, 1}), guests_of(2, {0, 1}), guests_of(1, {3, 5}),
                               guests_of(1, {0, 1}, {3, Cause::kNone})}) {
    stand_in().guests = {guests};
    EXPECT_FALSE(fits(stand_in(), run->directory().settings()));
  }
}

// Host 0's one phone, which its home and three stand-ins may have played.
TEST(StandIns, KeepThePrecedenceInAnyOrder) {
  RunSettings settings = two_hosts(4, 1);
  settings.hosts = 4;
  constexpr Outcome kUnfed{0, Cause::kFeed};
  constexpr Outcome kInDoubt{0, Cause::kInDoubt};
  constexpr Outcome kLateWithTheBase{1, Cause::kMissed};
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(Stream::kPlayingOrder, {seed});
    const Outcome truth = random.below(2) == 0 ? kBothLayers : kBaseOnly;
    const Outcome at_home = std::array{truth, kLate, kUnfed, kInDoubt, kDown}.at(random.below(5));
    const bool was_begun = at_home != kLate || random.below(2) == 0;
    std::vector<Batch> batches{{.outcomes = {at_home}}};
    if (!was_begun) batches[0].unplayed_places.add({0, 1});
    bool was_decoded = at_home == truth;
    bool was_a_guest = false;
    for (std::uint32_t host = 1; host < 4; ++host) {
      Batch& batch = batches.emplace_back(Batch{.host = host, .outcomes = {kBothLayers}});
      if (random.below(2) == 0) continue;
      const Outcome outcome = std::array{truth, kLate, kLateWithTheBase}.at(random.below(3));
      batch.guests = {guests_of(0, {0, 1}, outcome)};
      was_decoded = was_decoded || outcome == truth;
      was_a_guest = true;
    }
    const auto count = [&] {
      SegmentOutcomes outcomes = merge(settings, 0, batches, std::vector<Gaps>(4), {});
      StandIns(settings.assignment(), batches).apply(outcomes);
      return std::pair(outcomes.hosts[0].seats.at(0), outcomes.player_of({0, 0}));
    };
    const auto [counted, player] = count();
    std::ranges::reverse(batches);
    ASSERT_EQ(count(), std::pair(counted, player)) << seed;

    if (at_home == truth || (at_home == kLate && was_begun) || !was_a_guest) {
      ASSERT_EQ(std::pair(counted, player), std::pair(at_home, 0U)) << seed;
    } else if (was_decoded) {
      ASSERT_EQ(counted, truth) << seed;
    } else {
      ASSERT_EQ(counted.absent, Absence::kPresent) << seed;
      ASSERT_THAT(counted.cause, testing::AnyOf(Cause::kMissed, Cause::kFeed)) << seed;
    }
  }
}

}  // namespace
}  // namespace layercast
