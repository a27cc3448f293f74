#include "cluster/store/member/ledger.h"

#include <gmock/gmock.h>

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

TEST_F(LedgerTest, RefusesANewerFormatAndLeavesItAlone) {
  { const Database newer(file, {2, "CREATE TABLE other (a)"}, /*writable=*/true); }
  const std::string bytes = read_file(file);
  EXPECT_THAT([&] { all(); }, testing::ThrowsMessage<BadInput>(testing::HasSubstr("newer")));
  EXPECT_EQ(read_file(file), bytes);
}

}  // namespace
}  // namespace layercast
