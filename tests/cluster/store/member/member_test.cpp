#include "cluster/store/member/member.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <csignal>

#include "cluster/store/etcd/process.h"
#include "cluster/store/member/ledger.h"
#include "cluster/store/member/ledger_sync.h"
#include "cluster/store/member/ledger_upload.h"
#include "cluster/store/store_cluster.h"
#include "results/format/compression.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using Member = StoreCluster::Member;
using testing::HasSubstr;

class StoreTest : public testing::Test {
 protected:
  StoreTest() { store.start_all(); }

  // Leaves the member running.
  Path take_copy(Member member) {
    store.crash(member);
    Path copy = store.copy_disk(member);
    store.start_all();
    return copy;
  }

  // Stops all, with ledgers of one generation that hold these proposers' plans for two segments.
  void plant(const std::array<std::optional<std::uint64_t>, kStores>& proposers) {
    store.crash_all();
    for (const Member member : {0, 1, 2}) {
      store.wipe(member);
      make_directory(store.disk(member));
      Ledger ledger(store.disk(member) / "ledger.db");
      ledger.set_generation(5);
      for (const std::uint32_t segment : {0, 1}) {
        if (!proposers[member]) continue;
        ledger.write({{"plans/0000000000000001/000000000" + std::to_string(segment),
                       compress(serialize(proposal(segment, *proposers[member])))}});
      }
    }
  }

  StoreCluster store;
};

TEST_F(StoreTest, EachMemberInTurnIsWipedAndRejoinsAsALearner) {
  store.commit(0, kFirst);
  for (const Member member : {0, 1, 2}) {
    store.crash(member);
    store.wipe(member);
    store.commit(1 + member, kFirst);
    store.start_all();
    EXPECT_GE(store.counter(member, "store_joins_total"), 1);
  }
  for (const std::uint32_t segment : {0, 1, 2, 3}) EXPECT_EQ(store.commit(segment, kRival), kFirst);
}

