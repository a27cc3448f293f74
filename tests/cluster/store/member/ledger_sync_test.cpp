// What becomes of records that only a ledger, or only an etcd, has.
#include <gmock/gmock.h>

#include <csignal>

#include "cluster/store/member/ledger_sync.h"
#include "cluster/store/store_cluster.h"
#include "core/scenario/load.h"
#include "results/format/compression.h"
#include "support/lower_limit.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using Member = StoreCluster::Member;
using testing::ElementsAre;
using testing::IsEmpty;

class LedgerSyncTest : public testing::Test {
 protected:
  LedgerSyncTest() { store.start_all(); }

  std::uint64_t begin_run(RunId id) {
    const RunSettings settings{
        .id = id,
        .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario};
    return store.await([&] { return client.begin_run(settings, kPatience).serial; });
  }
  void commit(std::uint64_t serial, const Plan& plan) {
    store.await([&] { client.commit(serial, plan, kPatience); });
  }
  std::vector<RunId> runs() {
    std::vector<RunId> ids;
    for (const KeptRun& run : store.await([&] { return client.runs(kPatience); })) {
      ids.push_back(run.id);
    }
    return ids;
  }
  void erase_oldest() {
    store.await([&] {
      const KeptRun run = client.runs(kPatience).front();
      client.erase(std::vector{Deletion{run.serial, run.id}}, kPatience);
    });
  }
  bool ledgers_agree() {
    const auto agree = [&] {
      return store.ledger(0) == store.ledger(1) && store.ledger(1) == store.ledger(2);
    };
    return store.loop().run_until(agree, kPatience);
  }

  // Starts all three on empty disks, and returns a copy of the first one's own.
  Path unmount_all() {
    EXPECT_TRUE(ledgers_agree());
    store.crash_all();
    Path own = store.copy_disk(0);
    for (const Member member : {0, 1, 2}) store.wipe(member);
    store.start_all();
    return own;
  }
  void rejoin_on(const Path& disk) {
    store.crash(0);
    store.rewind(0, disk);
    store.start_all();
  }

  StoreCluster store;
  StoreClient& client = store.client();
};

TEST_F(LedgerSyncTest, AMemberThatJoinsGivesTheStoreAllThatItLacks) {
  constexpr std::uint32_t kPlans = 130;  // More than a page.
  const std::uint64_t serial = begin_run(1);
  for (std::uint32_t segment = 0; segment < kPlans; ++segment) {
    commit(serial, proposal(segment, kFirst));
  }
  rejoin_on(unmount_all());
  EXPECT_THAT(runs(), ElementsAre(1));
  EXPECT_EQ(store.plans().size(), kPlans);
  EXPECT_TRUE(ledgers_agree());
}

TEST_F(LedgerSyncTest, AMemberThatJoinsKeepsAValueThatTheStoreOverrules) {
  store.commit(0, kFirst);
  const Path own = unmount_all();
  store.commit(0, kRival);
  rejoin_on(own);
  EXPECT_EQ(store.commit(0, kFirst), kRival);
  EXPECT_THAT(store.ledger(0),
              testing::Contains(testing::Pair(testing::StartsWith("unsettled/"),
                                              compress(serialize(proposal(0, kFirst))))));
}

TEST_F(LedgerSyncTest, ARunFromAnOldDiskTakesTheAirFromNoneAndIsBackWithTheNext) {
  store.gateway(0).transact({.puts = {{settings_prefix(std::uint64_t{1} << 50) + "0", "ahead"}}});
  commit(begin_run(1), proposal(0, kFirst));
  const Path own = unmount_all();
  const std::uint64_t on_air = begin_run(2);
  rejoin_on(own);
  EXPECT_THAT(runs(), ElementsAre(2));
  commit(on_air, proposal(0, kFirst, 2));

  begin_run(3);
  EXPECT_TRUE(ledgers_agree());
  EXPECT_THAT(runs(), ElementsAre(2, 1, 3));
  EXPECT_THAT(store.plans(1), ElementsAre(proposal(0, kFirst)));
}

