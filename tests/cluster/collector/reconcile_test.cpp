#include <gmock/gmock.h>

#include <set>

#include "cluster/collector/fixtures.h"
#include "cluster/collector/retention.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(Collectors, ReportsReachEveryCollectorAndTheOperatorOnce) {
  start_all();
  RunningReporter first(cluster, "host-1");
  RunningReporter second(cluster, "host-2");
  const RunningMirror operators(cluster);
  for (RunningReporter* host : {&first, &second}) {
    host->reporter->begin(kRun, 0);
    host->report({0, 600});
  }

  ASSERT_TRUE(eventually([&] { return count(operators.mirror.holdings()) == 1202; }));
  EXPECT_TRUE(eventually([&] { return operators.mirror.all_acknowledged(); }));
  EXPECT_EQ(on_disk(operators.folder / "outcomes.db"), 1202);
  for (std::size_t i = 0; i < kCollectors; ++i) {
    EXPECT_TRUE(eventually([&] { return on_disk(file_of(i)) == 1202; }));
  }
}

TEST_F(Collectors, ForgetOnlyRunsThatHaveExpired) {
  constexpr RunId kNeverCollected = 1;
  constexpr RunId kLast = 7;
  const auto runs_in = [](const Path& file) {
    const std::vector<RunId> runs = ReportStore(file, ReportStore::Access::kReadOnly).runs();
    return std::set(runs.begin(), runs.end());
  };
  start_all();
  RunningReporter host(cluster, "host-1");
  Network operators(cluster.loop, cluster.directory.keys_of(kOperator));
  for (RunId run = kNeverCollected; run <= kLast; ++run) {
    // It misses the news, and comes back with runs that the others have forgotten.
    if (run == kLast - 1) collectors[2].reset();
    host.reporter->begin(run, 0);
    host.report({0, 2});
    ASSERT_TRUE(acknowledged(host));
    if (run < kLast - 1) continue;
    announce_expired(cluster.loop, operators, cluster.layout(), std::vector{run - 4}, kPatience);
  }
  start(2);

  const std::set<RunId> kept{kNeverCollected, 4, 5, 6, 7};
  for (std::size_t i = 0; i < kCollectors; ++i) {
    EXPECT_TRUE(eventually([&] { return runs_in(file_of(i)) == kept; })) << i;
  }
  EXPECT_TRUE(eventually([&] { return runs_in(spool_file()) == std::set{kLast}; }));
}

TEST_F(Collectors, OneDiskIsNoAcknowledgementButTheOperatorStillGetsItsReports) {
  start(0);
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 3});
  const RunningMirror operators(cluster);

  ASSERT_TRUE(eventually([&] { return count(operators.mirror.holdings()) == 4; }));
  EXPECT_EQ(host.reporter->unacknowledged(), 4);
  EXPECT_FALSE(operators.mirror.all_acknowledged());

  start(2);
  EXPECT_TRUE(acknowledged(host));
  EXPECT_EQ(on_disk(file_of(2)), 4);
  EXPECT_TRUE(eventually([&] { return operators.mirror.all_acknowledged(); }));
}

TEST_F(Collectors, TheOperatorHasAllOnlyOnceTwoHaveSpokenAndItsDiskHasWhatTheyHold) {
  start(0);
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 3});
  const RunningMirror operators(cluster);
  ASSERT_TRUE(eventually([&] { return count(operators.mirror.holdings()) == 4; }));
  EXPECT_FALSE(operators.mirror.has_all());

  start(1);
  host.report({3, 2000});
  ASSERT_TRUE(acknowledged(host));
  const RunningMirror late(cluster);
  ASSERT_TRUE(eventually([&] { return late.mirror.has_all(); }));
  EXPECT_EQ(on_disk(late.folder / "outcomes.db"), 2001);

  EXPECT_FALSE(late.mirror.has_all_of_three());
  start(2);
  EXPECT_TRUE(eventually([&] { return late.mirror.has_all_of_three(); }));
}

TEST_F(Collectors, TheOperatorTurnsToAnotherWhenOneOffersAndNeverDelivers) {
  make_directory(file_of(2).parent_path());
  ReportStore(file_of(2), ReportStore::Access::kReadWrite).add(std::vector{report_of(0, 0)});
  Offer offer;
  offer.held.add(report_of(0, 0).key);
  TestNode stuck(cluster, "collector-1");
  std::unique_ptr<Link> link;
  const Subscription service = stuck.context.network.serve(kTakeService, [&](auto accepted) {
    if (accepted->peer() == kOperator) link = std::move(accepted);
  });
  const Subscription offers = cluster.loop.every(100ms, [&] {
    if (link) link->send(serialize(offer));
  });
  const RunningMirror operators(cluster);
  ASSERT_TRUE(eventually([&] { return link != nullptr; }));
  start(2);
  EXPECT_TRUE(eventually([&] { return count(operators.mirror.holdings()) == 1; }));
}