// With their old flags, the two that never saw the plan would elect a leader and commit another.
TEST_F(StoreTest, ARewoundMemberAndALaggingOneCannotOutvoteTheLastCopyOfAPlan) {
  const Path before_the_plan = take_copy(1);
  store.crash(2);
  store.commit(0, kFirst);
  store.crash_all();
  store.rewind(1, before_the_plan);
  store.start(1);
  store.start(2);
  EXPECT_THROW(store.commit(0, kRival, 2s), StoreUnreachable);

  store.start(0);
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(StoreTest, EitherDiskOfAQuorumIsEnough) {
  for (const Member lost : {0, 1}) {
    store.crash(2);
    store.commit(lost, kFirst);
    store.crash_all();
    store.wipe(lost);
    store.wipe(2);
    store.start_all();
    EXPECT_EQ(store.commit(lost, kRival), kFirst);
  }
}

TEST_F(StoreTest, AValueThatNobodyConfirmedLosesToOneOfALaterGeneration) {
  store.commit(0, kRival);
  store.crash_all();
  const Path overruled = store.copy_disk(0);
  for (const Member member : {0, 1, 2}) store.wipe(member);
  store.start_all();
  store.commit(0, kFirst);
  store.crash_all();
  store.rewind(0, overruled);
  store.start_all();
  EXPECT_EQ(store.commit(0, kRival), kFirst);
  EXPECT_EQ(store.ledger(0), store.ledger(1));
}

TEST_F(StoreTest, WithinAGenerationTheValueOfTwoLedgersStandsWhicheverTheyAre) {
  for (const Member odd : {0, 1, 2}) {
    std::array<std::optional<std::uint64_t>, kStores> proposers{kFirst, kFirst, kFirst};
    proposers[odd] = kRival;
    plant(proposers);
    store.start_all();
    for (const std::uint32_t segment : {0, 1}) EXPECT_EQ(store.commit(segment, kRival), kFirst);
  }
}

TEST_F(StoreTest, ASegmentThatTheLedgersCannotSettleGetsNoPlanAndLosesNeither) {
  plant({kRival, std::nullopt, kFirst});
  for (int rebuild = 0; rebuild < 2; ++rebuild) {
    store.start_all();
    EXPECT_THROW(store.commit(0, kRival), DamagedFile);
    EXPECT_EQ(store.commit(2, kFirst), kFirst);
    EXPECT_THAT(store.plans(), testing::ElementsAre(proposal(2, kFirst)));
    EXPECT_EQ(store.gateway(0).count(with_prefix("unsettled/")), 4);
    store.crash_all();
  }
}

TEST_F(StoreTest, AValueFromAJoinThatWasCutShortRanksByItsOwnGeneration) {
  store.commit(0, kFirst);
  const TemporaryDirectory half_joined;
  for (const std::uint64_t generation : {0, 4, 5}) {
    const Path disk = half_joined / std::to_string(generation);
    make_directory(disk);
    Ledger ledger(disk / "ledger.db");
    ledger.set_generation(generation);
    EtcdGateway etcd = store.gateway(0);
    LedgerSync sync(etcd, ledger);
    sync.set_joining(6);
    for (bool over = false; !over;) over = sync.compare();
  }
  for (const char* generation : {"0", "4", "5"}) {
    plant({std::nullopt, kRival, std::nullopt});
    store.rewind(0, half_joined / generation);
    store.start_all();
    EXPECT_EQ(store.commit(0, kRival), kFirst) << generation;
  }
}

TEST_F(StoreTest, OnlyWhatNeedsOlderPlansWaitsForThem) {
  for (const std::uint32_t segment : {0, 7}) store.commit(segment, kFirst);
  store.gateway(0).transact({.puts = {{unfilled_key(plans_prefix(1) + "0000000007"), ""}}});
  EXPECT_EQ(store.commit(7, kRival), kFirst);
  EXPECT_EQ(store.commit(8, kFirst), kFirst);
  EXPECT_THROW(store.commit(0, kRival, 500ms), StoreUnreachable);
  EXPECT_THROW(store.commit(6, kRival, 500ms), StoreUnreachable);
  EXPECT_THROW(store.await([&] { store.client().plans(1, {0, 9}, 500ms); }), StoreUnreachable);
  const std::vector<Deletion> deletions{{.id = 1, .only_plans = true}};
  EXPECT_THROW(store.await([&] { store.client().erase(deletions, 500ms); }), StoreUnreachable);
  EXPECT_NO_THROW(store.await([&] { store.client().runs(60s); }));
  store.await([&] { EXPECT_EQ(store.client().count_plans(1, 60s), 9); });
  store.gateway(0).transact({.deletes = {unfilled_keys()}});
  store.await([&] { EXPECT_EQ(store.client().count_plans(1, 60s), 3); });
  EXPECT_EQ(store.commit(6, kFirst), kFirst);
}

TEST_F(StoreTest, ALongRunLosesNoOlderPlanToACrashDuringItsRebuild) {
  constexpr std::uint32_t kPlans = kNewestPlans + 300;
  // The first ledger lacks segment 2, and is outvoted on segments 0 and 1.
  plant({kRival, kFirst, kFirst});
  for (const Member member : {0, 1, 2}) {
    Records plans;
    for (std::uint32_t segment = member == 0 ? 3 : 2; segment < kPlans; ++segment) {
      plans[fmt::format("{}{:010}", plans_prefix(1), segment)] =
          compress(serialize(proposal(segment, kFirst)));
    }
    Ledger(store.disk(member) / "ledger.db").write(plans);
    store.start(member);
  }
  EXPECT_EQ(store.commit(kPlans, kFirst), kFirst);
  store.crash_all();
  store.start_all();
  for (const std::uint32_t segment : {0U, 1U, 2U, 299U, 300U, kPlans}) {
    EXPECT_EQ(store.commit(segment, kRival), kFirst) << segment;
  }
  EXPECT_EQ(store.plans().size(), kPlans + 1);
}

TEST_F(StoreTest, EtcdsWordAloneCommitsNothing) {
  // The members' loop stands still, so their etcds answer and their ledgers do not.
  EXPECT_THROW(store.client().commit(0, proposal(0, kFirst), 1s), StoreUnreachable);
  EXPECT_EQ(store.gateway(0).count(with_prefix("plans/")), 1);
}

TEST_F(StoreTest, ALedgerCatchesUpOnWhatNobodyAskedItToSync) {
  for (const std::uint32_t segment : {0, 2}) store.commit(segment, kFirst);
  store.gateway(0).transact({.puts = {{"plans/0000000000000001/0000000001", "between"}}});
  EXPECT_TRUE(store.loop().run_until([&] { return store.ledger(2).size() == 3; }, kPatience));
}

TEST_F(StoreTest, EtcdsOutputIsBounded) {
  const Path output = store.disk(0) / "etcd.log";
  resize_file(output, 2 << 20);
  EXPECT_TRUE(store.loop().run_until([&] { return file_size(output) < 1 << 20; }, kPatience));
}

TEST_F(StoreTest, ALoneSurvivorGivesUpItsEtcdForARebuild) {
  store.commit(0, kFirst);
  store.crash(0);
  store.crash(2);
  store.start_all();
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(StoreTest, ASecondMemberDiesDuringARejoin) {
  store.crash(2);
  store.wipe(2);
  store.commit(0, kFirst);
  store.start(2);
  ASSERT_TRUE(store.loop().run_until([&] { return store.etcd_pid(2) != 0; }, kPatience));
  store.crash(1);
  store.wipe(1);
  store.start(1);
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(StoreTest, TheOnlyCopyOfAPlanSurvivesCrashesAllThroughARebuild) {
  store.crash(0);
  store.commit(0, kFirst);
  store.crash_all();
  store.wipe(1);
  for (const Duration time : {20ms, 100ms, 250ms, 400ms, 600ms}) {
    for (const Member member : {0, 1, 2}) store.start(member);
    store.let_pass(time);
    store.crash_all();
  }
  store.start_all();
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(StoreTest, ALongLogFromBeforeARebuildLosesToAShortOneFromAfterIt) {
  for (std::uint32_t segment = 0; segment < 50; ++segment) store.commit(segment, kFirst);
  store.crash_all();
  const Path long_log = store.copy_disk(0);
  store.start_all();
  store.commit(50, kFirst);
  store.crash_all();
  store.rewind(0, long_log);
  store.start_all();
  for (const std::uint32_t segment : {0, 49, 50}) EXPECT_EQ(store.commit(segment, kRival), kFirst);
}

TEST_F(StoreTest, AMemberThatIsCutOffIsAwaited) {
  store.commit(0, kFirst);
  store.set_cut(0, true);
  store.let_pass(200ms);
  store.crash(1);
  store.start(1);
  EXPECT_THROW(store.commit(1, kRival, 2s), StoreUnreachable);

  store.set_cut(0, false);
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(StoreTest, TheEtcdOfAMemberThatIsCutOffStaysFrozenAfterAPause) {
  const auto is_frozen = [&] {
    return read_file("/proc/" + std::to_string(store.etcd_pid(0)) + "/stat").find(") T ") !=
           std::string::npos;
  };
  store.set_cut(0, true);
  ASSERT_TRUE(store.loop().run_until(is_frozen, kPatience));
  store.signal_etcd(0, SIGCONT);
  EXPECT_TRUE(store.loop().run_until(is_frozen, kPatience));
}

TEST_F(StoreTest, AnEtcdThatDiesOrHangsIsReplaced) {
  store.commit(0, kFirst);
  for (const int signal : {SIGKILL, SIGSTOP}) {
    const pid_t old = store.etcd_pid(0);
    store.signal_etcd(0, signal);
    EXPECT_TRUE(store.loop().run_until(
        [&] { return store.etcd_pid(0) != old && store.etcd_pid(0) != 0; }, kPatience));
    store.start_all();
  }
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(StoreTest, AnOrderlyStopLeavesLittleOnTheDisk) {
  store.commit(0, kFirst);
  for (const Member member : {0, 1, 2}) store.stop(member);
  EXPECT_FALSE(exists(store.disk(0) / "etcd-scratch"));
  store.start_all();
  EXPECT_EQ(store.commit(0, kRival), kFirst);
}

TEST_F(StoreTest, ADamagedDiskIsSetAsideAndCountsAsEmpty) {
  store.commit(0, kFirst);
  store.crash_all();
  write_file(store.disk(0) / "ledger.db", "scribble");
  store.start_all();
  EXPECT_EQ(store.commit(0, kRival), kFirst);
  EXPECT_EQ(read_file(store.disk(0) / "ledger.db.damaged"), "scribble");
}

// After 7,000 entries etcd has dropped the start of its log, and sends a learner a snapshot.
TEST_F(StoreTest, ADiskFilledFromASnapshotCanRebuildTheStore) {
  constexpr std::uint32_t kWriters = 32;
  constexpr std::uint32_t kRecordsEach = 260;
  const auto write = [&](std::uint32_t writer) {
    StoreClient client(store.layout(), store.keys());
    for (std::uint32_t i = 0; i < kRecordsEach; ++i) {
      client.commit(0, proposal(i % 8 * kWriters + writer, kFirst), kPatience);
    }
  };
  store.await([&] {
    std::vector<std::future<void>> writers(kWriters);
    for (std::uint32_t i = 0; i < kWriters; ++i) writers[i] = std::async(write, i);
    for (std::future<void>& writer : writers) writer.get();
  });
  store.crash(0);
  store.wipe(0);
  store.start_all();
  store.crash_all();
  store.wipe(1);
  store.wipe(2);
  store.start_all();
  EXPECT_EQ(store.plans().size(), 8 * kWriters);
}

TEST(StoreStart, NamesATakenPortAndGoesOnOnceItIsFree) {
  StoreCluster store;
  Descriptor squatter(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      AF_INET, htons(store.node(0).port(Port::kEtcdClient)), {htonl(INADDR_LOOPBACK)}};
  const int yes = 1;
  setsockopt(squatter.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  ASSERT_EQ(bind(squatter.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  ASSERT_EQ(listen(squatter.get(), 0), 0);
  for (const Member member : {0, 1, 2}) store.start(member);
  store.loop().run_until([&] { return !store.status(0).obstacle.empty(); }, kPatience);
  EXPECT_THAT(store.status(0).obstacle, HasSubstr("address already in use"));

  squatter = Descriptor();
  store.start_all();
  EXPECT_EQ(store.status(0).obstacle, "");
}

TEST(StoreStart, GivesANewEtcdNoExperimentalFlag) {
  for (const char* version :
       {"etcd Version: 3.6.4", "etcd Version: 3.7.0", "etcd Version: 3.40.1"}) {
    const EtcdFlags flags = tuning_flags(version);
    EXPECT_TRUE(flags.contains("peer-skip-client-san-verification"));
    for (const auto& [name, value] : flags) EXPECT_FALSE(name.starts_with("experimental")) << name;
  }
}

TEST(StoreStart, LeavesAFolderAloneThatOnlyHasEtcdsName) {
  StoreCluster store;
  make_directory(store.disk(0) / "etcd" / "notes");
  store.start_all();
  EXPECT_TRUE(exists(store.disk(0) / "etcd" / "notes"));
}

TEST(StoreStart, IgnoresEtcdsVariables) {
  setenv("ETCD_NAME", "another", /*replace=*/1);
  StoreCluster store;
  store.start_all();
  EXPECT_EQ(store.commit(0, kFirst), kFirst);
}

}  // namespace
}  // namespace layercast
