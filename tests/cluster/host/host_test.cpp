// The whole role, under a tower that tells the run and its time but airs nothing.
#include "cluster/host/host.h"

#include <gmock/gmock.h>

#include "cluster/collector/reporter.h"
#include "cluster/feed/feed_server.h"
#include "cluster/feed/host_feed.h"
#include "cluster/feed/timing.h"
#include "cluster/host/processes.h"
#include "support/lower_limit.h"
#include "support/small_run.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class HostTest : public testing::Test {
 protected:
  HostTest() { server.set_supply(Supply::kDirect); }

  void begin_run(Duration run_time) {
    known.offer(run.settings);
    known.learn({BootClock::now(), run_time, run_time}, BootClock::now());
  }

  [[nodiscard]] bool eventually(const std::function<bool()>& holds) {
    return cluster.loop.run_until(holds, kPatience);
  }

  [[nodiscard]] bool gets_ready() {
    return eventually(
        [&] { return host->status().ready && host->status().run == run.settings.id; });
  }

  // Both ends share the loop, so each has had as many turns to speak, however slow the machine is.
  [[nodiscard]] bool exchange_news() {
    int turns = 0;
    const Subscription counting = cluster.loop.every(kBeat, [&] { ++turns; });
    return eventually([&] { return turns == 6; });
  }

  // A host may be ready before it has made its spool.
  std::vector<Report> spooled(RunId id, std::uint32_t segment) const {
    try {
      return ReportStore(node.context.data_directory / kSpoolFile, ReportStore::Access::kReadOnly)
          .of_segment(id, segment);
    } catch (const MachineFailure&) {
      return {};
    }
  }

  SmallRun run{6, 2};
  TestCluster cluster;
  TestNode tower{cluster, "tower-1"};
  KnownRun known{tower.context,
                 {.run_began = [this] { server.begin_run(); }, .time_learnt = [] {}}};
  FeedServer server{tower.context, known};
  Subscription beats = cluster.loop.every(kBeat, [this] { server.beat(BootClock::now()); });
  TestNode node{cluster, "host-1"};
  std::unique_ptr<Role> host = start_host(node.context);
};

TEST_F(HostTest, ANewerRunGetsNewReceiversAndItsOwnIncarnation) {
  begin_run(-1h);
  ASSERT_TRUE(gets_ready());
  const auto first_receivers = receivers();

  run.settings.id = run.settings.serial = 78;
  run.settings.receivers_per_host = 3;
  begin_run(-1h);
  ASSERT_TRUE(gets_ready());
  EXPECT_EQ(receivers().size(), 3);
  for (const auto& [number, pid] : first_receivers) EXPECT_FALSE(exists(proc(pid, "stat")));

  ASSERT_TRUE(eventually([&] { return !spooled(78, kIncarnationRecord).empty(); }));
  const auto record = std::get<Incarnation>(unseal(spooled(78, kIncarnationRecord)[0]));
  EXPECT_EQ(record.first_segment, 0);
  EXPECT_EQ(record.previous, std::nullopt);
}

TEST_F(HostTest, AHostThatStartsAfterTheRunFilesItsRecord) {
  begin_run(run.scenario.deadline_of(run.scenario.segments));
  ASSERT_TRUE(gets_ready());
  // It may be ready before it knows the time, and until then has only enrolled.
  EXPECT_TRUE(eventually([&] {
    return std::ranges::any_of(spooled(77, kIncarnationRecord), [&](const Report& record) {
      return std::get<Incarnation>(unseal(record)).first_segment == run.scenario.segments;
    });
  }));
}

TEST_F(HostTest, AHostAnswersForItsTimeFromTheStartOfItsProcess) {
  host.reset();
  run.scenario.segments = 3;
  host = start_host(node.context, {.at = BootClock::now() - 1h});
  begin_run(run.scenario.deadline_of(run.scenario.segments));
  ASSERT_TRUE(gets_ready());
  ASSERT_TRUE(eventually([&] { return !spooled(77, kIncarnationRecord).empty(); }));
  EXPECT_EQ(std::get<Incarnation>(unseal(spooled(77, kIncarnationRecord)[0])).first_segment, 0);
}

TEST_F(HostTest, ItsParentLearnsHowFarItHasGot) {
  constexpr std::uint32_t kOnAir = 17;
  begin_run(run.scenario.start_of(kOnAir) + 1s);
  ASSERT_TRUE(eventually([&] {
    const auto record = read_progress(node.context.data_directory / kProgressFile);
    return record && record->progress.next_segment >= kOnAir;
  }));
  ASSERT_TRUE(exchange_news());
  host.reset();

  const HostFeed successor(node.context, {.run_began = [](const RunSettings& /*settings*/) {},
                                          .bundle_arrived = [](const Bundle& /*bundle*/) {}});
  ASSERT_TRUE(eventually([&] { return successor.clock().has_value(); }));
  ASSERT_TRUE(exchange_news());
  EXPECT_GE(successor.remembered_progress(), kOnAir);
}

TEST_F(HostTest, AHostThatEndsWithAnErrorSaysSoToItsSuccessor) {
  const Path progress = node.context.data_directory / kProgressFile;
  begin_run(-1h);
  ASSERT_TRUE(gets_ready());
  ASSERT_TRUE(eventually([&] { return read_progress(progress).has_value(); }));
  const auto fail = [&] {
    const std::unique_ptr<Role> failing = std::move(host);
    throw MachineFailure("it cannot go on");
  };
  EXPECT_THROW(fail(), MachineFailure);
  EXPECT_EQ(read_progress(progress)->death, Death::kFailed);
}

TEST_F(HostTest, TooLittleSharedMemoryIsAnObstacleThatNamesTheLimit) {
  run.scenario.budget = 100'000;
  {
    const LowerLimit small_files(RLIMIT_FSIZE, 16 << 20);
    begin_run(-1h);
    ASSERT_TRUE(eventually([&] { return !host->status().obstacle.empty(); }));
  }
  EXPECT_THAT(host->status().obstacle, HasSubstr("shared memory"));
  EXPECT_THAT(host->status().obstacle, HasSubstr("ulimit -f"));
  EXPECT_FALSE(host->status().ready);
  EXPECT_THAT(receivers(), testing::IsEmpty());

  EXPECT_TRUE(gets_ready());
}

TEST_F(HostTest, TooFewDescriptorsAreAnObstacleThatNamesTheLimit) {
  if (kSanitized) GTEST_SKIP() << "the sanitizers need descriptors of their own";
  begin_run(-1h);
  ASSERT_TRUE(gets_ready());
  ASSERT_TRUE(eventually([&] { return !spooled(77, kIncarnationRecord).empty(); }));
  ++run.settings.id;
  ++run.settings.serial;
  const LowerLimit no_descriptors(RLIMIT_NOFILE, 0);
  begin_run(-1h);
  ASSERT_TRUE(eventually([&] { return !host->status().obstacle.empty(); }));
  EXPECT_THAT(host->status().obstacle, HasSubstr("ulimit -n"));
}

}  // namespace
}  // namespace layercast
