#include "core/scenario/tables/trace_file.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace layercast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TraceFile : public testing::Test {
 protected:
  // A 1 for each packet lost, or else the refusal.
  std::string read(std::string_view text, const TraceOptions& options = {}) {
    notes_.clear();
    try {
      std::string digits;
      for (const std::uint8_t lost : parse_trace(text, "walk.txt", options, notes_))
        digits += lost != 0 ? '1' : '0';
      return digits;
    } catch (const BadInput& error) {
      return error.what();
    }
  }

  std::vector<std::string> notes_;
};

TEST_F(TraceFile, ReorderedRepeatedAndStrayNumbersAreReportedAndLoseNothing) {
  for (const char* text : {"0\n2\n1\n1\n3\n300\n", "0, 2, 1, 1, 3, 300"}) {
    EXPECT_EQ(read(text, {.sent = 4}), "0000");
    EXPECT_THAT(notes_, Contains(HasSubstr("1 reordered, 1 repeated and 1 out of range")));
  }
}

TEST_F(TraceFile, SentDecidesTheLossesAtTheEndAndWithoutItTheAssumptionIsPrinted) {
  EXPECT_EQ(read("0\n2\n", {.sent = 5}), "01011");
  EXPECT_THAT(notes_, IsEmpty());
  EXPECT_EQ(read("0\n2\n"), "010");
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("assuming that packets 0 to 2 were sent")));
}

TEST_F(TraceFile, AnEmptyListLostAllThatWasSent) {
  EXPECT_EQ(read("", {.sent = 3}), "111");
  EXPECT_THAT(read(""), HasSubstr("say how many with `sent`"));
}

TEST_F(TraceFile, NumbersReadTheSameHoweverTheyWereSaved) {
  for (const char* text : {"0 -61\n2 -70\n3 -65\n", "\ufeff0\r\n\r\n2\r\n3",
                           "Tribüne süd\nseq;rssi\n0;-61,5\n2;-70\n3;-65\n",
                           "time,rssi,Seq no\n12:00:01,-61,0\n12:00:02,-70,2\n12:00:03,-65,3\n"}) {
    EXPECT_EQ(read(text), "0100") << text;
  }
}

TEST_F(TraceFile, ACountThatStartsHighOrWrapsIsNotTakenForLoss) {
  EXPECT_THAT(read("4000\n4002\n"), HasSubstr("as `first`"));
  EXPECT_THAT(read("4000\n4002\n", {.sent = 3}), HasSubstr("give `first`"));
  EXPECT_EQ(read("4000\n4002\n", {.first = 4000}), "010");
  EXPECT_THAT(read("65534\n65535\n0\n"), HasSubstr("line 3: number 0 comes long after 65535"));
  EXPECT_THAT(read("0\n99999999999\n"), HasSubstr("line 2: number 99999999999 passes the limit"));
}

TEST_F(TraceFile, FlagsMayStandInAColumnInRowsOrInATable) {
  for (const char* text : {"0\n1\n1\n0\n0\n", "011\r\n00\r\n", "lost\n0, 1, 1, 0, 0",
                           "packet;lost\n0;0\n1;1\n2;1\n3;0\n4;0\n"}) {
    EXPECT_EQ(read(text, {TraceFormat::kOneIsLost}), "01100") << text;
    EXPECT_EQ(read(text, {TraceFormat::kZeroIsLost}), "10011") << text;
  }
}

TEST_F(TraceFile, FlagsThatAreNoFlagsAreRefused) {
  const TraceOptions flags{TraceFormat::kOneIsLost};
  EXPECT_THAT(read("0\n1\n2\n", flags), HasSubstr("walk.txt, line 3: expected only 0 and 1"));
  EXPECT_THAT(read("a,b\n0,1\n1,0\n", flags), HasSubstr("2 columns of only 0 and 1"));
  EXPECT_THAT(read("\n", flags), HasSubstr("is empty"));
  EXPECT_THAT(read("0110", {TraceFormat::kOneIsLost, 5}),
              HasSubstr("has 4 packets, but `sent` is 5"));
}

}  // namespace
}  // namespace layercast