TEST_F(Collectors, ABatchTellsHowLongEarlierOnesWaited) {
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 3});
  ASSERT_TRUE(acknowledged(host));
  host.report({3, 4});
  ASSERT_TRUE(acknowledged(host));

  const ReportStore spool(spool_file(), ReportStore::Access::kReadOnly);
  EXPECT_EQ(std::get<Batch>(unseal(spool.of_segment(kRun, 3).at(0))).acknowledgement_times.count(),
            3);
}

// S553.
TEST_F(Collectors, TenTimesTheMarksMakeNoLongerList) {
  start_all();
  RunningReporter host(cluster, "host-1");
  const RunningMirror operators(cluster);
  host.reporter->begin(kRun, 0);
  const auto listed_after = [&](Range segments) {
    for (auto segment = segments.begin; segment < segments.end; ++segment) {
      host.report(Range::only(segment));
      host.reporter->mark_reading(kRun, {BootClock::now()});
      host.reporter->mark_frozen(Range::only(segment));
      host.reporter->mark_unsaved(kRun, 1, Range::only(segment), segment, /*has_ended=*/true);
    }
    EXPECT_TRUE(
        eventually([&] { return count(operators.mirror.holdings()) == 4 * segments.end + 1; }));
    return serialize(Inventory{{{kRun, operators.mirror.holdings()}}}).size();
  };
  const std::size_t early = listed_after({0, 10});
  EXPECT_EQ(listed_after({10, 100}), early);
  const ReportStore copy(operators.folder / "outcomes.db", ReportStore::Access::kReadOnly);
  EXPECT_EQ(copy.of_segment(kRun, kFirstReading).size(), 100);
  EXPECT_EQ(incarnations_in(copy, kRun).size(), 201);
  EXPECT_TRUE(copy.checked_segment(kRun, kIncarnationRecord).as_listed);
}

// V26.
TEST_F(Collectors, ASuccessorOwesWhatItFindsInTheSpool) {
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 20});
  ASSERT_TRUE(eventually([&] { return on_disk(spool_file()) == 21; }));
  host.reporter.emplace(host.context);
  EXPECT_FALSE(host.reporter->has_delivered_all());
  ASSERT_TRUE(eventually([&] { return host.reporter->unacknowledged() == 21; }));
  start(0);
  start(1);
  ASSERT_TRUE(eventually([&] { return host.reporter->has_delivered_all(); }));
  EXPECT_EQ(on_disk(file_of(0)) + on_disk(file_of(1)), 42);
}

// S481.
TEST_F(Collectors, ASuccessorReportsTheDraftsThatGotNoBatch) {
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  for (const std::uint32_t segment : {0, 1, 2}) host.reporter->save_draft(batch_of(segment));
  host.report({0, 1});
  ASSERT_TRUE(eventually([&] {
    const auto found = read_progress(cluster.root / "host-1" / kProgressFile);
    return found && found->progress.unsealed == Range{1, 3};
  }));
  host.reporter.emplace(host.context);
  ASSERT_TRUE(eventually([&] { return on_disk(file_of(0)) == 4; }));

  const ReportStore store(file_of(0), ReportStore::Access::kReadOnly);
  for (const std::uint32_t segment : {0, 1, 2}) {
    const auto batch = std::get<Batch>(unseal(store.of_segment(kRun, segment).at(0)));
    EXPECT_EQ(batch.is_draft, segment > 0);
    EXPECT_EQ(batch.incarnation, records_in(file_of(0)).at(0).id);
    EXPECT_EQ(batch.outcomes, batch_of(segment).outcomes);
  }
}

TEST_F(Collectors, TheWaitsOfOneRunAreNotToldInTheNext) {
  start_all();
  RunningReporter host(cluster, "host-1");
  for (const RunId run : {kRun - 1, kRun}) {
    host.reporter->begin(run, 0);
    host.report({0, 1});
    ASSERT_TRUE(acknowledged(host));
  }
  const ReportStore spool(spool_file(), ReportStore::Access::kReadOnly);
  EXPECT_EQ(std::get<Batch>(unseal(spool.of_segment(kRun, 0).at(0))).acknowledgement_times.count(),
            0);
}