TEST_F(LedgerSyncTest, ADeletedRunStaysAwayWhicheverDiskReturnsAndHowever) {
  commit(begin_run(1), proposal(0, kFirst));
  ASSERT_TRUE(ledgers_agree());
  store.crash_all();
  const Path stale = store.copy_disk(0);
  store.start_all();
  begin_run(2);
  erase_oldest();
  ASSERT_TRUE(ledgers_agree());
  const Records after = store.ledger(0);
  const auto expect_it_gone = [&] {
    EXPECT_THAT(runs(), ElementsAre(2));
    EXPECT_THAT(store.plans(1), IsEmpty());
    EXPECT_TRUE(ledgers_agree());
    EXPECT_EQ(store.ledger(0), after);
  };

  rejoin_on(stale);
  expect_it_gone();

  store.crash_all();
  store.rewind(0, stale);
  store.start_all();
  expect_it_gone();

  // The stale ledger fills the generation first.
  store.crash_all();
  store.rewind(0, stale);
  Ledger(store.disk(0) / "ledger.db").set_generation(std::uint64_t{1} << 50);
  store.start_all();
  expect_it_gone();

  // The store has the run, and only the member that joins knows of its deletion.
  store.crash_all();
  const Path fresh = store.copy_disk(0);
  for (const Member member : {0, 1, 2}) store.rewind(member, stale);
  store.start_all();
  rejoin_on(fresh);
  expect_it_gone();
}

TEST_F(LedgerSyncTest, ADeletionThatNobodyRecordedIsUndone) {
  store.commit(0, kFirst);
  EtcdGateway etcd = store.gateway(0);
  etcd.transact({.deletes = {with_prefix("plans/")}});
  EXPECT_TRUE(
      store.loop().run_until([&] { return etcd.count(with_prefix("plans/")) == 1; }, kPatience));
}

TEST_F(LedgerSyncTest, AStrandedMemberCopiesItsEtcdBeforeItEndsIt) {
  // The members' loop stands still meanwhile, so no ledger gets the plan.
  const std::string key = plans_prefix(1) + "0000000000";
  store.gateway(2).transact({.puts = {{key, compress(serialize(proposal(0, kFirst)))}}});
  for (const Member member : {0, 1}) {
    store.crash(member);
    store.wipe(member);
  }
  store.start_all();
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(LedgerSyncTest, ARescueHoldsOnToWhatTheDiskRefuses) {
  store.commit(0, kFirst);
  ASSERT_TRUE(ledgers_agree());
  const TemporaryDirectory disk;
  Ledger ledger(disk / "ledger.db");
  EtcdGateway etcd = store.gateway(0);
  LedgerSync sync(etcd, ledger);
  std::signal(SIGXFSZ, SIG_IGN);
  {
    const LowerLimit no_room(RLIMIT_FSIZE, file_size(disk / "ledger.db-wal"));
    for (bool over = false; !over;) over = sync.rescue();
  }
  EXPECT_EQ(ledger.count(client_keys()), 0);
  EXPECT_EQ(sync.take_unwritten(), store.ledger(0));
}

TEST_F(LedgerSyncTest, DamageInEveryLedgerCostsNoRecordThatOneHasWhole) {
  for (const std::uint32_t segment : {0, 1, 2}) store.commit(segment, kFirst);
  ASSERT_TRUE(ledgers_agree());
  for (const Member member : {0, 1, 2}) store.stop(member);
  for (const Member member : {0, 1, 2}) {
    const Path file = store.disk(member) / "ledger.db";
    std::string bytes = read_file(file);
    bytes.at(bytes.find(compress(serialize(proposal(member, kFirst))))) ^= 1;
    write_file(file, bytes);
  }
  store.start_all();
  for (const std::uint32_t segment : {0, 1, 2}) EXPECT_EQ(store.commit(segment, kRival), kFirst);
}

}  // namespace
}  // namespace layercast
