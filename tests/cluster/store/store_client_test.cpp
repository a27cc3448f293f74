#include "cluster/store/store_client.h"

#include <gmock/gmock.h>

#include <csignal>

#include "cluster/store/store_cluster.h"
#include "core/scenario/load.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

RunSettings settings_of(RunId id, std::size_t hint_bytes = 0) {
  return {.id = id,
          .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario,
          .planner_hint = std::string(hint_bytes, 'h')};
}

class StoreClientTest : public testing::Test {
 protected:
  StoreClientTest() { store.start_all(); }

  RunSettings begin_run(const RunSettings& settings) {
    return store.await([&] { return client.begin_run(settings, kPatience); });
  }
  Plan commit(std::uint64_t serial, const Plan& plan) {
    return store.await([&] { return client.commit(serial, plan, kPatience); });
  }
  std::vector<Plan> page(Range segments) {
    return store.await([&] { return client.plans(1, segments, kPatience).plans; });
  }
  std::vector<KeptRun> runs() {
    return store.await([&] { return client.runs(kPatience); });
  }
  void note_collected(const KeptRun& run) {
    store.await([&] { client.note_collected(run, kPatience); });
  }

  StoreCluster store;
  StoreClient& client = store.client();
};

TEST_F(StoreClientTest, TheFirstProposalIsThePlan) {
  EXPECT_EQ(commit(0, proposal(9, 1)), proposal(9, 1));
  EXPECT_EQ(commit(0, proposal(9, 2)), proposal(9, 1));
  commit(0, proposal(10, 2));
  commit(0, proposal(8, 2));
  commit(0, proposal(11, 3, /*run=*/2));
  EXPECT_THAT(page({9, 99}), ElementsAre(proposal(9, 1), proposal(10, 2)));
}

TEST_F(StoreClientTest, OneRunAloneBeginsRightAfterAnother) {
  const auto last_serial = [&] {
    return store.await([&] { return client.last_serial(kPatience); });
  };
  const auto begin_after = [&](RunId id, std::uint64_t last) {
    return store.await(
        [&] { return client.begin_run(settings_of(id), kPatience, 0, last).serial; });
  };
  EXPECT_EQ(last_serial(), 0);
  const std::uint64_t first = begin_after(1, 0);
  EXPECT_EQ(begin_after(1, 0), first);
  EXPECT_THROW(begin_after(2, 0), RunOvertaken);
  EXPECT_EQ(last_serial(), first);
  EXPECT_GT(begin_after(2, first), first);
}

TEST_F(StoreClientTest, PlansThatAreCommittedTogetherReplaceNone) {
  const auto together = [&](Range segments, std::uint64_t seed) {
    std::vector<Plan> plans;
    for (auto segment = segments.begin; segment < segments.end; ++segment)
      plans.push_back(proposal(segment, seed));
    return store.await([&] { return client.commit_together(0, plans, kPatience); });
  };
  EXPECT_EQ(together({10, 10 + PageSize::kMostRecords}, 1).size(), PageSize::kMostRecords);
  const auto overlap = together({8, 12}, 2);
  ASSERT_EQ(overlap.size(), 2);
  EXPECT_EQ(overlap.at(10).plan, proposal(10, 1));
  EXPECT_EQ(overlap.at(11).plan, proposal(11, 1));
  EXPECT_THAT(page({0, 11}), ElementsAre(proposal(10, 1)));
}

TEST_F(StoreClientTest, PlansComeInPagesThatStepOverGaps) {
  for (std::uint32_t segment = 0; segment < 300; segment += 2) store.commit(segment, kFirst);
  EXPECT_LE(page({0, 300}).size(), PageSize::kMostRecords);
  EXPECT_EQ(store.plans().size(), 150);
}

TEST_F(StoreClientTest, EveryConditionOfATransactionApplies) {
  EtcdGateway etcd = store.gateway(0);
  EXPECT_FALSE(etcd.transact({.present = {"a"}, .puts = {{"b", "1"}}}).written);
  EXPECT_TRUE(etcd.transact({.absent = {only("a")}, .puts = {{"a", {'\0', '\xff'}}}}).written);
  EXPECT_FALSE(etcd.transact({.absent = {only("b"), {"0", "b"}}, .puts = {{"a", "2"}}}).written);
  EXPECT_EQ(etcd.transact({.reads = {{"a", "c"}}}).records, (Records{{"a", {'\0', '\xff'}}}));
}