TEST_F(Collectors, ARestartedHostSendsWhatItsLastIncarnationCouldNot) {
  {
    RunningReporter host(cluster, "host-1");
    host.reporter->begin(kRun, 0);
    host.report({0, 5});
    ASSERT_TRUE(eventually([&] { return on_disk(spool_file()) == 6; }));
  }
  const RunningReporter host(cluster, "host-1");
  start_all();
  EXPECT_TRUE(eventually([&] { return on_disk(file_of(1)) == 6; }));
}

TEST_F(Collectors, EachIncarnationNamesTheLastAndHowItEnded) {
  start_all();
  const auto live = [&](Range segments, bool fails) {
    RunningReporter host(cluster, "host-1");
    host.reporter->begin(kRun, segments.begin);
    host.report(segments);
    ASSERT_TRUE(acknowledged(host));
    if (fails) host.reporter->note_failure();
  };
  live({0, 4}, true);
  live({6, 6}, false);
  live({9, 12}, true);
  std::filesystem::remove_all(cluster.root / "host-1");
  live({15, 16}, false);

  ASSERT_TRUE(eventually([&] { return on_disk(file_of(0)) == 12; }));
  const std::vector<Incarnation> chain = records_in(file_of(0));
  EXPECT_EQ(chain.at(0).previous, std::nullopt);
  EXPECT_EQ(chain.at(1).previous, (Incarnation::Previous{chain[0].id, 4, Death::kFailed}));
  EXPECT_EQ(chain.at(2).previous, (Incarnation::Previous{chain[1].id, 6, Death::kKilled}));
  EXPECT_EQ(chain.at(3).previous, std::nullopt);
}

TEST_F(Collectors, AHostNamesOnlyThoseThatItHasHeardAllTheWhile) {
  start(0);
  start(2);
  RunningReporter host(cluster, "host-1");
  const Instant before = BootClock::now();
  const auto hears = [&](CollectorSet some) {
    host.reporter->listen();
    return host.reporter->heard_since(BootClock::now()) == some;
  };
  ASSERT_TRUE(eventually([&] { return hears(0b101); }));
  EXPECT_EQ(host.reporter->heard_since(before), 0);
  collectors[0].reset();
  EXPECT_TRUE(eventually([&] { return hears(0b100); }));
}

TEST_F(Collectors, AWipedCollectorAnswersTheOperatorOnlyOnceItHasCaughtUp) {
  start_all();
  {
    RunningReporter host(cluster, "host-1");
    host.reporter->begin(kRun, 0);
    host.report({0, 2000});
    ASSERT_TRUE(acknowledged(host));
  }
  collectors[0].reset();
  std::filesystem::remove_all(cluster.root / name(0));
  start(0);
  Caller operators(cluster, kOperator, kTakeService);

  ASSERT_TRUE(eventually([&] { return !operators.heard.empty(); }));
  EXPECT_EQ(count(std::get<Offer>(operators.heard[0]).held.of_run(kRun)), 2001);
  EXPECT_TRUE(collectors[0]->role->status().ready);
}

TEST_F(Collectors, AHostMakesALostCopyAgainOnARewoundDisk) {
  start(0);
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 2});
  ASSERT_TRUE(eventually([&] { return on_disk(file_of(0)) == 3; }));
  collectors[0].reset();
  std::filesystem::copy(cluster.root / name(0), cluster.root / "old");
  start(0);
  host.report({2, 9});
  ASSERT_TRUE(eventually([&] { return on_disk(file_of(0)) == 10; }));

  collectors[0].reset();
  std::filesystem::remove_all(cluster.root / name(0));
  std::filesystem::rename(cluster.root / "old", cluster.root / name(0));
  ASSERT_EQ(on_disk(file_of(0)), 3);
  start(0);
  EXPECT_TRUE(eventually([&] { return on_disk(file_of(0)) == 10; }));
}

TEST_F(Collectors, AnOldRunLeavesTheSpoolOnlyWhenEveryCollectorHasIt) {
  constexpr RunId kNextRun = kRun + 1;
  start(0);
  start(1);
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 5});
  host.reporter->begin(kNextRun, 0);
  host.report({0, 2});
  ASSERT_TRUE(acknowledged(host));
  EXPECT_EQ(on_disk(spool_file()), 6);

  start(2);
  ASSERT_TRUE(eventually([&] { return on_disk(spool_file()) == 0; }));
  EXPECT_EQ(on_disk(file_of(2)), 6);
  EXPECT_EQ(on_disk(spool_file(), kNextRun), 3);

  const RunningMirror operators(cluster, kNextRun);
  ASSERT_TRUE(eventually([&] { return count(operators.mirror.holdings()) == 3; }));
  EXPECT_EQ(on_disk(operators.folder / "outcomes.db", kRun), 0);
}

