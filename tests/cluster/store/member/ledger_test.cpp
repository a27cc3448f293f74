#include "cluster/store/member/ledger.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>

#include "cluster/store/keys.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

class LedgerTest : public testing::Test {
 protected:
  Records all() { return Ledger(file).read(client_keys(), 100); }

  TemporaryDirectory directory;
  const Path file = directory / "ledger.db";
};

TEST_F(LedgerTest, ADeletionTakesAwayItsOwnRunAlone) {
  const auto run = [](std::uint64_t serial, RunId id) {
    return Records{{plans_prefix(id) + "0", "a"},
                   {run_key(serial), "b"},
                   {settings_prefix(serial) + "0", "c"},
                   {unsettled_key(plans_prefix(id) + "0", "d"), "d"}};
  };
  Ledger(file).write(run(5, 50));
  Ledger(file).write(run(6, 60));
  Records left{{deletion_key({5, 50}), "deleted"}};
  Ledger(file).write(left);
  left.merge(run(6, 60));
  EXPECT_EQ(all(), left);
}

TEST_F(LedgerTest, DamageThatNobodyAsksForIsFoundWhileItIsOpen) {
  Records records{{"z", "a precious value"}};
  for (char key = 'q'; key < 'z'; ++key) records[{key}] = "another";
  Ledger(file).write(records);
  const auto place = static_cast<std::streamoff>(read_file(file).find("precious"));
  Ledger ledger(file);
  const auto scrub_all = [&] {
    for (std::size_t step = 0; step < records.size(); ++step) ledger.scrub();
  };
  scrub_all();
  std::fstream(file).seekp(place) << "rot";
  EXPECT_THROW(scrub_all(), DamagedFile);
}

TEST_F(LedgerTest, OneChangedByteSetsItAsideAndCostsOneRecord) {
  Ledger(file).write({{"q", "before"}, {"r", "a precious value"}, {"s", "after"}});
  Ledger(file).set_generation(7);
  std::string bytes = read_file(file);
  bytes[bytes.find("precious")] ^= 1;
  write_file(file, bytes);

  EXPECT_EQ(all(), (Records{{"q", "before"}, {"s", "after"}}));
  EXPECT_EQ(Ledger(file).generation(), 7);
  EXPECT_THAT(read_file(directory / "ledger.db.damaged"), testing::HasSubstr("recious"));
}

TEST_F(LedgerTest, ALostPageCostsOnlyItsOwnRecords) {
  constexpr std::size_t kPageBytes = 4096;
  Records records;
  for (int i = 100; i < 190; ++i) {
    records["q" + std::to_string(i)] = "value " + std::to_string(i) + std::string(900, '.');
  }
  Ledger(file).write(records);
  const std::string whole = read_file(file);
  for (const char* victim : {"value 100", "value 150", "value 189"}) {
    const TemporaryDirectory disk;
    std::string bytes = whole;
    bytes.replace(bytes.find(victim) / kPageBytes * kPageBytes, kPageBytes, kPageBytes, '\0');
    write_file(disk / "ledger.db", bytes);
    Records left = records;
    std::erase_if(left, [&](const auto& one) { return bytes.find(one.second) == bytes.npos; });

    Ledger ledger(disk / "ledger.db");
    EXPECT_EQ(ledger.read(client_keys(), 100), left) << victim;
    EXPECT_GT(ledger.generation(), 0);
  }
}

