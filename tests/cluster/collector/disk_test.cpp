#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "cluster/collector/archive.h"
#include "cluster/collector/fixtures.h"
#include "os/thread_usage.h"
#include "results/format/envelope.h"
#include "support/lower_limit.h"

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// While it lives, this process can write to no file past so many bytes.
class FullDisk {
 public:
  explicit FullDisk(rlim_t bytes = 0) : file_size_(RLIMIT_FSIZE, bytes) {}

 private:
  // For good, as in the program: another thread's refused write may raise it after the limit ends.
  static inline const auto kHandlerBefore = std::signal(SIGXFSZ, SIG_IGN);
  LowerLimit file_size_;
};

std::size_t damaged_files_beside(const Path& file) {
  std::size_t found = 0;
  for (const auto& entry : std::filesystem::directory_iterator(file.parent_path())) {
    const std::string name = entry.path();
    found += name.starts_with(file.string() + ".damaged-") && !name.ends_with("-wal") &&
             !name.ends_with("-shm");
  }
  return found;
}

TEST_F(Collectors, AFullDiskAcknowledgesNothingUntilThereIsRoom) {
  start(0);
  Caller host(cluster, "host-1", kGiveService);
  deliver(host, {report_of(0, 0)});
  Receipt while_full;
  {
    const FullDisk full;
    while_full = deliver(host, {report_of(0, 1)});
    host.link->send(serialize(Offer{{{{kRun, {}}}}}));
    ASSERT_TRUE(eventually([&] { return host.heard.size() == 2; }));
  }
  EXPECT_THAT(while_full.stored, IsEmpty());
  EXPECT_THAT(while_full.refused, IsEmpty());
  EXPECT_FALSE(std::get<Inventory>(host.heard[1]).contains(report_of(0, 1).key));

  EXPECT_THAT(deliver(host, {report_of(0, 1)}).stored, ElementsAre(report_of(0, 1).key));
  EXPECT_EQ(on_disk(file_of(0)), 2);
}

TEST_F(Collectors, NodesThatStartOnFullDisksCarryOnWhenThereIsRoom) {
  std::optional<FullDisk> full(std::in_place);
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 3});
  const bool troubled = eventually([&] { return !host.reporter->trouble().empty(); });
  full.reset();

  EXPECT_TRUE(troubled);
  ASSERT_TRUE(acknowledged(host));
  ASSERT_TRUE(eventually([&] { return host.reporter->trouble().empty(); }));
  EXPECT_TRUE(eventually([&] { return on_disk(spool_file()) == 4; }));
}

TEST_F(Collectors, AnErasureThatAFullDiskRefusedIsDoneLaterAndEndsTheTrouble) {
  const Path file = cluster.root / "archive.db";
  Archive archive(cluster.loop, file, [] {});
  ASSERT_TRUE(eventually([&] { return archive.is_open(); }));
  archive.add({report_of(0, 0)}, [](const Receipt& /*receipt*/) {});
  ASSERT_TRUE(eventually([&] { return archive.held().contains(report_of(0, 0).key); }));
  {
    const FullDisk full;
    archive.erase(kRun);
    ASSERT_TRUE(eventually([&] { return !archive.trouble().empty(); }));
  }
  EXPECT_TRUE(eventually([&] { return archive.trouble().empty(); }));
  EXPECT_EQ(on_disk(file), 0);
}

TEST_F(Collectors, ATrialEndsTheTroubleOfAFullDiskThoughNoReportComes) {
  const Path file = cluster.root / "archive.db";
  Archive archive(
      cluster.loop, file, [] {}, Archive::RoomToErase::kKept);
  ASSERT_TRUE(eventually([&] { return archive.is_open(); }));
  const Subscription trials =
      cluster.loop.every(std::chrono::milliseconds(10), [&] { archive.try_the_disk(); });
  const auto is_well = [&] { return archive.trouble().empty(); };
  bool was_well_while_full = false;
  {
    const FullDisk full;
    archive.add({report_of(0, 0)}, [](const Receipt& /*receipt*/) {});
    ASSERT_TRUE(eventually([&] { return !is_well(); }));
    was_well_while_full = cluster.loop.run_until(is_well, std::chrono::milliseconds(700));
  }
  EXPECT_FALSE(was_well_while_full);
  EXPECT_TRUE(eventually(is_well));
  EXPECT_EQ(on_disk(file), 0);
  EXPECT_NO_THROW(ReportStore(file, ReportStore::Access::kReadOnly).verify());
}

