#include "results/storage/report_store.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr RunId kRun = 0xfedcba9876543210;
constexpr IncarnationId kFirst = 0x8000000000000001;

Report report(std::uint32_t host, std::uint32_t segment, const std::string& bytes = "bytes") {
  return {{kRun, host, kFirst, segment}, bytes};
}

class ReportStoreTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  Path file = directory / "reports.db";
  std::optional<ReportStore> store{std::in_place, file, ReportStore::Access::kReadWrite};
};

TEST_F(ReportStoreTest, ARepeatChangesNothingAndOtherBytesNeverReplaceTheFirst) {
  const std::string binary("a\0b", 3);
  EXPECT_THAT(store->add(std::vector{report(0, 1, binary), report(0, 1, binary)}),
              ElementsAre(Stored::kNew, Stored::kRepeat));
  EXPECT_THAT(store->add(std::vector{report(0, 1, "other"), report(1, 1)}),
              ElementsAre(Stored::kConflict, Stored::kNew));

  EXPECT_EQ(store->find(report(0, 1).key), report(0, 1, binary));
  EXPECT_EQ(store->find(report(0, 2).key), std::nullopt);
  EXPECT_THAT(store->of_segment(kRun, 1), UnorderedElementsAre(report(0, 1, binary), report(1, 1)));
}

TEST_F(ReportStoreTest, AReaderSeesEachCommitOfAWriterThatIsStillOpen) {
  const ReportStore reader(file, ReportStore::Access::kReadOnly);
  EXPECT_THAT(reader.holdings(kRun), IsEmpty());

  store->add(std::vector{report(2, 0), report(2, 5), report(2, kIncarnationRecord)});
  EXPECT_TRUE(reader.find(report(2, 0).key));
  store->add(std::vector{report(2, 1)});

  RangeSet segments({0, 2});
  segments.add({5, 6});
  segments.add({kIncarnationRecord, kIncarnationRecord + 1ULL});
  EXPECT_EQ(reader.holdings(kRun), (Holdings{{{2, kFirst}, segments}}));
}

TEST_F(ReportStoreTest, ErasingOneRunLeavesTheOther) {
  const Report other{{7, 0, 1, 0}, "other"};
  store->add(std::vector{report(0, 0), other});
  EXPECT_THAT(store->runs(), ElementsAre(kRun, 7));

  while (!store->erase_some(kRun)) continue;
  store.emplace(file, ReportStore::Access::kReadWrite);
  EXPECT_THAT(store->runs(), ElementsAre(7));
  EXPECT_THAT(store->holdings(kRun), IsEmpty());
  EXPECT_THAT(store->of_segment(7, 0), ElementsAre(other));
}

TEST_F(ReportStoreTest, ALargeRunGoesInSmallPiecesThatLeaveTheListsTrue) {
  constexpr std::uint32_t kHosts = 7;
  constexpr std::uint32_t kSegments = 400;
  std::vector<Report> reports;
  for (std::uint32_t number = 0; number < kHosts * kSegments; ++number) {
    reports.push_back(report(number % kHosts, number / kHosts, std::string(900, 'b')));
  }
  store->add(reports);
  store.emplace(file, ReportStore::Access::kReadWrite);

  ASSERT_FALSE(store->erase_some(kRun));
  const Holdings held = store->holdings(kRun);
  for (const Report& one : reports) {
    ASSERT_EQ(store->find(one.key).has_value(),
              held.at({one.key.host, kFirst}).contains(one.key.segment));
  }
  while (!store->erase_some(kRun)) continue;
  EXPECT_THAT(store->runs(), IsEmpty());
  EXPECT_LT(file_size(Path(file.string() + "-wal")), file_size(file) / 8);
}

TEST_F(ReportStoreTest, AFailedWriteStoresNothing) {
  SQLite::Database(file.string(), SQLite::OPEN_READWRITE)
      .exec(
          "CREATE TRIGGER fail BEFORE INSERT ON reports WHEN new.segment = 1 "
          "BEGIN SELECT RAISE(FAIL, 'the disk is full'); END");
  EXPECT_THROW(store->add(std::vector{report(0, 0), report(0, 1)}), MachineFailure);
  EXPECT_THAT(store->holdings(kRun), IsEmpty());
  EXPECT_THAT(store->add(std::vector{report(0, 0)}), ElementsAre(Stored::kNew));
}

TEST_F(ReportStoreTest, ANewerFormatAndAFileThatIsNoDatabaseAreRefused) {
  store.reset();
  SQLite::Database(file.string(), SQLite::OPEN_READWRITE).exec("PRAGMA user_version = 99");
  EXPECT_THROW(ReportStore(file, ReportStore::Access::kReadWrite), BadInput);

  write_file(file, std::string(4096, 'x'));
  EXPECT_THROW(ReportStore(file, ReportStore::Access::kReadOnly), MachineFailure);
}

// A host of 40 phones that wake over 8 ms, on a feed that comes every 10 ms.
Batch small_batch(std::uint32_t host, std::uint32_t segment) {
  Random random(Stream::kLosses, {host, segment});
  Batch batch{.run = kRun, .host = host, .incarnation = kFirst + host, .segment = segment};
  for (int seat = 0; seat < 40; ++seat) {
    const bool lucky = random.uniform() < 0.98;
    batch.outcomes.push_back(lucky ? Outcome{4, Cause::kNone} : Outcome{3, Cause::kLoss});
    batch.decode_times.add(20ms + random.below(8000) * 1us);
  }
  for (int ms = 0; ms < 10; ++ms) batch.feed_delays.add(15ms + ms * 1ms, 240 + random.below(20));
  batch.acknowledgement_times.add(12ms);
  batch.plans_heard = {random.next()};
  batch.cpu_time = 30ms + random.below(1'000'000) * 1ns;
  return batch;
}

TEST_F(ReportStoreTest, BatchesOfFortyPhonesTakeAtMostFourBytesAnOutcome) {
  constexpr std::uint32_t kHosts = 200;
  constexpr std::uint32_t kSegments = 40;
  for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
    std::vector<Report> reports;
    for (std::uint32_t arrival = 0; arrival < kHosts; ++arrival) {
      reports.push_back(seal(small_batch((arrival * 77 + segment) % kHosts, segment)));
    }
    store->add(reports);
  }
  store.reset();
  EXPECT_LE(std::filesystem::file_size(file), 4U * 40 * kHosts * kSegments);
}

}  // namespace
}  // namespace layercast