TEST_F(LedgerTest, DamageInItsLogCostsNoLaterRecordAndRevivesNoDeletedOne) {
  Ledger running(file);
  running.write({{run_key(5), "deleted later"}});
  running.write({{"q", "a precious value"}});
  const Records later{{deletion_key({5, 50}), "deleted"}, {"s", std::string(20'000, 'v')}};
  running.write(later);
  running.set_generation(7);
  const TemporaryDirectory disk;
  copy_file(file, disk / "ledger.db");
  std::string log = read_file(directory / "ledger.db-wal");
  log.at(log.find("precious")) ^= 1;
  write_file(disk / "ledger.db-wal", log);

  Records saved = Ledger(disk / "ledger.db").read(client_keys(), 100);
  saved.erase("q");  // A later copy of its page may have it whole.
  EXPECT_EQ(saved, later);
}

TEST_F(LedgerTest, ALostBlockOfItsLogBeforeTheLastCommitNeverGoesUnnoticed) {
  constexpr std::size_t kBlockBytes = 4096;
  const Path log = directory / "ledger.db-wal";
  for (const bool ends_in_one_frame : {false, true}) {
    Ledger running(file);
    running.write({{ends_in_one_frame ? "q" : "r", "last but one"}});
    const std::size_t end = file_size(log);
    running.write({{"s", "last"}});
    if (ends_in_one_frame) running.set_generation(7);
    for (std::size_t at = 0; at < (ends_in_one_frame ? file_size(log) - kBlockBytes - 24 : end);
         at += kBlockBytes) {
      const TemporaryDirectory disk;
      copy_file(file, disk / "ledger.db");
      write_file(disk / "ledger.db-wal",
                 read_file(log).replace(at, kBlockBytes, kBlockBytes, '\0'));
      const Records found = Ledger(disk / "ledger.db").read(client_keys(), 100);
      EXPECT_TRUE(exists(disk / "ledger.db.damaged") || found == running.read(client_keys(), 100))
          << at;
    }
  }
}

// Every bit of the file's header and of the generation, and a sample of the first page's schema.
TEST_F(LedgerTest, AfterAnyFlippedBitOutsideItsRecordsItKeepsThemAndWorks) {
  constexpr std::size_t kHeaderBits = std::size_t{8} * 112;
  constexpr std::size_t kPageBits = std::size_t{8} * 4096;
  constexpr std::uint64_t kGeneration = 0x616263646566;  // "abcdef"
  const Records records{{"q", "a"}, {"r", "b"}};
  Ledger(file).write(records);
  Ledger(file).set_generation(kGeneration);
  const std::string whole = read_file(file);
  std::vector<std::size_t> bits(kHeaderBits);
  std::iota(bits.begin(), bits.end(), 0);
  const std::size_t schema = 8 * whole.find_first_not_of('\0', kHeaderBits / 8 + 8);
  for (std::size_t bit = schema; bit < kPageBits; bit += 5) bits.push_back(bit);
  for (std::size_t bit = 0; bit < 48; ++bit) bits.push_back(8 * whole.rfind("abcdef") + bit);

  for (const std::size_t bit : bits) {
    SCOPED_TRACE(bit);
    const TemporaryDirectory disk;
    std::string bytes = whole;
    bytes[bit / 8] ^= static_cast<char>(1 << bit % 8);
    std::ofstream(disk / "ledger.db") << bytes;

    Ledger ledger(disk / "ledger.db");
    ASSERT_EQ(ledger.read(client_keys(), 100), records);
    const bool was_set_aside = exists(disk / "ledger.db.damaged");
    ASSERT_THAT(ledger.generation(), testing::AnyOf(kGeneration, was_set_aside ? 1 : kGeneration));
    ledger.write({{"s", std::string(5000, 'c')}});
  }
}

TEST_F(LedgerTest, ASecondDamagedFileDoesNotReplaceTheFirst) {
  for (const char* scribble : {"first scribble", "second scribble"}) {
    write_file(file, scribble);
    all();
  }
  std::vector<std::string> kept;
  for (const auto& entry : std::filesystem::directory_iterator(directory.path())) {
    kept.push_back(read_file(entry));
  }
  EXPECT_THAT(kept, testing::IsSupersetOf({"first scribble", "second scribble"}));
}

TEST_F(LedgerTest, RefusesANewerFormatAndLeavesItAlone) {
  { const Database newer(file, {3, "CREATE TABLE other (a)"}, /*writable=*/true); }
  const std::string bytes = read_file(file);
  EXPECT_THAT([&] { all(); }, testing::ThrowsMessage<BadInput>(testing::HasSubstr("newer")));
  EXPECT_EQ(read_file(file), bytes);
  EXPECT_FALSE(exists(directory / "ledger.db.damaged"));
}

TEST_F(LedgerTest, ADamagedFormatNumberCostsNoRecord) {
  Ledger(file).write({{"q", "a"}});
  SQLite::Database(file, SQLite::OPEN_READWRITE).exec("PRAGMA user_version = 254");
  const std::string bytes = read_file(file);
  EXPECT_EQ(all(), (Records{{"q", "a"}}));
  EXPECT_EQ(read_file(directory / "ledger.db.damaged"), bytes);
}

}  // namespace
}  // namespace layercast
