#include "results/replay/replays.h"

#include <gmock/gmock.h>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/scenario/source.h"
#include "results/replay/on_air.h"
#include "support/verdict_test.h"

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Outcome kDown{0, Cause::kMissed, Absence::kDown};
constexpr Outcome kInDoubt{0, Cause::kInDoubt};

// The batches say what a test wants. The replays meet the channel that it sets.
class ReplaysTest : public VerdictTest {
 protected:
  void begin_with(double near_loss, std::uint32_t phones = 8, std::uint32_t segments = 4) {
    RunSettings settings = two_hosts(phones, segments);
    settings.scenario.groups[0].loss = {IndependentLoss{{near_loss, near_loss}}};
    settings.scenario.groups[1].loss = {IndependentLoss{{0, 0}}};
    begin(settings);
  }
  void set_all(std::uint32_t host, std::uint32_t segment, Outcome outcome) {
    std::ranges::fill(batch(host, segment).outcomes, outcome);
  }
  const RunDirectory& directory() { return run->directory(); }

  // How many outcomes a verdict has to decode.
  std::uint64_t decoded_for_a_verdict() {
    std::uint64_t decoded = 0;
    run->store(batches);
    compute_verdict(directory(), Extent::kWholeRun,
                    [&](std::string_view task, std::uint64_t /*done*/, std::uint64_t total) {
                      if (task.starts_with("Replaying")) decoded = total;
                    });
    return decoded;
  }
};

TEST_F(ReplaysTest, APromiseThatHoldsWithAbsencesAsMissesNeedsNoExcuseAndNoReplay) {
  for (const std::uint32_t absent : {1, 2}) {
    begin_with(1, 50);
    for (std::uint32_t phone = 0; phone < absent; ++phone) outcome(phone, 0) = kDown;
    const Json told = json();
    EXPECT_EQ(told["needs_excuses"], absent == 2);
    EXPECT_EQ(told["verdict"], absent == 2 ? "incomplete" : "kept");
    EXPECT_EQ(told["groups"][0]["replayed_share"], absent == 2 ? Json(0.98) : Json());
    EXPECT_EQ(exists(directory().replays_file()), absent == 2);
  }
}

TEST_F(ReplaysTest, AnAbsenceThatHidesNoMissIsKeptAndNeverCountsAsOnTime) {
  begin_with(0);
  set_all(1, 2, kDown);
  const Json told = json();
  EXPECT_EQ(told["verdict"], "kept");
  EXPECT_EQ(told["needs_excuses"], true);
  for (const Json& group : told["groups"]) {
    EXPECT_EQ(group["reached"], 14);
    EXPECT_EQ(group["absent"], 2);
    EXPECT_EQ(group["replayed_share"], 1.0);
  }
}

// V14.
TEST_F(ReplaysTest, AnAbsenceThatHidesMissesIsNotKeptWhateverItsBatchDecoded) {
  begin_with(1);
  set_all(1, 2, {2, Cause::kNone, Absence::kPaused});
  const Json told = json();
  EXPECT_EQ(told["verdict"], "incomplete");
  EXPECT_EQ(told["reason_kinds"], Json{"short_replay"});
  EXPECT_EQ(told["groups"][0]["share"], 1.0);
  EXPECT_EQ(told["groups"][1]["replayed_share"], 1.0);
  EXPECT_THAT(
      reasons(),
      ElementsAre("near reached layer 2 in 100% while present, but in only 87.50% with its 2 "
                  "absent or doubtful outcomes decoded afterwards, below the promised 99%."));
}

TEST_F(ReplaysTest, ButItIsInAnEarlierReleasesRun) {
  begin_with(1);
  set_all(1, 2, kDown);
  for (Batch& one : batches) one.format = kFormatOf07;
  run->store(std::vector{seal(Incarnation{.run = 42, .id = 1, .format = kFormatOf07})});
  EXPECT_EQ(json()["verdict"], "kept");
  EXPECT_EQ(json()["needs_excuses"], true);
  EXPECT_EQ(json()["groups"][0]["replayed_share"], Json());
}

TEST_F(ReplaysTest, AReplayRaisesNoVerdictAndMendsNoSureMiss) {
  begin_with(0);
  set_all(1, 2, kInDoubt);
  EXPECT_EQ(json()["reason_kinds"].front(), "in_doubt");
  EXPECT_EQ(json()["groups"][0]["replayed_share"], 1.0);

  begin_with(0);
  set_all(1, 2, kDown);
  outcome(0, 0) = {0, Cause::kMissed};
  EXPECT_EQ(json()["reason_kinds"], Json{"short_group"});
  EXPECT_EQ(json()["groups"][0]["replayed_share"], 15 / 16.0);
}

TEST_F(ReplaysTest, ADoubtAboveTheTargetIsNoMissAndIsNotCountedTwice) {
  begin_with(0);
  set_all(1, 2, {1, Cause::kInDoubt});
  EXPECT_EQ(decoded_for_a_verdict(), 2);
  EXPECT_EQ(json()["groups"][1]["replayed_share"], 1.0);
}

