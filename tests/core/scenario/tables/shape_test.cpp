#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "core/base/error.h"
#include "core/scenario/tables/table.h"

namespace layercast {
namespace {

using testing::HasSubstr;

// What `read` gives, or its refusal.
std::string answer(const std::string& text, const auto& read) {
  std::vector<std::string> notes;
  try {
    return fmt::format("{}", read(TableFile{text, "t", notes}));
  } catch (const BadInput& refusal) {
    return refusal.what();
  }
}

std::string seats(const std::string& text, const std::string& column = "SINR") {
  return answer(text, [&](const auto& file) { return read_seats_table(file, column).sinr_db; });
}

TEST(TableShape, GeneratedWalksKeepEverySeat) {
  const std::vector<std::string> gaps{"N/A", "", "NaN"};
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 draw(seed);
    const char separator = kSeparators[seed % 4];
    std::string text = fmt::format("{}Time{}SINR\n", seed % 3 == 0 ? "# North\n" : "", separator);
    std::vector<double> known;
    for (int row = 0; row < 30; ++row) {
      std::string cell = gaps[draw() % 3];
      if (draw() % 2 == 0) {
        known.push_back(0.5 + static_cast<double>(draw() % 30));
        cell = fmt::format("{}{}{}", seed % 5 == 0 ? "+" : "", known.back(),
                           seed % 7 == 0 ? " dB" : "");
      }
      text += fmt::format("12:00:{:02}{}{}\n", row, separator, cell);
    }
    std::ranges::sort(known, std::greater());
    EXPECT_EQ(seats(text, "2"), fmt::format("{}", known)) << text;
    EXPECT_EQ(seats(text), fmt::format("{}", known)) << text;
  }
}

TEST(TableShape, NoValueIsDroppedAsATitle) {
  EXPECT_THAT(seats("Seat,SINR\nA,4\nB,no signal\nC,9\nD,8\n", "2"),
              HasSubstr("line 2: may be a title"));
}

TEST(TableShape, ACommentDoesNotOverruleTheHeadings) {
  EXPECT_THAT(seats("Block Row SINR\n# SINR in dB\n21 1 4.5\n"), HasSubstr("line 1 or line 2"));
  EXPECT_EQ(seats("Block Row SINR\n# SINR in dB\n21 1 4.5\n", "3"), "[4.5]");
  EXPECT_EQ(seats("# SINR in dB\nBlock Row SINR\n21 1 4.5\n"), "[4.5]");
}

TEST(TableShape, AHeadingSettlesTheSeparator) {
  const std::string text = "Seat SINR\n1 11,8\n2 4,5\n";
  EXPECT_THAT(seats(text, "2"), HasSubstr("may be separated by"));
  EXPECT_EQ(seats(text), "[11.8, 4.5]");
  EXPECT_EQ(seats("Place,SINR\nBlock 21 north,5.5 dB\nBlock 22 north,4.5 dB\n", "2"), "[5.5, 4.5]");
}

TEST(TableShape, NoCellIsReadFromItsNeighboursColumn) {
  EXPECT_THAT(seats("t,lat,SINR,cqi\n1,48,20,15\n2,1.5,15\n"), HasSubstr("line 3: has 3 cells"));
  EXPECT_THAT(seats("Place,Row,SINR,Remark\nA,1,20,\nA, upper,2,1.5,\n"),
              HasSubstr("line 3: has 5 cells"));
  EXPECT_THAT(seats("GPS,SINR,Remark\n48,11,1.5,\n"), HasSubstr("by its number"));
  EXPECT_EQ(seats("Seat,SINR,Remark\n1,5.5,wet\n2,4.5\n"), "[5.5, 4.5]");
}

TEST(TableShape, ANameWithABlankHidesNoEmptyCell) {
  for (const char* text : {
           "Seat    SINR  CQI\nNorth   12.5  9\nEast 2  3.5\n",
           "Seat    SINR  CQI\nSüd     12.5  9\nEast 2        4\n",
           "Seat   SINR Note\n\nEast 2 3.5\nEast 3 12.5\n",
           "  Seat  SINR  CQI\r\n North  12.5    9\r\nEast 2   3.5     \r\n",
           "# Seat  SINR  CQI\nNorth   12.5  9\nEast 2  3.5\n",
           "# Seat   SINR CQI\nNorth  12.5 9\nEast 2 3.5\n",
       }) {
    for (const char* column : {"SINR", "2"})
      EXPECT_THAT(seats(text, column), HasSubstr("line 3: \"East 2\" may be two cells")) << text;
  }
}

TEST(TableShape, AnAlignedRowIsNotShiftedEitherWay) {
  for (const auto& [text, name] : std::vector<std::pair<std::string, std::string>>{
           {"Row  SINR  Height  Note\n3    12    25      seated\n     9     25      no seat\n",
            "no seat"},
           {"Row  SINR  CQI  Note    Gate\n3    12    5    seated  A\n     9     5    no way  A\n"
            "     8     5    a b c\n",
            "no way"},
           {"SINR  Row  Note\n12    3    seated\n      2    not measured\n", "not measured"},
           {"Band     Row  SINR  Note\nn78      3    12    wet\n700 MHz  21   9\n", "700 MHz"},
           {"Seat  SINR  Row\n   7    12    3\n3 14     9\n", "3 14"},
       })
    EXPECT_THAT(seats(text), HasSubstr("line 3: \"" + name + "\" may be two cells")) << text;
}

TEST(TableShape, ABlankInAHeadingShiftsNoColumn) {
  for (const char* text : {
           "Cell ID  SINR  Row  Band\n301      9.0   21   East 2\n",
           " Block  SINR (dB)\nEast 2        9.0\n",
           " Block   Band  SINR (dB)  RSRP (dBm)\nEast 2  LTE 3        9.0         -80\n",
           " Block  SINR (dB)\nEast 2     -10.25\n",
       })
    EXPECT_THAT(seats(text), HasSubstr("line 2: \"East 2\" may be two cells")) << text;
  EXPECT_EQ(seats("   Block  \"SINR (dB)\"\n\"East 2\"            9\n", "SINR (dB)"), "[9]");
}

TEST(TableShape, JoinedFilesMayEachHaveAByteOrderMark) {
  EXPECT_EQ(seats("\uFEFFSINR,RSRP\r\n9,-90\r\n\uFEFFSINR,RSRP\r\n12,-80\r\n"), "[12, 9]");
  EXPECT_EQ(seats("\uFEFF9\n\uFEFF# South\n\uFEFF12\n", "1"), "[12, 9]");
}

TEST(TableShape, ACommaTooManyIsNamed) {
  EXPECT_THAT(seats("SINR\n9,5\n12,5\n"), HasSubstr("If a comma is a decimal mark"));
  EXPECT_EQ(seats("SINR\n\"9,5\"\n\"12,5\"\n"), "[12.5, 9.5]");
}

TEST(TableShape, BlanksWithOneReadingAreRead) {
  for (const char* text : {
           "Seat SINR CQI\nNorth 12.5 9\nEast 2 3\n",
           "Seat SINR CQI\nNorth 12.5 9 \nEast 2 3 \n",
           "Seat SINR CQI\nNorth 12.5 9 \nEast 2 3\n",
           "Seat  SINR CQI\nEast  12.5 9\nNorth 2    3 \n",
           "Seat_and_block  SINR  CQI\nNorth 12.5 9\nEast 2 3\n",
           "Seat      SINR  CQI\nNorth     12.5  9\n\"East 2\"  2     -\n",
           "Seat      SINR  CQI\nNorth     12.5  9\nEast  2  3\n",
           "Seat SINR Note\nNorth 12.5 wet\n\"East\" 2 3.5 \n",
       })
    EXPECT_EQ(seats(text), "[12.5, 2]") << text;
}

TEST(TableShape, AFullLogIsRead) {
  for (const char* text : {
           "iface SINR rssi\nwlan0 12  -80\nwlan0 2 -100\n",
           "tech SINR CQI\nLTE 12 9 \nLTE 2 3\n",
           "technology SINR rssi\nNR-NSA 12     -100\nLTE 2     -100\n",
           "lat SINR rsrp pci\n51.50000 012 -80 301\n51.50001 2.0 -80 301\n",
           "technology SINR\nLTE 12\nLTE 2\n",
           "tech SINR cell\nLTE 12 A4DF\nLTE 2 4021\n",
       })
    EXPECT_EQ(seats(text), "[12, 2]") << text;
}

TEST(TableShape, NoRowPassesForAComment) {
  EXPECT_THAT(seats("Seat,SINR\nA1,9.5\n#20,1.5\n"), HasSubstr("line 3: may be a comment"));
  EXPECT_EQ(seats("Seat,SINR\nA1,9.5\n\"#20\",1.5\n# the end\n"), "[9.5, 1.5]");
  EXPECT_THAT(seats("# t,SINR,CQI\n1,20,15\n# t,CQI,SINR\n2,15,1\n"), HasSubstr("other headings"));
}

TEST(TableTimes, ContradictTheIntervalInAnyUnit) {
  const auto packets = [](const std::string& heading, std::int64_t start, std::int64_t step,
                          double interval_ms) {
    std::string text = heading + ",seq\n";
    for (int row = 0; row < 300; ++row) text += fmt::format("{},{}\n", start + step * row, row);
    const TraceOptions options{.column = "seq", .interval_ms = interval_ms};
    return answer(text,
                  [&](const auto& file) { return read_trace_table(file, options).counts.sent; });
  };
  const auto check = [&](const std::string& heading, std::int64_t start, std::int64_t step) {
    EXPECT_EQ(packets(heading, start, step, 100), "300") << heading;
    EXPECT_THAT(packets(heading, start, step, 10), HasSubstr("`interval_ms`")) << heading;
  };
  check("time", 1'773'500'000'000, 100);
  check("time", 0, 100);
  check("t_us", 0, 100'000);
  check("time_ns", 0, 100'000'000);
}

TEST(TableTimes, ShowRowsThatAreNoSegments) {
  const auto segments = [](const std::string& text) {
    return answer(text,
                  [](const auto& file) { return read_sizes_table(file, {"base"}, 1000).size(); });
  };
  for (const double step : {1.0, 0.5, 0.04}) {
    std::string indexed = ",pts_time,base\n", bounded = "start,end,base\n",
                timed = "duration_s,base\n";
    for (int row = 0; row < 50; ++row) {
      const int bytes = 30'000 + row * 7919 % 1000;
      indexed += fmt::format("{},{:.3f},{}\n", row, row * step, bytes);
      bounded += fmt::format("{:.3f},{:.3f},{}\n", row * step, (row + 1) * step, bytes);
      timed += fmt::format("{:.3f},{}\n", step, bytes);
    }
    for (const std::string& text : {indexed, bounded, timed})
      EXPECT_EQ(segments(text) == "50", step == 1) << segments(text);
  }
}

}  // namespace
}  // namespace layercast