TEST_F(StoreClientTest, SettingsMayExceedEtcdsLimitForATransaction) {
  EXPECT_FALSE(client.newer_run(0, kPatience));
  const RunSettings begun = begin_run(settings_of(7, 4'000'000));
  EXPECT_EQ(serialize(client.newer_run(0, kPatience).value()), serialize(begun));
  EXPECT_FALSE(client.newer_run(begun.serial, kPatience));
}

TEST_F(StoreClientTest, AReplacedRunStaysWholeAndGetsNoMorePlans) {
  const RunSettings first = begin_run(settings_of(1));
  for (const std::uint32_t segment : {0, 1}) commit(first.serial, proposal(segment, 1));
  const RunSettings second = begin_run(settings_of(2));

  EXPECT_GT(second.serial, first.serial);
  EXPECT_EQ(client.newer_run(first.serial, kPatience).value().id, 2);
  EXPECT_THAT(runs(), ElementsAre(KeptRun{1, first.serial, 1, 2}, KeptRun{2, second.serial, 1}));
  EXPECT_EQ(serialize(client.settings_of(runs()[0], kPatience).value()), serialize(first));
  EXPECT_EQ(commit(first.serial, proposal(0, 2)), proposal(0, 1));
  EXPECT_THROW(commit(first.serial, proposal(2, 2)), StoreUnreachable);
}

TEST_F(StoreClientTest, ARunIsCollectedOnlyUntilItGainsAPlan) {
  const RunSettings run = begin_run(settings_of(1));
  commit(run.serial, proposal(0, 1));
  note_collected(runs()[0]);
  EXPECT_TRUE(runs()[0].collected);
  commit(run.serial, proposal(1, 1));
  EXPECT_FALSE(runs()[0].collected);
  EXPECT_EQ(runs()[0].copied_plans, 1);
}

TEST_F(StoreClientTest, ACopyOfItsPlansDoesNotMakeARunCollected) {
  commit(begin_run(settings_of(1)).serial, proposal(0, 1));
  const KeptRun run = runs()[0];
  store.await([&] { client.note_copied(run, kPatience); });
  EXPECT_FALSE(runs()[0].collected);
  EXPECT_EQ(runs()[0].copied_plans, 1);
}

TEST_F(StoreClientTest, ARunThatWasWholeIsNotCollectedOnceMorePlansTurnUp) {
  begin_run(settings_of(1));
  store.await([&] {
    client.note_collected(client.runs(kPatience).front(), kPatience);
    client.note_whole(1, kPatience);
  });
  EXPECT_TRUE(runs()[0].collected);
  store.gateway(0).transact({.puts = {{plans_prefix(1) + "0000000000", "from a disk"}}});
  EXPECT_FALSE(runs()[0].collected);
}

TEST_F(StoreClientTest, WholeRunsKeepTheOrderOfTheirNotesWhateverTheClocksSay) {
  for (const RunId id : {1, 2, 3}) begin_run(settings_of(id));
  const auto note_whole = [&](RunId id) { store.await([&] { client.note_whole(id, kPatience); }); };
  // From an operator whose clock is centuries ahead.
  store.gateway(0).transact({.puts = {{"whole/00000099999999999999/0000000000000002", "whole"}}});
  for (const RunId id : {1, 2, 9}) note_whole(id);

  const auto is = [](RunId id) { return testing::Field(&WholeRun::id, id); };
  EXPECT_THAT(store.await([&] { return client.whole_runs(kPatience); }),
              ElementsAre(is(2), is(1), is(9)));
  const std::vector<KeptRun> kept = runs();
  EXPECT_EQ(kept[0].whole_since, 0);
  EXPECT_EQ(kept[1].whole_since, 0);
  EXPECT_EQ(kept[2].whole_since, std::nullopt);
  note_whole(3);
  EXPECT_EQ(runs()[0].whole_since, 1);
  EXPECT_EQ(runs()[1].whole_since, 1);
}

