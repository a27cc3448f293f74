#include "cluster/store/member/ledger.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>

#include "support/temporary_directory.h"

namespace layercast {
namespace {

class LedgerTest : public testing::Test {
 protected:
  Records all() { return Ledger(file).read(client_keys(), 100); }

  TemporaryDirectory directory;
  const Path file = directory / "ledger.db";
};

TEST_F(LedgerTest, AReplacementDeletesOnlyWithinItsRange) {
  Ledger(file).write({{"q1", "a"}, {"q2", "b"}, {"q3", "c"}, {"q5", "d"}, {"q6", "e"}});
  Ledger(file).write({{"q3", "new"}, {"q4", "f"}}, KeyRange{"q2", "q6"});
  EXPECT_EQ(all(), (Records{{"q1", "a"}, {"q3", "new"}, {"q4", "f"}, {"q6", "e"}}));
}

TEST_F(LedgerTest, OneChangedByteSetsItAside) {
  Ledger(file).write({{"q", "a precious value"}});
  Ledger(file).set_generation(7);
  std::string bytes = read_file(file);
  bytes[bytes.find("precious")] ^= 1;
  write_file(file, bytes);

  EXPECT_THAT(all(), testing::IsEmpty());
  EXPECT_EQ(Ledger(file).generation(), 0);
  EXPECT_TRUE(exists(directory / "ledger.db.damaged"));
}

// Every bit of the file's header and of the generation, and a sample of the first page's schema.
TEST_F(LedgerTest, AfterAnyFlippedBitItIsWholeOrSetAsideAndWorks) {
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
    const bool set_aside = exists(disk / "ledger.db.damaged");
    ASSERT_EQ(ledger.read(client_keys(), 100), set_aside ? Records() : records);
    ASSERT_EQ(ledger.generation(), set_aside ? 0 : kGeneration);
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
}

}  // namespace
}  // namespace layercast
