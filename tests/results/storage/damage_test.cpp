#include <SQLiteCpp/SQLiteCpp.h>
#include <gmock/gmock.h>

#include <fstream>

#include "core/base/random.h"
#include "results/format/envelope.h"
#include "results/storage/raw_database.h"
#include "results/storage/report_store.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using Reports = std::map<ReportKey, std::string>;

constexpr RunId kRun = 0xfedcba9876543210;
constexpr std::size_t kPageBytes = 4096;

Report noise(RunId run, std::uint32_t host, std::uint32_t segment, std::size_t size) {
  Random random(Stream::kLosses, {run, host, segment});
  std::string message(size, '\0');
  for (char& byte : message) byte = static_cast<char>(random.next());
  return wrap({run, host, 0x8000000000000001 + host, segment}, message);
}

void overwrite(const Path& file, const std::string& bytes) {
  std::ofstream(file, std::ios::binary) << bytes;
}

class DamagedStore : public testing::Test {
 protected:
  // Two runs, and reports that fill from a few bytes to a few pages.
  void add(Range segments) {
    for (auto segment = segments.begin; segment < segments.end; ++segment) {
      const std::vector reports{noise(kRun, 0, segment, 30), noise(kRun, 1, segment, 300),
                                noise(7, 0, segment, segment % 8 == 1 ? 5000 + segment : 9)};
      store->add(reports);
      for (const Report& report : reports) all[report.key] = report.bytes;
    }
  }

  // The store as it would be after a kill.
  void copy_open_store() const {
    overwrite(copy, read_file(file));
    overwrite(copy_log, read_file(file.string() + "-wal"));
  }

  Reports scavenged() const {
    Reports found;
    scavenge_reports(copy, [&](const Report& report) { found[report.key] = report.bytes; });
    return found;
  }

  // Nothing if it is found damaged.
  std::optional<Reports> claimed() const {
    try {
      check_log(copy);
      const ReportStore opened(copy, ReportStore::Access::kReadAlone);
      opened.verify();
      Reports found;
      for (const auto& [key, bytes] : all) {
        if (!opened.holdings(key.run)[{key.host, key.incarnation}].contains(key.segment)) continue;
        found[key] = opened.find(key).value_or(Report()).bytes;
      }
      return found;
    } catch (const DamagedFile&) {
      return std::nullopt;
    }
  }

  TemporaryDirectory directory;
  const Path file = directory / "reports.db";
  const Path copy = directory / "copy.db";
  const Path copy_log = directory / "copy.db-wal";
  std::optional<ReportStore> store{std::in_place, file, ReportStore::Access::kReadWrite};
  Reports all;
};

TEST_F(DamagedStore, AFlippedBitIsHarmlessOrNoticedAndCostsAtMostItsOwnReport) {
  add({0, 14});
  store.reset();
  const std::string sound = read_file(file);
  std::size_t noticed = 0;
  for (std::size_t at = 0; at < sound.size(); ++at) {
    // All of each page's header, more of its end where the cells lie, and a sample of the rest.
    const std::size_t in_page = at % kPageBytes;
    if (in_page >= 12 && at % (in_page > kPageBytes - 70 ? 3 : 211) != 0 && at != 60) continue;
    std::string bytes = sound;
    bytes[at] = static_cast<char>(bytes[at] ^ 1 << (at + at / kPageBytes) % 8);
    overwrite(copy, bytes);
    if (const std::optional<Reports> held = claimed()) {
      ASSERT_TRUE(*held == all) << at;
      continue;
    }
    ++noticed;
    const Reports saved = scavenged();
    ASSERT_TRUE(std::ranges::includes(all, saved)) << at;
    ASSERT_GE(saved.size() + 1, all.size()) << at;
  }
  EXPECT_GT(noticed, 100);
}

TEST_F(DamagedStore, LosesNoReportWithItsHeaderOrWithOneTableOfNames) {
  add({0, 14});
  store.reset();
  const std::string sound = read_file(file);
  for (std::size_t page = 0; page < 6; ++page) {
    overwrite(copy, std::string(sound).replace(page * kPageBytes, kPageBytes, kPageBytes, 'x'));
    EXPECT_EQ(claimed(), std::nullopt) << page;
    // The sixth is the root of the reports' tree, and has a few of its own.
    EXPECT_GE(scavenged().size() + (page == 5 ? 3 : 0), all.size()) << page;
  }
}