TEST_F(ReplaysTest, AnAbsenceFromASegmentWithNoPlanIsAMiss) {
  begin_with(0);
  for (const std::uint32_t host : {0, 1}) {
    set_all(host, 3, kDown);
    batch(host, 3).plans_heard.clear();
  }
  RunDirectory lacking = RunDirectory::create(directory().path() / "copy", directory().settings());
  lacking.add_plans(std::vector{run->plan(0), run->plan(1), run->plan(2)});
  ReportStore store(lacking.outcomes_file(), ReportStore::Access::kReadWrite);
  for (const Batch& one : batches) store.add(std::vector{seal(one)});
  const Verdict told = compute_verdict(lacking);
  EXPECT_EQ(told.ruling, Ruling::kIncomplete);
  EXPECT_THAT(told.reasons.at(0).sentence, HasSubstr("stored plan, 4 of them count as misses"));
}

TEST_F(ReplaysTest, EachPhoneGetsWhatItsOwnLossesAllowOnAnyNumberOfThreads) {
  constexpr std::uint32_t kPhones = 3000;
  begin_with(0.5, kPhones);
  const Scenario& scenario = directory().settings().scenario;
  Plan plan = run->plan(1);
  const std::vector<Bytes> layers{Bytes(1000, 7), Bytes(2000, 9)};
  plan.contents = contents_of(plan, layers);
  const EncodedSegment packets(plan, layers);
  Phones phones(scenario);
  phones.tune(packets.air());
  ReplayJob job{.segment = 1};
  std::vector<Outcome> alone;
  for (std::uint32_t phone = kPhones; phone-- > 0;) {
    job.phones.push_back(phone);
    alone.push_back(phones.play(phone));
  }
  ASSERT_THAT(alone, testing::IsSupersetOf({kBothLayers, kBaseOnly, kNoLayer}));
  for (const std::uint32_t threads : {1, 3}) {
    std::vector jobs{ReplayJob{.segment = 0, .phones = {5}}, job};
    decode(directory(), jobs, {.threads = threads});
    EXPECT_EQ(jobs.back().outcomes, alone);
  }
}

TEST_F(ReplaysTest, NoOutcomeIsDecodedTwiceAndDamageOnlyCostsTheWork) {
  begin_with(0.5, 200);
  set_all(1, 2, kDown);
  EXPECT_EQ(decoded_for_a_verdict(), 100);
  const Json first = json();
  EXPECT_EQ(decoded_for_a_verdict(), 0);
  const std::string sound = read_file(directory().replays_file());
  for (std::size_t at = 0; at < sound.size(); at += 61) {
    std::string damaged = sound;
    damaged[at] ^= 0x10;
    write_file(directory().replays_file(), damaged);
    ASSERT_EQ(json(), first) << at;
  }
  write_file(directory().replays_file(), std::string(5000, 'x'));
  EXPECT_EQ(decoded_for_a_verdict(), 100);
  EXPECT_EQ(decoded_for_a_verdict(), 0);
}

TEST_F(ReplaysTest, ARecordHoldsOnlyForItsOwnPlan) {
  ReplayStore store(directory());
  ReplayedSegment replayed = store.find(2, 77);
  replayed.add(5, kNoLayer);
  store.put(replayed);
  store.save();
  EXPECT_EQ(store.find(2, 77).of(5), kNoLayer);
  EXPECT_EQ(store.find(2, 77).of(4), std::nullopt);
  EXPECT_EQ(store.find(2, 78).of(5), std::nullopt);
}

TEST_F(ReplaysTest, RoundsOnAirLeaveTheVerdictOnlyTheLatestSegments) {
  begin_with(0.5, 8, 6);
  for (std::uint32_t segment = 1; segment < 6; ++segment) set_all(1, segment, kDown);
  ReplayRounds rounds(directory().path());
  // Host 1 is silent about segments 2 and 3 for now.
  run->store({batch(0, 0), batch(1, 0), batch(0, 1), batch(1, 1), batch(0, 2), batch(0, 3)});
  rounds.next({});
  EXPECT_FALSE(exists(directory().replays_file()));
  run->store({batch(0, 4), batch(1, 4)});
  rounds.next({});
  EXPECT_EQ(decoded_for_a_verdict(), 2 * 4);

  const Json with_rounds = json();
  std::filesystem::remove(directory().replays_file());
  EXPECT_EQ(json(), with_rounds);
}

TEST_F(ReplaysTest, ALongRoundThatIsStoppedKeepsTheSegmentsThatItFinished) {
  begin_with(0, 200, 3);
  for (std::uint32_t segment = 0; segment < 3; ++segment) set_all(1, segment, kDown);
  run->store(batches);
  ReplayRounds rounds(directory().path());
  rounds.next({});
  const auto stop_after_a_save = [&](auto...) {
    if (exists(directory().replays_file())) throw MachineFailure("killed");
  };
  EXPECT_THROW(rounds.next({.most_waiting = 50, .progress = stop_after_a_save}), MachineFailure);
  EXPECT_EQ(decoded_for_a_verdict(), 200);
}

TEST_F(ReplaysTest, ARoundThatIsStoppedStoresNothingUnfinished) {
  begin_with(0, 5000, 1);
  set_all(1, 0, kDown);
  run->store(batches);
  ReplayRounds rounds(directory().path());
  rounds.next({});
  const auto stop = [](auto...) { throw MachineFailure("killed"); };
  EXPECT_THROW(rounds.next({.progress = stop}), MachineFailure);
  EXPECT_EQ(decoded_for_a_verdict(), 2500);
  EXPECT_THAT(reasons(), IsEmpty());
}

}  // namespace
}  // namespace layercast