TEST_F(StoreClientTest, TellsTheRunsThatAnotherReleaseBegan) {
  begin_run(settings_of(4));
  store.gateway(0).transact(
      {.puts = {{run_key(1), serialize(RunHeader{.id = 1})},
                {run_key(2), serialize(RunHeader{.id = 2, .release = "0.6.1"})},
                {run_key(3), serialize(RunHeader{.id = 3, .release = LAYERCAST_VERSION})}}});

  const auto is = [](bool other) { return testing::Field(&KeptRun::of_another_release, other); };
  EXPECT_THAT(runs(), ElementsAre(is(true), is(true), is(true), is(false)));
}

TEST_F(StoreClientTest, ARunOutlastsItsPlans) {
  const RunSettings first = begin_run(settings_of(1));
  commit(first.serial, proposal(0, 1));
  note_collected(runs()[0]);
  begin_run(settings_of(2));
  store.await([&] { client.erase(std::vector{Deletion{first.serial, 1, true}}, kPatience); });

  const KeptRun kept = runs()[0];
  EXPECT_EQ(kept.plans, 0);
  EXPECT_TRUE(kept.collected && kept.plans_dropped);
  EXPECT_TRUE(store.await([&] { return client.settings_of(kept, kPatience).has_value(); }));
  EXPECT_THROW(commit(first.serial, proposal(0, 2)), StoreUnreachable);
}

TEST_F(StoreClientTest, AnErasedRunLeavesNothingAndGetsNoSecondPlan) {
  const RunSettings first = begin_run(settings_of(1));
  commit(first.serial, proposal(0, 1));
  note_collected(runs()[0]);
  begin_run(settings_of(2));
  store.await([&] { client.erase(std::vector{Deletion{first.serial, 1}}, kPatience); });

  EXPECT_THAT(store.await([&] { return client.deletions(kPatience); }),
              ElementsAre(Deletion{first.serial, 1}));
  EXPECT_THAT(store.plans(), IsEmpty());
  EXPECT_THROW(commit(first.serial, proposal(0, 2)), StoreUnreachable);
  EXPECT_EQ(store.gateway(0).transact({.reads = {with_prefix("settings/")}}).records.size(), 1);
  // The second run's key and its settings, and the record of deletion.
  EXPECT_TRUE(store.loop().run_until([&] { return store.ledger(0).size() == 3; }, kPatience));
}

TEST_F(StoreClientTest, ARunBeginsAboveWhatAFailedStartLeftUnderAFastClock) {
  constexpr std::uint64_t kFarAhead = std::uint64_t{1} << 50;
  store.gateway(0).transact({.puts = {{run_key(kFarAhead), serialize(RunHeader{.id = 1})},
                                      {settings_prefix(kFarAhead + 1) + "000000", "a piece"},
                                      {settings_prefix(kFarAhead + 2) + "000000", "a piece"}}});
  EXPECT_EQ(begin_run(settings_of(2)).serial, kFarAhead + 3);
}

TEST_F(StoreClientTest, ARunBeginsAboveOneThatOnlyATowerKnows) {
  constexpr std::uint64_t kAhead = std::uint64_t{1} << 50;
  const RunSettings settings{
      .id = 1, .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario};
  EXPECT_GT(
      store.await([&] { return store.client().begin_run(settings, kPatience, kAhead); }).serial,
      kAhead);
}

TEST_F(StoreClientTest, SaysWhetherARunWasBegunAfterOneThatItLacks) {
  const auto news = [&](std::uint64_t known) {
    return store.await([&] { return client.news_for(known, kPatience); });
  };
  const std::uint64_t serial = begin_run(settings_of(1)).serial;
  EXPECT_EQ(news(serial).latest, RunId{1});
  EXPECT_FALSE(news(serial).newer);
  EXPECT_TRUE(news(serial - 1).newer);
  EXPECT_FALSE(news(serial + 1).latest);
  EXPECT_EQ(news(serial + 1).begun, serial);
  // This may be a backup, from before the run that it lacks.
  store.crash_all();
  store.start_all();
  EXPECT_EQ(news(serial).latest, RunId{1});
  EXPECT_EQ(news(serial + 1).begun, 0);
}