TEST_F(DamagedStore, ABreakInTheLogIsNoticedAndCostsNothingBehindIt) {
  add({0, 6});
  copy_open_store();
  EXPECT_TRUE(claimed() == all);
  const std::string sound = read_file(copy_log);
  // The log's mark and salt, and the first frame's salt and page.
  for (const std::size_t at : {0UL, 17UL, 41UL, 999UL, sound.size() / 2}) {
    std::string bytes = sound;
    bytes[at] ^= 1;
    overwrite(copy_log, bytes);
    EXPECT_THROW(check_log(copy), DamagedFile) << at;
    EXPECT_TRUE(scavenged() == all) << at;
  }
}

TEST_F(DamagedStore, ALastCommitThatWasTornIsNoDamage) {
  add({0, 3});
  const Reports synced = all;
  const std::size_t end = file_size(Path(file.string() + "-wal"));
  add({3, 4});
  copy_open_store();
  std::string bytes = read_file(copy_log);
  overwrite(copy_log, bytes.replace(end + 512, kPageBytes, kPageBytes, '\0'));
  EXPECT_TRUE(claimed() == synced);
}

TEST_F(DamagedStore, ItsOwnerNoticesAnyDamageToTheLastCommit) {
  add({0, 3});
  const std::size_t end = file_size(Path(file.string() + "-wal"));
  add({3, 4});
  copy_open_store();
  const std::string sound = read_file(copy_log);
  const auto is_noticed = [&](const std::string& log) {
    overwrite(copy_log, log);
    return testing::Value([&] { check_log_for_tears(copy); }, testing::Throws<DamagedFile>());
  };
  const auto flipped = [&](std::size_t at) {
    return std::string(sound).replace(at, 1, 1, static_cast<char>(sound[at] ^ 1));
  };
  EXPECT_TRUE(is_noticed(flipped(end + 100)));
  EXPECT_TRUE(scavenged() == all);
  EXPECT_TRUE(is_noticed(flipped(sound.size() - 1)));

  overwrite(directory / "copy.db-shm", read_file(file.string() + "-shm"));
  EXPECT_FALSE(is_noticed(sound));
  for (std::size_t at = end; at < sound.size(); at += (at - end) % 4120 < 24 ? 4 : 1024) {
    EXPECT_TRUE(is_noticed(flipped(at))) << at;
    EXPECT_TRUE(is_noticed(sound.substr(0, at))) << at;
    EXPECT_TRUE(is_noticed(sound.substr(0, at).append(sound.size() - at, '\0'))) << at;
  }
}

TEST_F(DamagedStore, AFileAndALogOfDifferentMomentsAreNoticed) {
  const auto checkpoint = [&] { store.emplace(file, ReportStore::Access::kReadWrite); };
  add({0, 40});
  store.reset();
  const Reports early = all;
  const std::string early_file = read_file(file);
  checkpoint();
  add({40, 80});
  checkpoint();
  add({80, 82});
  copy_open_store();
  overwrite(copy, early_file);

  EXPECT_EQ(claimed(), std::nullopt);
  const Reports saved = scavenged();
  EXPECT_TRUE(std::ranges::includes(saved, early));
  EXPECT_TRUE(saved.contains(noise(kRun, 1, 81, 0).key));
}

TEST_F(DamagedStore, ListsAndRowsThatDisagreeAreNoticed) {
  add({0, 3});
  store.reset();
  const std::string sound = read_file(file);
  for (const char* change : {"DELETE FROM reports WHERE segment = 1 AND writer = 1",
                             "UPDATE writers SET segments = NULL WHERE number = 1",
                             "UPDATE writers SET segments = x'0a06008180808010'"}) {
    overwrite(copy, sound);
    SQLite::Database(copy, SQLite::OPEN_READWRITE).exec(change);
    EXPECT_EQ(claimed(), std::nullopt) << change;
    EXPECT_FALSE(
        ReportStore(copy, ReportStore::Access::kReadAlone).checked_segment(kRun, 1).as_listed);
  }
  EXPECT_TRUE(ReportStore(file, ReportStore::Access::kReadOnly).checked_segment(kRun, 1).as_listed);
}

}  // namespace
}  // namespace layercast