TEST_F(Collectors, ReportsWaitOutAFullSpool) {
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  ASSERT_TRUE(acknowledged(host));
  {
    const FullDisk full;
    host.report({0, 2});
    ASSERT_TRUE(eventually([&] { return !host.reporter->trouble().empty(); }));
    host.report({2, 5});
  }
  ASSERT_TRUE(acknowledged(host));
  EXPECT_TRUE(eventually([&] { return on_disk(spool_file()) == 6; }));
}

// Q938. To walk all earlier reports would make the last far dearer than the first.
TEST_F(Collectors, AFullSpoolMakesNoReportDearerThanTheLastAndThenTakesThemAll) {
  constexpr std::uint32_t kStep = 500;
  constexpr std::uint32_t kAll = 21 * kStep;
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  ASSERT_TRUE(eventually([&] { return on_disk(spool_file()) == 1; }));
  {
    const FullDisk full;
    host.report({0, 1});
    ASSERT_TRUE(eventually([&] { return host.reporter->is_bypassing(); }));
    std::vector<Duration> costs;
    for (std::uint32_t first = 1; first < kAll; first += kStep) {
      const Duration before = thread_cpu_time();
      host.report({first, first + kStep});
      costs.push_back(thread_cpu_time() - before);
    }
    EXPECT_LT(std::ranges::min(std::span(costs).last(3)), 4 * costs.front());
  }
  EXPECT_TRUE(eventually([&] { return !host.reporter->is_bypassing(); }));
  EXPECT_TRUE(eventually([&] { return on_disk(spool_file()) == kAll + 2; }));
}

// The spool's file and its journal cannot grow, and the progress record can be overwritten.
TEST_F(Collectors, AHostThatDiesOnAFullDiskStillSaysHowFarItGot) {
  const Path progress = spool_file().replace_filename(kProgressFile);
  const auto recorded = [&](std::uint32_t next) {
    const std::optional<Predecessor> found = read_progress(progress);
    return found && found->progress.next_segment == next;
  };
  {
    RunningReporter host(cluster, "host-1");
    host.reporter->begin(kRun, 0);
    host.report({0, 2});
    ASSERT_TRUE(eventually([&] { return on_disk(spool_file()) == 3; }));
    const FullDisk full(1024);
    host.report({2, 9});
    ASSERT_TRUE(eventually([&] { return recorded(9); }));
    host.reporter.reset();
  }
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 12);
  ASSERT_TRUE(eventually([&] { return on_disk(file_of(0)) == 4; }));
  EXPECT_EQ(records_in(file_of(0)).at(1).previous->next_segment, 9);
}

TEST_F(Collectors, AnEnrolmentReachesTheDiskOnlyOnceItIsKnownToPredateTheRun) {
  const auto run_on_disk = [&] {
    const std::optional<Predecessor> found =
        read_progress(spool_file().replace_filename(kProgressFile));
    return found ? found->progress.incarnation.run : 0;
  };
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  ASSERT_TRUE(eventually([&] { return run_on_disk() == kRun; }));
  host.reporter->enrol(kRun + 1, 10, 1, 2);
  ASSERT_TRUE(eventually([&] { return run_on_disk() != kRun; }));
  EXPECT_EQ(run_on_disk(), 0);
  host.reporter->confirm_enrolment();
  EXPECT_TRUE(eventually([&] { return run_on_disk() == kRun + 1; }));
}