TEST_F(Collectors, ARepeatChangesNothingAndOtherBytesAreRefused) {
  start(0);
  Caller host(cluster, "host-1", kGiveService);
  const Report first = report_of(0, 3);
  EXPECT_THAT(deliver(host, {first}).stored, ElementsAre(first.key));
  EXPECT_THAT(deliver(host, {first}).stored, ElementsAre(first.key));

  const Receipt receipt = deliver(host, {report_of(0, 3, 2)});
  EXPECT_THAT(receipt.stored, IsEmpty());
  EXPECT_THAT(receipt.refused.at(0).reason, HasSubstr("conflict"));
  EXPECT_EQ(ReportStore(file_of(0), ReportStore::Access::kReadOnly).find(first.key), first);
  EXPECT_THAT(collectors[0]->metrics.text(), HasSubstr("collector_reports_refused_total 1"));
}

TEST_F(Collectors, AHostMayReportOnlyAsItselfAndOnlyWholeReports) {
  start(0);
  Caller host(cluster, "host-2", kGiveService);
  Report torn = report_of(1, 1);
  torn.bytes.pop_back();

  const Receipt receipt = deliver(host, {report_of(0, 0), torn, report_of(1, 2)});
  EXPECT_THAT(receipt.stored, ElementsAre(report_of(1, 2).key));
  EXPECT_EQ(receipt.refused.size(), 2);
  EXPECT_EQ(on_disk(file_of(0)), 1);
}

TEST_F(Collectors, ASupervisorOfAnyRoleMayReportButAsNoHost) {
  start(0);
  Caller supervisor(cluster, "store-1", kSupervisorService);
  const Report own = seal(Incarnation{.run = kRun,
                                      .host = kSupervisorWriter,
                                      .id = 1,
                                      .mark = Incarnation::Mark{.fault_lifted_at = "store-1"}});

  const Receipt receipt = deliver(supervisor, {report_of(0, 0), own});
  EXPECT_THAT(receipt.stored, ElementsAre(own.key));
  EXPECT_EQ(receipt.refused.size(), 1);
}

TEST_F(Collectors, AHostIsToldOfItsOwnReportsAlone) {
  start(0);
  Caller first(cluster, "host-1", kGiveService);
  Caller second(cluster, "host-2", kGiveService);
  deliver(first, {report_of(0, 0)});
  deliver(second, {report_of(1, 5)});

  first.link->send(serialize(Offer{{{{kRun, {}}}}}));
  ASSERT_TRUE(eventually([&] { return first.heard.size() == 2; }));
  EXPECT_THAT(std::get<Inventory>(first.heard[1]).earliest(10), ElementsAre(report_of(0, 0).key));
}

TEST_F(Collectors, EachServiceIsForItsOwnRoles) {
  start_all();
  ASSERT_TRUE(eventually([&] { return collectors[0]->role->status().ready; }));
  const Counter& turned_away =
      collectors[0]->metrics.counter("collector_links_turned_away_total", "");
  for (const auto& [name, service] : {std::pair{"store-1", kGiveService},
                                      {"host-1", kTakeService},
                                      {"host-1", kWitnessService}}) {
    const double before = turned_away.Value();
    const Caller caller(cluster, name, service);
    EXPECT_TRUE(eventually([&] { return turned_away.Value() > before; }));
    EXPECT_FALSE(caller.link->is_open());
  }
}

TEST_F(Collectors, NonsenseCostsTheLinkAndNothingElse) {
  start(0);
  Caller host(cluster, "host-1", kGiveService);
  for (const std::string& nonsense : {std::string("\xff\xff"), serialize(Receipt{})}) {
    ASSERT_TRUE(eventually([&] { return host.link->is_open(); }));
    const int before = host.closings;
    host.link->send(nonsense);
    ASSERT_TRUE(eventually([&] { return host.closings > before; }));
  }
  EXPECT_EQ(deliver(host, {report_of(0, 0)}).stored.size(), 1);
}

TEST_F(Collectors, AWitnessSeesTheReceiptsThatHostsGet) {
  start(0);
  Caller witness(cluster, kOperator, kWitnessService);
  ASSERT_TRUE(eventually([&] { return witness.link->is_open(); }));
  Caller host(cluster, "host-1", kGiveService);
  deliver(host, {report_of(0, 4)});

  ASSERT_TRUE(eventually([&] { return !witness.heard.empty(); }));
  EXPECT_THAT(std::get<Receipt>(witness.heard[0]).stored, ElementsAre(report_of(0, 4).key));
}

}  // namespace
}  // namespace layercast