TEST_F(StoreClientTest, IsCutWithItsNodesNetwork) {
  Network network(store.loop(), store.keys());
  StoreClient own(store.layout(), store.keys(), &network);
  const auto commit_as_node = [&](std::uint64_t proposer) {
    return store.await([&] { return own.commit(0, proposal(0, proposer), kPatience).seed; });
  };
  network.set_cut(true);
  EXPECT_THROW(commit_as_node(kFirst), StoreUnreachable);
  EXPECT_THROW(own.newer_run(0, kPatience), StoreUnreachable);
  network.set_cut(false);
  EXPECT_EQ(commit_as_node(kRival), kRival);
}

TEST_F(StoreClientTest, ARunThatARewoundDiskBringsBackStaysReplaced) {
  const RunSettings first = begin_run(settings_of(1));
  store.crash_all();
  const Path during_the_first = store.copy_disk(0);
  store.start_all();
  commit(first.serial, proposal(0, 1));
  begin_run(settings_of(2));
  store.crash_all();
  store.rewind(0, during_the_first);
  store.start_all();
  EXPECT_EQ(client.newer_run(0, kPatience).value().id, 2);
  EXPECT_THROW(commit(first.serial, proposal(1, 2)), StoreUnreachable);
}

TEST_F(StoreClientTest, BeginningARunAgainKeepsItsPlans) {
  commit(begin_run(settings_of(1)).serial, proposal(0, 1));
  EXPECT_EQ(commit(begin_run(settings_of(1)).serial, proposal(0, 2)).seed, 1);
}

TEST_F(StoreClientTest, SerialsGrowEvenIfEveryDiskIsWiped) {
  const RunSettings first = begin_run(settings_of(1));
  store.crash_all();
  for (const StoreCluster::Member member : {0, 1, 2}) store.wipe(member);
  store.start_all();
  EXPECT_GT(begin_run(settings_of(2)).serial, first.serial);
}

TEST_F(StoreClientTest, GetsPastAnyPausedMember) {
  for (const StoreCluster::Member member : {0, 1, 2}) {
    store.signal_etcd(member, SIGSTOP);
    EXPECT_EQ(store.commit(member, 1), 1);
    store.signal_etcd(member, SIGCONT);
  }
}

TEST_F(StoreClientTest, WaitsBeyondItsLimitForADistantStore) {
  const auto signal_all = [&](int number) {
    for (const StoreCluster::Member member : {0, 1, 2}) store.signal_etcd(member, number);
  };
  client.set_round_trip(kPatience / 4);
  signal_all(SIGSTOP);
  const Subscription thaw = store.loop().after(1500ms, [&] { signal_all(SIGCONT); });
  EXPECT_EQ(store.commit(0, kFirst, 1s), kFirst);
}

TEST_F(StoreClientTest, WithoutAQuorumNothingIsPromised) {
  store.crash(1);
  store.crash(2);
  EXPECT_THROW(store.commit(0, 1, 1s), StoreUnreachable);
}

// Release 0.2.0 talks to etcd alone, so no handshake would stop it.
TEST_F(StoreClientTest, AnOlderClientFindsTheStoreClosed) {
  EXPECT_FALSE(store.gateway(0).transact({.present = {"open"}, .puts = {{"runs/1", ""}}}).written);
}

TEST_F(StoreClientTest, NamesTheVersionOfAStoreThatIsClosedToIt) {
  store.gateway(0).transact({.puts = {{"open/0.4.0", "1"}}, .deletes = {only(kOpenKey)}});
  EXPECT_THAT([&] { client.runs(std::chrono::seconds(3)); },
              testing::ThrowsMessage<StoreUnreachable>(testing::HasSubstr("version 0.4.0")));
}

TEST_F(StoreClientTest, AnotherClustersKeysAreRefused) {
  const TestCluster other;
  Keys stranger = other.directory.keys_of(kOperator);
  EXPECT_THROW(store.gateway(0, stranger).status(), EtcdFailure);
  stranger.authority = store.keys().authority;
  EXPECT_THROW(store.gateway(0, stranger).status(), EtcdFailure);

  Keys distrustful = store.keys();
  distrustful.authority = other.directory.keys_of(kOperator).authority;
  EXPECT_THROW(store.gateway(0, distrustful).status(), EtcdFailure);
}

}  // namespace
}  // namespace layercast