TEST_F(Collectors, OneThatCouldNotEvenWriteThatNamesNoPredecessor) {
  {
    RunningReporter host(cluster, "host-1");
    host.reporter->begin(kRun, 0);
    ASSERT_TRUE(eventually([&] { return on_disk(spool_file()) == 1; }));
    const FullDisk full;
    host.report({0, 9});
    ASSERT_TRUE(eventually([&] { return !exists(spool_file().replace_filename(kProgressFile)); }));
    host.reporter.reset();
  }
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 12);
  ASSERT_TRUE(eventually([&] { return on_disk(file_of(0)) == 2; }));
  EXPECT_EQ(records_in(file_of(0)).at(1).previous, std::nullopt);
}

TEST_F(Collectors, ReportsThatNoSpoolTakesStillReachTheCollectors) {
  make_directory(spool_file());
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 5});
  EXPECT_TRUE(acknowledged(host));
  EXPECT_NE(host.reporter->trouble(), "");
}

TEST(CollectorsApart, AreThoseOnOtherMachinesOrElseAll) {
  Layout layout;
  for (const char* address : {"a", "b", "a"}) {
    layout.nodes.push_back(
        {RoleKind::kCollector, static_cast<std::uint32_t>(layout.nodes.size()), address});
  }
  EXPECT_EQ(collectors_apart_from({.address = "a"}, layout), 0b010);
  layout.nodes[1].address = "a";
  EXPECT_EQ(collectors_apart_from({.address = "a"}, layout), 0b111);
}

TEST(CollectorsApart, OfATowerOutlastTheLossOfAnyOneMachine) {
  Layout layout;
  for (const char* address : {"a", "b", "c"}) {
    layout.nodes.push_back(
        {RoleKind::kCollector, static_cast<std::uint32_t>(layout.nodes.size()), address});
  }
  const Node tower{RoleKind::kTower, 0, "a"};
  EXPECT_EQ(collectors_apart_from(tower, layout), 0b110);
  layout.nodes[2].address = "b";
  EXPECT_EQ(collectors_apart_from(tower, layout), 0b111);
  EXPECT_EQ(collectors_apart_from({RoleKind::kHost, 0, "a"}, layout), 0b110);
}

TEST_F(Collectors, AFileThatIsNoDatabaseIsSetAsideAndFilledAgain) {
  for (const Path& file : {file_of(0), spool_file()}) {
    make_directory(file.parent_path());
    write_file(file, std::string(8192, 'x'));
  }
  start_all();
  RunningReporter host(cluster, "host-1");
  host.reporter->begin(kRun, 0);
  host.report({0, 3});

  EXPECT_TRUE(eventually([&] { return on_disk(file_of(0)) == 4; }));
  EXPECT_EQ(damaged_files_beside(file_of(0)), 1);
  EXPECT_EQ(damaged_files_beside(spool_file()), 1);
}

TEST_F(Collectors, OneRottenReportCostsNoOtherAndIsCopiedAgain) {
  const std::vector<Report> reports{report_of(0, 0), report_of(0, 1), report_of(0, 2)};
  const auto plant = [&](std::size_t collector, std::span<const Report> some) {
    make_directory(file_of(collector).parent_path());
    ReportStore(file_of(collector), ReportStore::Access::kReadWrite).add(some);
  };
  plant(0, reports);
  plant(1, std::span(reports).subspan(1, 1));
  std::string bytes = read_file(file_of(0));
  bytes.at(bytes.find(reports[1].bytes) + 3) ^= 1;
  write_file(file_of(0), bytes);

  start(0);
  start(2);
  ASSERT_TRUE(eventually([&] { return on_disk(file_of(2)) == 2; }));
  EXPECT_EQ(damaged_files_beside(file_of(0)), 1);

  start(1);
  ASSERT_TRUE(eventually([&] { return on_disk(file_of(0)) == 3; }));
  EXPECT_EQ(ReportStore(file_of(0), ReportStore::Access::kReadOnly).find(reports[1].key),
            reports[1]);
}

TEST_F(Collectors, DamageThatNobodyAsksForIsFoundWhileTheArchiveIsOpen) {
  const std::vector<Report> reports{report_of(0, 0), report_of(0, 1, 2)};
  const Path file = cluster.root / "archive.db";
  ReportStore(file, ReportStore::Access::kReadWrite).add(reports);
  const auto place = static_cast<std::streamoff>(read_file(file).find(reports[1].bytes));
  Archive archive(
      cluster.loop, file, [] {}, Archive::RoomToErase::kKept);
  ASSERT_TRUE(eventually([&] { return archive.held().contains(reports[1].key); }));

  std::fstream(file).seekp(place) << "rot";
  const Subscription scrubs =
      cluster.loop.every(std::chrono::milliseconds(10), [&] { archive.scrub(); });
  ASSERT_TRUE(
      eventually([&] { return archive.is_open() && !archive.held().contains(reports[1].key); }));
  EXPECT_TRUE(archive.held().contains(reports[0].key));
}

TEST_F(Collectors, OneClaimsNoReportThatItHasNotRead) {
  const std::vector<Report> reports{report_of(0, 0), report_of(0, 1, 2)};
  make_directory(file_of(0).parent_path());
  ReportStore(file_of(0), ReportStore::Access::kReadWrite).add(reports);
  std::string bytes = read_file(file_of(0));
  bytes.at(bytes.find(reports[1].bytes) + 3) ^= 1;
  write_file(file_of(0), bytes);

  start(0);
  Caller peer(cluster, "collector-2", kTakeService);
  ASSERT_TRUE(eventually([&] { return !peer.heard.empty(); }));
  EXPECT_THAT(std::get<Offer>(peer.heard[0]).held.earliest(10), ElementsAre(reports[0].key));
}

TEST_F(Collectors, OneThatStartsOnAFullDiskServesWhatItHasAndStoresWhenThereIsRoom) {
  make_directory(file_of(0).parent_path());
  {
    // As a kill leaves it, with the report in the log alone.
    ReportStore store(cluster.root / kReportsFile, ReportStore::Access::kReadWrite);
    store.add(std::vector{report_of(0, 0)});
    for (const std::string suffix : {"", "-wal"}) {
      write_file(file_of(0).string() + suffix,
                 read_file((cluster.root / kReportsFile).string() + suffix));
    }
  }
  Caller peer(cluster, "collector-2", kTakeService);
  {
    const FullDisk full;
    start(0);
    ASSERT_TRUE(eventually([&] { return !peer.heard.empty(); }));
    wait_for(std::chrono::seconds(1));
    peer.link->send(serialize(Inventory{{{kRun, {}}}}));
    ASSERT_TRUE(eventually([&] { return peer.heard.size() > 1; }));
  }
  EXPECT_THAT(std::get<Delivery>(peer.heard[1]).reports, ElementsAre(report_of(0, 0)));

  RunningReporter host(cluster, "host-2");
  host.reporter->begin(kRun, 0);
  EXPECT_TRUE(eventually([&] { return on_disk(file_of(0)) == 2; }));
  EXPECT_EQ(damaged_files_beside(file_of(0)), 0);
}

// T501.
TEST_F(Collectors, AReportInANewerFormatIsNoDamage) {
  make_directory(file_of(0).parent_path());
  const Report newer = wrap({kRun, 0, 1, 0}, "", kReportFormat + 1);
  ReportStore(file_of(0), ReportStore::Access::kReadWrite).add({&newer, 1});

  start(0);
  EXPECT_THROW(wait_for(kPatience), BadInput);
  EXPECT_EQ(damaged_files_beside(file_of(0)), 0);
  EXPECT_EQ(ReportStore(file_of(0), ReportStore::Access::kReadOnly).find(newer.key), newer);
}

TEST_F(Collectors, AFileInANewerFormatIsRefusedAndLeftAlone) {
  constexpr std::size_t kUserVersionOffset = 63;  // In SQLite's file header.
  make_directory(file_of(0).parent_path());
  { const ReportStore created(file_of(0), ReportStore::Access::kReadWrite); }
  std::string bytes = read_file(file_of(0));
  bytes.at(kUserVersionOffset) = 99;
  write_file(file_of(0), bytes);

  start(0);
  EXPECT_THROW(wait_for(kPatience), BadInput);
  EXPECT_EQ(read_file(file_of(0)), bytes);
}

}  // namespace
}  // namespace layercast
