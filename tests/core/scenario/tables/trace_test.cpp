#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <functional>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/scenario/tables/table.h"

namespace layercast {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// A hundred packets, of which ten are lost.
const std::string kWalk =
    "00000000001110000000000000000000000000001000000000"
    "00000000001111110000000000000000000000000000000000";

// In a row's pattern, {0} is the packet's number, {1} counts the rows, {2} is its time in ms,
// {3} is 1 if it was lost, and {4} whether it arrived.
std::string rows(const std::string& pattern, bool lost_too, std::uint64_t first,
                 std::uint64_t wrap) {
  std::string text;
  for (std::uint64_t packet = 0, row = 1; packet < kWalk.size(); ++packet) {
    if (kWalk[packet] == '1' && !lost_too) continue;
    text += fmt::format(fmt::runtime(pattern + "\n"), (first + packet) % wrap, row++, 20 * packet,
                        kWalk[packet], kWalk[packet] == '0' ? "True" : "False");
  }
  return text;
}

std::string arrivals(const std::string& pattern = "{0}", std::uint64_t first = 21'000,
                     std::uint64_t wrap = 1ULL << 40) {
  return rows(pattern, false, first, wrap);
}

std::string all_sent(const std::string& pattern) { return rows(pattern, true, 0, 1000); }

// The numbers of so many packets from `first` on, less those at the indices that are lost.
std::string numbers(std::int64_t first, std::int64_t count, std::int64_t wrap,
                    const auto& is_lost) {
  std::string text;
  for (std::int64_t i = 0; i < count; ++i) {
    if (!is_lost(i)) text += std::to_string((first + i) % wrap) + "\n";
  }
  return text;
}

bool every_tenth(std::int64_t packet) { return packet % 10 == 3; }

// {0} counts the rows from 1, {1} is a hundred times that, and {2} three times.
std::string repeated(const std::string& pattern, int count) {
  std::string text;
  for (int row = 1; row <= count; ++row)
    text += fmt::format(fmt::runtime(pattern + "\n"), row, 100 * row, 3 * row);
  return text;
}

class Traces : public testing::Test {
 protected:
  // A 1 for each packet lost, or else the refusal.
  std::string read(const std::string& text, TraceOptions options = {}) {
    options.even_rows = true;
    notes_.clear();
    try {
      const TraceFile trace = read_trace_table({text, "walk.txt", notes_}, options);
      std::string digits;
      for (const std::uint8_t lost : trace.lost) digits += lost == kLostPacket ? '1' : '0';
      return digits;
    } catch (const BadInput& error) {
      return error.what();
    }
  }

  // Such as "3 of 100", or else the refusal.
  std::string loss(const std::string& text, const TraceOptions& options = {}) {
    std::string digits = read(text, options);
    if (digits.starts_with("walk.txt")) return digits;
    return fmt::format("{} of {}", std::ranges::count(digits, '1'), digits.size());
  }

  std::vector<std::string> notes_;
};

const TraceOptions kOneIsLost{TraceFormat::kOneIsLost};
const TraceOptions kZeroIsLost{TraceFormat::kZeroIsLost};
const TraceOptions kCounts{TraceFormat::kCounts};

TEST_F(Traces, ReorderedRepeatedAndStrayNumbersAreReportedAndLoseNothing) {
  for (const char* text : {"0\n2\n1\n1\n3\n300\n", "0, 2, 1, 1, 3, 300"}) {
    EXPECT_EQ(read(text, {.sent = 4}), "0000");
    EXPECT_THAT(notes_, Contains(HasSubstr("1 repeated and 1 out of range")));
  }
}

TEST_F(Traces, SentAndFirstDecideTheLossesAtTheEndsAndWithoutThemTheAssumptionIsPrinted) {
  EXPECT_EQ(read("1\n2\n", {.sent = 5}), "10011");
  EXPECT_THAT(notes_, IsEmpty());
  EXPECT_EQ(read("4000\n4002\n", {.first = 3999}), "1010");
  EXPECT_EQ(read("4000\n4002\n"), "010");
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("assuming that packets 4000 to 4002 were sent")));
  EXPECT_EQ(read(arrivals("{0}", 1), {.sent = 100}), kWalk);
  EXPECT_EQ(read(arrivals(), {.sent = 50, .first = 21'050}), kWalk.substr(50));
  EXPECT_EQ(loss(numbers(0, 3000, 1 << 16, every_tenth), {.sent = 1000, .first = 500}),
            "100 of 1000");
  EXPECT_THAT(read(arrivals(), {.first = 1}), HasSubstr("21000 is far from 1"));
}

TEST_F(Traces, AnEmptyListLostAllThatWasSent) {
  EXPECT_EQ(read("", {.sent = 3}), "111");
  EXPECT_EQ(read("", {.column = "1", .sent = 3}), "111");
  EXPECT_EQ(read("frame.number,rtp.seq\n", {.column = "rtp.seq", .sent = 3}), "111");
  EXPECT_THAT(read(""), HasSubstr("give `sent`"));
}

TEST_F(Traces, NumbersStartAnywhereAndWrapAt16Or32Bits) {
  for (const std::uint64_t wrap : {1ULL << 16, 1ULL << 32}) {
    for (const std::uint64_t first : {std::uint64_t{3000}, wrap - 50, wrap - 11}) {
      EXPECT_EQ(read(arrivals("{0}", first, wrap)), kWalk);
      EXPECT_EQ(read(arrivals("{0}", first, wrap), {.sent = 100, .first = first}), kWalk);
    }
  }
  EXPECT_EQ(read("1\n2\n", {.first = 65'535}), "1100");
  EXPECT_EQ(read(arrivals("{0}", 65'500)), kWalk);
}

TEST_F(Traces, ALongStreamIsReadRightlyThroughWrapsReorderingRepeatsAndStrays) {
  Random random(Stream::kLosses, {7});
  const auto below = [&](double limit) {
    return static_cast<std::uint64_t>(random.uniform() * limit);
  };
  std::string truth(150'000, '0');
  std::multimap<std::uint64_t, std::uint64_t> by_arrival;
  for (std::uint64_t packet = 0; packet < truth.size(); ++packet) {
    if (packet > 0 && packet < 149'000 && (below(10) == 0 || packet / 500 % 40 == 9))
      truth[packet] = '1';
    if (truth[packet] == '1') continue;
    for (int copy = below(50) == 0 ? 2 : 1; copy > 0; --copy) {
      by_arrival.emplace(packet + (below(30) == 0 ? below(40) : 0), 60'000 + packet);
    }
    if (packet > 125'000 && packet % 10'000 == 5000) by_arrival.emplace(packet, 90'000 + packet);
  }
  std::string text;
  for (const auto& [time, number] : by_arrival) text += std::to_string(number % 65'536) + "\n";
  EXPECT_TRUE(read(text) == truth) << read(text).substr(0, 200);
}

TEST_F(Traces, AStrayIsLeftOutWhereItsNeighboursAgreeAndElseRefusedWithItsLine) {
  for (const std::string stray : {"21130", "21900", "60000", "3", "99999999999"}) {
    std::string text = arrivals();
    EXPECT_EQ(read(text.insert(text.find("21030"), stray + "\n")), kWalk) << stray;
  }
  EXPECT_THAT(read("7\n" + arrivals()), HasSubstr("line 2: 21000 is far from 7. Remove a stray"));
  EXPECT_THAT(read(arrivals() + "22000\n"), HasSubstr("line 91: 22000 is far"));
  EXPECT_EQ(read("7\n" + arrivals() + "22000\n", {.sent = 100}), kWalk);
}

TEST_F(Traces, ASenderThatStartsAgainIsRefusedWithItsLine) {
  for (const std::uint64_t again : {21'000, 21'050, 20'500, 0, 30'000, 60'000}) {
    EXPECT_THAT(read(arrivals() + arrivals("{0}", again)),
                AllOf(HasSubstr("line 91:"), HasSubstr("started again")))
        << again;
  }
  const std::string thousand = numbers(0, 1000, 1 << 16, every_tenth);
  EXPECT_THAT(read(thousand + thousand), AllOf(HasSubstr("line 901:"), HasSubstr("`joined`")));
  EXPECT_THAT(read(arrivals("{0}", 0) + arrivals("{0}", 0), {.sent = 200}), HasSubstr("line 91:"));
  EXPECT_EQ(read(arrivals() + arrivals("{0}", 30'000), {.sent = 9100}),
            kWalk + std::string(8900, '1') + kWalk);
}

TEST_F(Traces, AnOutageMayCrossTheWrapOrLastOverHalfOfIt) {
  for (const int outage : {4000, 40'000}) {
    const std::string text = numbers(1, 66'000 + outage, 1 << 16, [&](std::int64_t i) {
      return i >= 62'999 && i < 62'999 + outage;
    });
    EXPECT_EQ(loss(text, {.sent = 66'000 + outage, .first = 1}),
              fmt::format("{} of {}", outage, 66'000 + outage));
    EXPECT_THAT(read(text), HasSubstr("give a `sent` that covers it"));
  }
}

TEST_F(Traces, ANarrowCounterIsAskedForItsWidthAndNeverToBeSplit) {
  for (const int bits : {4, 8, 12, 24}) {
    const std::string text = numbers((1 << 24) - 1096, 12'000, 1 << bits, every_tenth);
    EXPECT_THAT(read(text),
                AllOf(HasSubstr(fmt::format("wrap_bits = {}", bits)), Not(HasSubstr("joined"))));
    EXPECT_EQ(loss(text, {.wrap_bits = bits, .short_outages = true}), "1200 of 12000");
    EXPECT_EQ(loss(text, {.sent = 12'000, .wrap_bits = bits}), "1200 of 12000");
  }
}

TEST_F(Traces, ANarrowCounterMayLoseMostOfATurn) {
  const auto outage = [](int length) {
    return [=](std::int64_t i) { return i >= 800 && i < 800 + length; };
  };
  EXPECT_THAT(read(numbers(3000, 3000, 4096, outage(1000))), HasSubstr("wrap_bits = 12"));
  const std::string text = numbers(0, 3000, 256, outage(220));
  EXPECT_THAT(read(text, {.wrap_bits = 8}), HasSubstr("`sent` that covers it"));
  EXPECT_EQ(loss(text, {.sent = 3000, .wrap_bits = 8}), "220 of 3000");
}

TEST_F(Traces, WholeTurnsOfANarrowCounterNeedSentOrATime) {
  for (const int outage : {300, 256 + 9, 3 * 256 + 100}) {
    const auto is_lost = [&](std::int64_t i) { return i >= 800 && i < 800 + outage; };
    const std::string text = numbers(7, 3000, 256, is_lost);
    const std::string truth = std::string(3000, '0').replace(800, outage, outage, '1');
    EXPECT_THAT(read(text, {.wrap_bits = 8}), HasSubstr("Give `sent`"));
    EXPECT_EQ(read(text, {.sent = 3000, .wrap_bits = 8}), truth);
    std::string timed = "time,seq\n";
    for (int i = 0; i < 3000; ++i) {
      if (!is_lost(i)) timed += fmt::format("{},{}\n", 20 * i, i % 256);
    }
    EXPECT_EQ(read(timed, {.column = "seq", .wrap_bits = 8}), truth);
    EXPECT_EQ(read(timed, {.column = "seq", .skips = "1", .wrap_bits = 8}), truth);
  }
}

TEST_F(Traces, TheWidthAndTheFirstNumberMustFitTheNumbers) {
  const auto none = [](std::int64_t) { return false; };
  const TraceOptions narrow{.wrap_bits = 8, .short_outages = true};
  EXPECT_THAT(read(numbers(0, 3000, 250, none), narrow), HasSubstr("only from 0 to 249"));
  EXPECT_THAT(read(numbers(0, 3000, 4096, none), narrow), HasSubstr("line 257: 256 has more bits"));
  EXPECT_EQ(loss(numbers(3, 2991, 256, none), {.sent = 3000, .first = 250, .wrap_bits = 8}),
            "9 of 3000");
  EXPECT_THAT(read("0\n" + arrivals("{0}", 2000)), HasSubstr("line 2: 2000 is far from 0"));
}

TEST_F(Traces, ALeapThatSentHasNoRoomForIsNoOutage) {
  const std::string text =
      numbers(0, 5000, 1 << 16, [](std::int64_t i) { return i >= 1500 && i < 3500; });
  EXPECT_THAT(read(text, {.sent = 3000}), HasSubstr("line 1501: skips 2,000 numbers"));
  EXPECT_EQ(loss(text, {.sent = 5000}), "2000 of 5000");
}

TEST_F(Traces, TheRowThatHasTheNamedColumnHoldsTheHeadings) {
  for (const char* top : {"time,seq\ns,packets\n", "interval_ms,20\nsent,100\ntime,seq\n",
                          "# time,seq\n", "2027 walk\ntime,seq\n", "Walk\nвремя,seq\n",
                          "time,seq\n[ms],\n", "time,seq\n-,-\n", "# seq\ntime,seq\n"})
    EXPECT_EQ(read(top + arrivals("{2},{0}"), {.column = "seq"}), kWalk) << top;
  EXPECT_EQ(read("#,seq\n" + arrivals("{1},{0}"), {.column = "seq"}), kWalk);
  EXPECT_EQ(read("# seq\n" + arrivals("{1} {0}"), {.column = "seq"}), kWalk);
  EXPECT_EQ(read("Walk 3\n" + arrivals("{2} {0}", 0), {.column = "2"}), kWalk);
  EXPECT_THAT(read("rx time seq\n" + arrivals("{2} {0}"), {.column = "seq"}),
              HasSubstr("not one cell for each column"));
  EXPECT_EQ(read("rssi seq\n" + arrivals("-61,5 {0}"), {.column = "seq"}), kWalk);
}

TEST_F(Traces, ABrokenFirstValueIsNoTitle) {
  for (const std::string cell : {"NaN", "n/a", "-", "#N/A", "1*", "null", "１"}) {
    EXPECT_THAT(read(cell + "\n0\n1\n", kOneIsLost), HasSubstr("line 1: expected only")) << cell;
    EXPECT_THAT(read("fate\n" + cell + "\n0\n1\n", kOneIsLost), HasSubstr("line 2: expected only"))
        << cell;
  }
  EXPECT_THAT(read("NaN", kOneIsLost), HasSubstr("line 1: expected only"));
  EXPECT_THAT(read("lost\noops\n0\n1\n", kOneIsLost), HasSubstr("line 2: expected only"));
  EXPECT_THAT(read("fate\ngone\ngone\n0\n", kOneIsLost), HasSubstr("line 2: expected only"));
  EXPECT_THAT(read("0\n100\n0\n0\n", kOneIsLost), HasSubstr("line 2: expected only"));
}

TEST_F(Traces, AHeadingThatIsANumberComesBeforeAPosition) {
  const std::string text = "time,1,2\n" + all_sent("{2},0,{3}");
  EXPECT_EQ(read(text, {TraceFormat::kOneIsLost, "2"}), kWalk);
  EXPECT_EQ(loss(text, {TraceFormat::kOneIsLost, by_number("2")}), "0 of 100");
}

TEST_F(Traces, TwoStreamsAreRefusedAsSuchAndWherePicksOne) {
  for (const std::string pattern :
       {"{0},a\n4{1:04},b", "{0},a\n4{1:04},b\n5{1:04},c", "{0},a\n210{1:02},b"}) {
    const std::string text = "seq,ssrc\n" + arrivals(pattern);
    EXPECT_THAT(read(text, {.column = "seq"}),
                AllOf(HasSubstr("two streams"), HasSubstr(R"("a" in 90 rows)")));
    EXPECT_EQ(read(text, {.column = "seq", .where = {{"ssrc", "a"}}}), kWalk);
  }
  EXPECT_THAT(read("1\n2\n3\n40000\n40001\n40002\n4\n5\n"), HasSubstr("two streams"));
}

TEST_F(Traces, RequestsAndRepliesAreNoLosslessStream) {
  std::string text;
  for (int i = 0; i < 3000; ++i)
    text += fmt::format(fmt::runtime(every_tenth(i) ? "{0}\n" : "{0}\n{0}\n"), i + 1);
  EXPECT_THAT(read(text), AllOf(HasSubstr("two streams"), HasSubstr("replies = true")));
  EXPECT_EQ(loss(text, {.replies = true}), "300 of 3000");
  EXPECT_EQ(loss(text, {.replies = false}), "0 of 3000");
}

TEST_F(Traces, ATableIsRefusedUntilItsColumnIsNamed) {
  const std::vector<std::pair<std::string, std::string>> tables{
      {arrivals("{0} -61"), "1"},
      {arrivals("{1}\t{0}"), "2"},
      {arrivals("5.{2:04}      id {0}       udp 1460"), "3"},
      {"Tribüne süd\n\nseq;rssi\n" + arrivals("{0};-61,5"), "seq"},
      {"frame.number,rtp.seq,_ws.expert\n" + arrivals("{1},{0},"), "rtp.seq"},
      {"frame,seq,info\n" + arrivals("{1},{0},ok; mark"), "SEQ"},
      {"No.;frame.time;srt.seqno;srt.ack_seqno\n1;Jan  5, 2021;;7\n" +
           arrivals("{1};Jan  5, 2021;{0};"),
       "srt.seqno"},
      {"time\trssi\tSeq no\nms\tdBm\t\n" + arrivals("{2}\t\t{0}"), "seq_no"},
  };
  for (const auto& [text, column] : tables) {
    EXPECT_THAT(read(text), HasSubstr("Add column = ")) << text.substr(0, 100);
    EXPECT_EQ(read(text, {.column = column}), kWalk) << text.substr(0, 100);
    EXPECT_THAT(notes_, Contains(HasSubstr("not reading")));
  }
  const std::string headed = "No.,Time,Id\n" + arrivals("{1},{2},{0}");
  EXPECT_THAT(read(headed, {.column = "4"}), HasSubstr("must name one column"));
  EXPECT_THAT(read(headed, {.column = "Time"}), HasSubstr("does not count up by ones"));
  EXPECT_THAT(read(all_sent("{3}")), HasSubstr("check `format`"));
}

TEST_F(Traces, OneColumnIsReadHoweverItWasSaved) {
  for (const std::string& text :
       {"\ufeff" + arrivals("{0}\r"), "Packet loss at half time\n" + arrivals(),
        "Walk, north\nseq\n" + arrivals("{0}.0"), ",seq,\n" + arrivals(",\"{0}\",")}) {
    EXPECT_EQ(read(text), kWalk) << text.substr(0, 100);
  }
}

TEST_F(Traces, WhereLeavesOutTheRowsOfLostPackets) {
  const std::string text = "seq,received\n" + all_sent("{0},{4}");
  EXPECT_THAT(read(text), AllOf(HasSubstr(R"(line 2: "0|True")"),
                                HasSubstr(R"("False" in 10 rows, "True" in 90 rows)"),
                                HasSubstr("add where = ")));
  EXPECT_EQ(read(text, {.column = "seq", .where = {{"received", "true"}}}), kWalk);
  EXPECT_EQ(read(text, {.where = {{"2", "!False"}}}), kWalk);
  EXPECT_EQ(read("seq,rtt\n0,3.1\n1,\n2,2.9\n", {.where = {{"rtt", "!"}}}), "010");
  EXPECT_THAT(read(text, {.where = {{"received", "ok"}}}),
              AllOf(HasSubstr("no row is left"), HasSubstr("in 90 rows")));
}

TEST_F(Traces, NamingTheNumbersAloneDoesNotHideThem) {
  for (const auto& [arrived, lost] :
       {std::pair("no", "yes"), {"ok", "timeout"}, {"1", "0"}, {"2{}.5", ""}, {"2{}.5", "-1"}}) {
    for (const int phase : {0, 3}) {
      std::string text = "seq,fate\n";
      for (int i = 0; i < 3000; ++i) {
        const char* fate = every_tenth(i + phase) ? lost : arrived;
        if (i != 1500) text += fmt::format("{},{}\n", i, fmt::format(fmt::runtime(fate), i));
      }
      EXPECT_THAT(read(text, {.column = "seq"}), HasSubstr("may mark lost packets")) << lost;
      EXPECT_EQ(loss(text, {.column = "seq", .where = {{"fate", "!none"}}}), "1 of 3000");
    }
  }
}

TEST_F(Traces, WhatIsNoListOfArrivalsIsNotReadAsLossless) {
  for (const std::string& text :
       {"seq,lost\n" + all_sent("{0},{3}"), std::string("lost_seq\n10\n11\n12\n"),
        all_sent("{0}\t{3}\t0.031000"), std::string("seq,status\n0,ok\n1,LOST\n2,ok\n"),
        std::string("seq,rtt\n0,3.1\n1,\n2,2.9\n"), std::string("seq,rtt\n0,3.1\n1,-1\n2,2.9\n"),
        arrivals("{1}\t5.{2:04}1"), "ssrc,seq\n" + arrivals("a,{0}\nb,{1}", 0),
        std::string("second,sent,lost\n0,250,100\n1,250,125\n"),
        arrivals("64 bytes from ::1: icmp_seq={0} ttl=64"),
        "No.,Info\n" + arrivals("{1},\"PT=33, Seq={0}\""), arrivals("{0} RTP PT=33, Seq=7,")}) {
    EXPECT_THAT(read(text), testing::StartsWith("walk.txt")) << text.substr(0, 100);
  }
}

TEST_F(Traces, FlagsAndCountsThatCouldMeanSomethingElseAreRefused) {
  EXPECT_THAT(read("retry,lost\n0,no\n0,yes\n", kOneIsLost), HasSubstr("Add column = "));
  EXPECT_THAT(read("a,b\n0,1\n1,0\n", kOneIsLost), HasSubstr("Add column = "));
  EXPECT_THAT(read(all_sent("{3} 0"), kOneIsLost), HasSubstr("Add column = "));
  EXPECT_THAT(read("seq,received\n" + all_sent("{0},{4}"), {TraceFormat::kOneIsLost, "received"}),
              HasSubstr("says the opposite"));
  EXPECT_THAT(read("4,1\n4,3\n", kCounts), HasSubstr("column = { sent = "));
  EXPECT_THAT(read("sent,lost\n4,1\n8,1\n12,2\n", kCounts), HasSubstr("totals = true"));
}

TEST_F(Traces, OrdinaryColumnsAreNotTakenForMarksOfLoss) {
  const std::string lossless = repeated("{0},12:00:{0},{0},-6{0},1200,udp", 500);
  EXPECT_EQ(loss("No,time,seq,rssi,bytes,kind\n" + lossless, {.column = "seq"}), "0 of 500");
  std::string text = "seq,marker\n";
  for (int i = 0; i < 3000; ++i) {
    if (i % 100 != 7) text += fmt::format("{},{}\n", i, i % 5 == 4);
  }
  EXPECT_EQ(loss(text, {.column = "seq"}), "30 of 3000");
}

TEST_F(Traces, OddLevelsAreNoMarksWhereTheNumbersHaveManyGaps) {
  const auto walk = [](const auto& is_lost) {
    std::string text;
    for (int packet = 0; packet < 300; ++packet) {
      if (!is_lost(packet))
        text += fmt::format("{} {}\n", packet, packet % 30 == 7 ? 255 : packet % 6);
    }
    return text;
  };
  EXPECT_EQ(loss(walk(every_tenth), {.column = "1"}), "30 of 300");
  EXPECT_THAT(read(walk([](int packet) { return packet / 30 == 4; }), {.column = "1"}),
              HasSubstr("may mark lost packets"));
}

TEST_F(Traces, AStrayQuoteSwallowsNoRows) {
  const TraceOptions options{.column = "seq", .sent = 4};
  EXPECT_THAT(read("seq,note\n0,\n1,\"North\" gate\n2,\n3,row \"F\"\n", options),
              HasSubstr("line 3: has a stray quote"));
  EXPECT_THAT(read("seq,note\n0,\n1,\"North\n2,\n3,gate\"\n", options),
              HasSubstr("line 3: has a stray quote"));
  EXPECT_EQ(read("seq,note\n0,\n1,\"\"\"North\"\",\ngate\"\n3,\n", options), "0010");
}

TEST_F(Traces, FlagsMayStandInAColumnInRowsOrInATable) {
  for (const char* text :
       {"0\n1\n1\n0\n0\n", "011\r\n00\r\n", "0, 1, 1, 0, 0", "[0, 1, 1, 0, 0]\n",
        "[0. 1. 1. 0. 0.]", "[False, True, True, False, False]", "fate\nno\nyes\nYes\nno\nno\n"}) {
    EXPECT_EQ(read(text, kOneIsLost), "01100") << text;
    EXPECT_EQ(read(text, kZeroIsLost), "10011") << text;
  }
  EXPECT_EQ(read("0110 0000\n0001", kOneIsLost), "011000000001");
  EXPECT_EQ(read("0 1 1\n0 0", {TraceFormat::kOneIsLost, "*"}), "01100");
  EXPECT_EQ(read("time_ms,marker,lost,comment\n" + all_sent("{2},0,{3},"),
                 {TraceFormat::kOneIsLost, "lost"}),
            kWalk);
  EXPECT_EQ(read("seq,src,received\n" + all_sent("{0},nodeA,{4}"), {TraceFormat::kZeroIsLost, "3"}),
            kWalk);
  EXPECT_EQ(read(all_sent("0 {3}"), {TraceFormat::kOneIsLost, "2"}), kWalk);
}

TEST_F(Traces, FlagsThatCouldBeMisreadAreRefused) {
  EXPECT_THAT(read("0\n1\n2\n", kOneIsLost), HasSubstr("walk.txt, line 3: expected only 0 and 1"));
  EXPECT_THAT(read("mark,lost\n0,1\n0,0\n1,\n", {TraceFormat::kOneIsLost, "lost"}),
              HasSubstr("line 4: expected only"));
  EXPECT_THAT(read("icmp_seq,time,duplicate\n" + arrivals("{0},1.5,False"), kOneIsLost),
              HasSubstr(R"(("duplicate"), "False" in 90 rows)"));
  EXPECT_THAT(read(all_sent("{3} 0 0 0 0 0 0 0 0 0"), kOneIsLost), HasSubstr("Add column = "));
  EXPECT_THAT(read("received\n" + all_sent("{4}"), kOneIsLost), HasSubstr("says the opposite"));
  EXPECT_THAT(read("\n", kOneIsLost), HasSubstr("is empty"));
  EXPECT_THAT(read("0110", {.format = TraceFormat::kOneIsLost, .sent = 5}),
              HasSubstr("has 4 packets, but `sent` is 5"));
}

TraceOptions counts(const char* one, const char* its, const char* other, const char* others) {
  return {.format = TraceFormat::kCounts, .counts = {{one, its}, {other, others}}};
}

TEST_F(Traces, ARowOfCountsIsOneOutage) {
  for (const char* text : {"sent,lost\n4,1\n4,3\n", "Received;Sent\n3;4\n1;4\n",
                           "lost,received\n1,3\n3,1\n", "sent,lost,received\n4,1,3\n4,3,1\n"}) {
    EXPECT_EQ(read(text, kCounts), "00011110") << text;
  }
  EXPECT_EQ(read("4,1\n4,3\n", counts("sent", "1", "lost", "2")), "00011110");
  EXPECT_EQ(read("sent,lost\n4,0\n0,0\n8,4\n", kCounts), "000011110000");
  EXPECT_EQ(read("sent,lost\n4,0\n1,1\n4,0\n", kCounts), "000011110000");
  EXPECT_THAT(read("sent,lost\n4,5\n", kCounts), HasSubstr("line 2: has more lost"));
  EXPECT_THAT(read("sent,lost\n99999999999,1\n", kCounts), HasSubstr("passes the limit"));
}

TEST_F(Traces, CountsBesideOtherColumnsMustBeNamedAndAddUp) {
  const std::string link = "time,tx_packets,rx_packets,dropped\n" + repeated("{0},100,80,0", 300);
  const std::string srt = "Time,pktSent,pktRecv,pktRcvLoss\n" + repeated("{0},0,95,5", 60);
  for (const std::string& text : {link, srt, std::string("time,sent,lost\n0,100,1\n31,100,1\n")})
    EXPECT_THAT(read(text, kCounts), HasSubstr("column = { sent = "));
  EXPECT_EQ(loss(link, counts("sent", "tx_packets", "received", "rx_packets")), "6000 of 30000");
  EXPECT_EQ(loss(srt, counts("received", "pktRecv", "lost", "pktRcvLoss")), "300 of 6000");
  EXPECT_THAT(read("sent,received,lost\n100,80,0\n", kCounts),
              HasSubstr("line 2: sent is not lost plus received"));
  for (const TraceOptions& options :
       {{TraceFormat::kCounts, "Loss%"}, counts("sent", "2", "lost", "3")})
    EXPECT_THAT(read("Hop,Sent,Loss%\n1,1000,20.00\n", options), HasSubstr("is a percentage"));
}

TEST_F(Traces, CountsAreReadAsIperfWritesThem) {
  const std::string start = "sent,lost\n" + repeated("170,2", 270);
  EXPECT_EQ(loss(start + repeated("0,0", 30), kCounts), "5640 of 51000");
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("last 30 rows sent nothing")));
  EXPECT_EQ(loss(start + "70,1\n0,0\n", kCounts), "811 of 46240");
  EXPECT_EQ(loss(start + "45900,540\n", kCounts), "540 of 45900");
  EXPECT_EQ(loss(start + "45903,0\n45900,540\n", kCounts), "540 of 45900");
  EXPECT_EQ(loss(start + repeated("0,0", 269) + "45900,45730\n", kCounts), "46270 of 91800");
  EXPECT_EQ(loss("sent,lost\n170,6\n170,-4\n170,2\n",
                 {.format = TraceFormat::kCounts, .surplus = Surplus::kLate}),
            "4 of 510");
  EXPECT_THAT(read("sent,lost\n170,null\n", kCounts), HasSubstr("line 2: is null"));
  EXPECT_EQ(loss("sent,lost\n0,0\n0,0\n", {.format = TraceFormat::kCounts, .sent = 340}),
            "340 of 340");
}

TEST_F(Traces, ALabelledSummaryIsNoIntervalWhereverItStands) {
  const std::string half = repeated("{0},170,2", 100);
  TraceOptions named = counts("sent", "2", "lost", "3");
  EXPECT_THAT(read(half + "Sum,17000,200\n" + half, named), HasSubstr("line 101: has a label"));
  const std::string top = "time,sent,lost\nTotal,17000,200\n" + half;
  EXPECT_THAT(read(top, named), HasSubstr("line 2: has a label"));
  EXPECT_THAT(read(half + "Average,170,2\n", named), HasSubstr("line 101: has a label"));
  named.where = {{"time", "!Total"}};
  EXPECT_EQ(loss(top, named), "200 of 17000");
}

TEST_F(Traces, AnOutageStaysWholeWhereverRowsOfCountsCutIt) {
  constexpr std::size_t kRow = 10;
  for (const std::size_t length : {2, 7, 10, 13, 25}) {
    for (std::size_t begin = 20; begin < 30; ++begin) {
      const std::string walk = std::string(100, '0').replace(begin, length, length, '1');
      std::string text = "sent,lost\n";
      for (std::size_t at = 0; at < walk.size(); at += kRow)
        text += fmt::format("{},{}\n", kRow, std::ranges::count(walk.substr(at, kRow), '1'));
      EXPECT_THAT(read(text, kCounts), HasSubstr(std::string(length, '1'))) << text;
    }
  }
}

TEST_F(Traces, QuietAndSilentRowsOfCountsLastAsLongAsOthers) {
  const std::string calm = repeated("100,0", 20);
  for (const char* outage : {"60,60\n60,60\n60,60\n", "0,0\n0,0\n0,0\n", "0,0\n0,0\n100,100\n",
                             "0,0\n0,0\n300,300\n", "0,0\n0,0\n200,200\n"})
    EXPECT_EQ(loss(fmt::format("sent,lost\n{0}{1}{0}", calm, outage), kCounts), "300 of 4300")
        << outage;
}

TEST_F(Traces, SilentRowsAtTheStartAreAnOutageToo) {
  const std::string silence = "sent,lost\n" + repeated("0,0", 30), calm = repeated("100,0", 20);
  EXPECT_EQ(loss(silence + calm, kCounts), "3000 of 5000");
  EXPECT_EQ(loss(silence + "3100,3000\n" + calm, kCounts), "3000 of 5100");
  EXPECT_EQ(loss("sent,lost\n0,0\n" + calm, kCounts), "0 of 2000");
}

TEST_F(Traces, ACountIsNoPercentageAndHasAColumnOfItsOwn) {
  EXPECT_THAT(read("sent,lost\ncount,%\n250,20\n", kCounts), HasSubstr("is a percentage"));
  EXPECT_THAT(read("tx,rx\n250,200\n", counts("sent", "1", "received", "tx")),
              HasSubstr("read twice"));
}

TEST_F(Traces, EveryKindOfMarkIsSeenAndItsKeyGivesTheLoss) {
  for (const auto& [arrived, lost] : {std::pair("0.0{}", ""),
                                      {"0.0{}", "0"},
                                      {"0.{}", "-1"},
                                      {"{}ms", "n/a"},
                                      {"{}ms", "0ms"},
                                      {"{}", "65535"},
                                      {"-{}", "-999"},
                                      {"12:00:{}", "-"},
                                      {"{} ms", "timeout after 1 s"}}) {
    std::string text = "seq,fate\n";
    for (int i = 0; i < 200; ++i) {
      const bool is_lost = i < 2 || i == 50 || i > 196;
      text += fmt::format("{},{}\n", i,
                          fmt::format(fmt::runtime(is_lost ? lost : arrived), 20 + i * 7 % 23));
    }
    EXPECT_THAT(read(text, {.column = "seq"}), HasSubstr("may mark lost packets")) << lost;
    EXPECT_EQ(loss(text, {.column = "seq", .where = {{"fate", std::string("!") + lost}}}),
              "6 of 200")
        << lost;
  }
}

TEST_F(Traces, LeavingOneMarkOutDoesNotHideAnother) {
  const std::string text = "seq,fate\n0,ok\n1,late\n2,ok\n3,gone\n4,gone\n5,ok\n6,ok\n";
  EXPECT_THAT(read(text, {.where = {{"fate", "!late"}}}), HasSubstr("may mark lost packets"));
  EXPECT_EQ(read(text, {.where = {{"fate", "!late"}, {"2", "!none"}}}), "0100000");
  EXPECT_EQ(read(text, {.where = {{"fate", "ok"}}}), "0101100");
}

// A hundred rows of arrivals, 20 ms apart, of which those from 40 to 45 were not written.
std::string with_a_hole(const std::function<std::string(int row)>& time, int hole = 6) {
  std::string text = "time;lost\n";
  for (int row = 0; row < 100; ++row) {
    if (row < 40 || row >= 40 + hole) text += time(row) + ";0\n";
  }
  return text;
}

TEST_F(Traces, AClockInTicksOfItsOwnShowsMissingRows) {
  const auto text = [](int hole) {
    return "ticks " +
           with_a_hole([](int row) { return fmt::format("{0}.0-{0}.9", 2 * row); }, hole);
  };
  TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 20};
  EXPECT_EQ(loss(text(0), options), "0 of 100");
  EXPECT_THAT(read(text(1), options), HasSubstr("skips 1 row"));
  options.skips = "ticks time";
  EXPECT_EQ(read(text(6), options), std::string(100, '0').replace(40, 6, 6, '1'));
}

TEST_F(Traces, EveryKindOfClockShowsMissingRowsAndItsKeyGivesTheLoss) {
  const std::vector<std::function<std::string(int)>> clocks{
      [](int row) { return fmt::format("{}", (65500 + row) % 65536); },
      [](int row) { return fmt::format("{}", 1'800'000'000'000 + 20L * row + row * 7 % 3); },
      [](int row) { return fmt::format("{},{:03} s", row / 50, row % 50 * 20); },
      [](int row) { return fmt::format("{0}.0-{0}.9", 20 * row); },
      [](int row) {
        return fmt::format("{}:{:06.3f}", row < 70 ? "23:59" : "00:00", (row + 2930) % 3000 / 50.0);
      },
      [](int row) { return fmt::format("2027-01-06T08:00:{:06.3f}Z", row / 50.0); }};
  TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 20};
  for (const auto& clock : clocks) {
    options.skips.reset();
    EXPECT_EQ(loss(with_a_hole(clock, 0), options), "0 of 100") << clock(0);
    EXPECT_THAT(read(with_a_hole(clock, 1), options),
                HasSubstr("line 42: column 1 (\"time\") skips 1 row"))
        << clock(0);
    options.skips = "time";
    EXPECT_EQ(read(with_a_hole(clock), options), std::string(100, '0').replace(40, 6, 6, '1'))
        << clock(0);
  }
}

TEST_F(Traces, DelaysCoarseTimesAndTotalsAreNoMissingRows) {
  const TraceOptions options{
      .format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 20};
  const std::vector<std::function<std::string(int)>> columns{
      [](int row) { return std::to_string(20 * (row >= 30 && row < 50 ? 50 : row)); },
      [](int row) { return std::to_string(200 * (row / 10)); },
      [](int row) { return std::to_string(-60 - row * 7 % 11); }};
  for (const auto& column : columns)
    EXPECT_EQ(loss(with_a_hole(column, 0), options), "0 of 100") << column(45);
  const std::string total = with_a_hole([](int row) { return std::to_string(row * row / 400); }, 0);
  EXPECT_EQ(loss("laps" + total.substr(4), options), "0 of 100");
  EXPECT_THAT(read(total, options), HasSubstr(R"(("time") skips)"));
  EXPECT_EQ(loss("received_so_far,lost\n1,0\n2,0\n3,0\n3,1\n3,1\n4,0\n5,0\n6,0\n7,0\n", options),
            "2 of 9");
}

TEST_F(Traces, SkipsAreCountedExactlyHoweverManyAndWhateverLiesBetween) {
  TraceOptions options{.format = TraceFormat::kOneIsLost,
                       .column = "lost",
                       .skips = "time",
                       .interval_ms = 20,
                       .where = {{"phone", "a"}}};
  for (const double share : {0.05, 0.3, 0.7}) {
    for (const int others : {0, 1, 3}) {
      Random random(Stream::kLosses, {7});
      std::string text = "time,phone,lost\n";
      std::string truth;
      for (int packet = 0; packet < 2000; ++packet) {
        truth += packet % 1999 != 0 && random.uniform() < share ? '1' : '0';
        if (truth.back() == '0') text += fmt::format("{},a,0\n", 20 * packet);
        text += repeated(fmt::format("{},b,0", 20 * packet), others);
      }
      EXPECT_EQ(read(text, options), truth) << share << " " << others;
    }
  }
}

TEST_F(Traces, AStretchThatWhereLeavesOutIsNotMissing) {
  std::string text = "time,zone,lost\n";
  for (int row = 0; row < 200; ++row) text += fmt::format("{},{},0\n", 20 * row, row / 20 % 2);
  EXPECT_EQ(loss(text, {.format = TraceFormat::kOneIsLost,
                        .column = "lost",
                        .interval_ms = 20,
                        .where = {{"zone", "0"}}}),
            "0 of 100");
}

TEST_F(Traces, ATimeInSecondsShowsThinnedRowsWhereverTheFileBegins) {
  TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 20};
  for (const int first : {0, 20, 47}) {
    std::string whole = "time,lost\n";
    std::string thinned = whole, slow = whole;
    for (int packet = first; packet < 1001; ++packet) {
      const std::string row = fmt::format("14:00:{:02},0\n", packet / 50);
      whole += row;
      if (packet < 50 || packet == 1000 || packet % 50 >= (packet < 500 ? 2 : packet < 550 ? 5 : 8))
        thinned += row;
      if (packet < 50 || !every_tenth(packet)) slow += row;
    }
    options.skips.reset();
    EXPECT_EQ(loss(whole, options), fmt::format("0 of {}", 1001 - first));
    EXPECT_THAT(read(thinned, options), HasSubstr("skips = 1"));
    options.skips = "time";
    EXPECT_EQ(loss(thinned, options), fmt::format("95 of {}", 1001 - first));
    EXPECT_THAT(read(slow, options), HasSubstr("interval_ms = 22.222"));
  }
}

TEST_F(Traces, ATickMayHoldTwoRowsOrAMinute) {
  TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 1000};
  EXPECT_EQ(loss(
                [] {
                  std::string text = "time,lost\n";
                  for (int row = 25; row < 625; ++row)
                    text += fmt::format("14:{:02},0\n", row / 60);
                  return text;
                }(),
                options),
            "0 of 600");
  std::string halves = "time,lost\n";
  for (int row = 0; row < 200; ++row) {
    if (!every_tenth(row)) halves += fmt::format("{},0\n", row / 2);
  }
  options.interval_ms = 500;
  options.skips = "time";
  EXPECT_EQ(loss(halves, options), "20 of 200");
}

TEST_F(Traces, TimesWithoutColonsOrHoursAreTimes) {
  const TraceOptions options{
      .format = TraceFormat::kOneIsLost, .column = "lost", .skips = "time", .interval_ms = 1000};
  for (const char* form : {"{0}{1:02}{2:02}", "20260304{0:02}{1:02}{2:02}",
                           "20260304_{0:02}{1:02}{2:02}.0", "{1:02}:{2:02}.0"}) {
    const auto time = [&](int row) {
      const int second = 35'930 + row;
      return fmt::format(fmt::runtime(form), second / 3600, second / 60 % 60, second % 60);
    };
    EXPECT_EQ(loss(with_a_hole(time), options), "6 of 100") << form;
  }
}

// Of a time in ms since midnight, {0} to {3} are the hours, minutes, seconds and ms, {4} is the
// frame of 40 ms, and {5} the seconds since midnight.
std::string timed_flags(const std::string& form, int first_ms, int interval_ms, int missing) {
  std::string text = "time,lost\n";
  for (int row = 0; row < 4000; ++row) {
    if (row >= 2000 && row < 2000 + missing) continue;
    const int time = (first_ms + row * interval_ms) % 86'400'000;
    text += fmt::format(fmt::runtime(form), time / 3'600'000, time / 60'000 % 60, time / 1000 % 60,
                        time % 1000, time % 1000 / 40, first_ms / 1000 + row * interval_ms / 1000);
    text += every_tenth(row) ? ",1\n" : ",0\n";
  }
  return text;
}

TEST_F(Traces, HoweverATimeIsWrittenItShowsAnOutageAndNothingElse) {
  const std::vector<std::pair<std::string, int>> forms{{"{0:02}.{1:02}.{2:02}", 1000},
                                                       {"2026-03-04_{0:02}-{1:02}-{2:02}", 1000},
                                                       {"260304{0:02}{1:02}{2:02}", 1000},
                                                       {"{0}h{1}m{2}s", 1000},
                                                       {"{5:#x}", 1000},
                                                       {"[{5}.{3:03}]", 40},
                                                       {"{0:02}{1:02}{2:02}{3:03}", 40},
                                                       {"20260304{0:02}{1:02}{2:02}{3:03}000", 40},
                                                       {"{0:02}:{1:02}:{2:02}:{3:03}", 40},
                                                       {"{0:02}:{1:02}:{2:02}:{4:02}", 40}};
  for (const auto& [form, interval_ms] : forms) {
    for (const int first_ms : {33'000'000, 50'390'000, 86'390'000}) {
      TraceOptions options{TraceFormat::kOneIsLost, "lost"};
      options.interval_ms = interval_ms;
      EXPECT_EQ(loss(timed_flags(form, first_ms, interval_ms, 0), options), "400 of 4000") << form;
      for (const int missing : {40, 60, 1500}) {
        const std::string text = timed_flags(form, first_ms, interval_ms, missing);
        options.skips.reset();
        EXPECT_THAT(read(text, options), HasSubstr("line 2002")) << form;
        options.skips = "time";
        EXPECT_EQ(loss(text, options), fmt::format("{} of 4000", 400 + missing * 9 / 10)) << form;
      }
    }
  }
}

std::string beside_flags(const std::string& headings, const std::function<std::string(int)>& cells,
                         int missing = 0) {
  std::string text = headings + ",lost\n";
  for (int row = 0; row < 3000; ++row) {
    if (row < 1500 || row >= 1500 + missing)
      text += cells(row) + (every_tenth(row) ? ",1\n" : ",0\n");
  }
  return text;
}

TEST_F(Traces, AClockWhoseTicksAreAboutARowLongSkipsOnlyInAnOutage) {
  for (const int interval_ms : {17, 20, 25, 30}) {
    const auto stamp = [&](int row) {
      return fmt::format("{:.3f}", std::floor(row * interval_ms / 15.625) * 0.015625);
    };
    TraceOptions options{TraceFormat::kOneIsLost, "lost"};
    options.interval_ms = interval_ms;
    EXPECT_EQ(loss(beside_flags("time", stamp), options), "300 of 3000") << interval_ms;
    options.skips = "time";
    EXPECT_EQ(loss(beside_flags("time", stamp, 100), options), "390 of 3000") << interval_ms;
  }
}

TEST_F(Traces, ACounterMayComeRoundAnywhereButTwoWalksAreNoCounter) {
  TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 1};
  const auto modulo = [](int first, int turn) {
    return [=](int row) { return std::to_string((first + row) % turn); };
  };
  for (const auto& [first, turn] : {std::pair(0, 10), {3, 16}, {9000, 10'240}, {417, 1000}})
    EXPECT_EQ(loss(beside_flags("n", modulo(first, turn)), options), "300 of 3000") << turn;
  EXPECT_THAT(read(beside_flags("n", modulo(0, 1000)), options), HasSubstr("goes back"));

  const auto in_sets = [](int row) { return fmt::format("{},{}", row / 10, row % 10); };
  EXPECT_EQ(loss(beside_flags("sfn,subframe", in_sets), options), "300 of 3000");
  EXPECT_THAT(read(beside_flags("sfn,subframe", in_sets, 100), options), HasSubstr("skips 100"));
  EXPECT_THAT(read(beside_flags("frame,ue", in_sets), options), HasSubstr("several receivers"));

  options.skips = "n";
  EXPECT_THAT(read(beside_flags("n", modulo(3, 16), 100), options), HasSubstr("comes round"));
}

TEST_F(Traces, WhereNoNumberIsMissingAnyCodeOrPileMayBeAMark) {
  const auto walk = [](const std::string& heading, const std::string& good, const char* bad) {
    std::string text = "seq," + heading + "\n";
    for (int row = 0; row < 1000; ++row) {
      const std::string cell =
          every_tenth(row) ? bad : fmt::format(fmt::runtime(good), row % 60 + 65);
      text += fmt::format("{},{}\n", row, cell);
    }
    return text;
  };
  const TraceOptions options{.column = "seq"};
  for (const auto& [good, bad] :
       {std::pair("200", "404"), {"10.0.0.7", "0.0.0.0"}, {"1/1", "0/1"}, {"-{}", "-130"}}) {
    EXPECT_THAT(read(walk("x", good, bad), options), HasSubstr("may mark lost")) << bad;
  }
  EXPECT_EQ(loss(walk("length", "1200", "300"), options), "0 of 1000");
}

TEST_F(Traces, MarksMayHaveSeveralValues) {
  for (const auto& marks :
       {std::array{"-1", "0"}, {"-2", "-1"}, {"1000.1", "1000.3"}, {"60", "60"}}) {
    std::string text = "seq,rtt\n";
    for (int i = 0; i < 1000; ++i)
      text +=
          fmt::format("{},{}\n", i,
                      every_tenth(i) ? marks.at(i / 10 % 2) : std::to_string(20 + i % 13 + i % 11));
    EXPECT_THAT(read(text, {.column = "seq"}), HasSubstr("may mark lost packets")) << marks[0];
  }
}

TEST_F(Traces, AWalkersPlaceAndSpeedAreNeitherClocksNorMarks) {
  std::string text = "seq,speed,distance_m\n";
  for (int i = 0, metres = 0; i < 300; ++i) {
    const int speed = i / 50 == 2 ? 0 : 1 + (i % 40 == 0) * 20;
    text += fmt::format("{},{},{}\n", i, speed, metres += speed);
  }
  EXPECT_EQ(loss(text, {.column = "seq"}), "0 of 300");
}

TEST_F(Traces, SumsMayStandAboveTheirParts) {
  const std::string laps = repeated("6000,60\n" + repeated("100,1", 59) + "100,1", 3);
  EXPECT_EQ(loss("sent,lost\n" + laps, kCounts), "180 of 18000");
  EXPECT_EQ(loss("sent,lost\n" + laps + "18000,180\n", kCounts), "180 of 18000");
}

TEST_F(Traces, OneOutageBesideATotalIsNotTakenBack) {
  std::string text = "sent,lost\n";
  for (int row = 1; row < 50; ++row) text += fmt::format("{},{}\n", 100 * row, row == 20 ? 80 : 0);
  EXPECT_THAT(read(text, {.format = TraceFormat::kCounts, .totals = true}),
              HasSubstr("make them alike"));
}

TEST_F(Traces, ATotalOfLossesIsNoClock) {
  std::string text;
  for (int row = 0; row < 30; ++row)
    text += fmt::format("100,{},{}\n", row == 9 ? 42 : 2, 2 * row + 40 * (row >= 9));
  EXPECT_EQ(loss(text, counts("sent", "1", "lost", "2")), "100 of 3000");
}

TEST_F(Traces, RowsThatComeTwiceAreRefused) {
  TraceOptions named = counts("sent", "2", "lost", "3");
  named.interval_ms = 1000;
  const auto rows_from = [](int first, int end) {
    std::string text;
    for (int row = first; row < end; ++row) text += fmt::format("{},{},0\n", row, 100 + row % 2);
    return text;
  };
  EXPECT_THAT(read(rows_from(0, 30) + rows_from(29, 60), named),
              HasSubstr("line 31: column 1 stands"));
  EXPECT_THAT(read(rows_from(0, 30) + rows_from(20, 60), named),
              HasSubstr("line 31: column 1 goes back"));
  EXPECT_THAT(read(repeated("{0},100,1,a\n{0},100,9,b", 30), named), HasSubstr("take turns"));
  named.where = {{"4", "b"}};
  EXPECT_EQ(loss(repeated("{0},100,1,a\n{0},100,9,b", 30), named), "270 of 3000");
}

TEST_F(Traces, EmptyRowsThatMayBeLossesNeedTheKey) {
  std::string text = "received\n";
  for (const char flag : kWalk + "11") text += flag == '0' ? "1\n" : "\n";
  TraceOptions options{TraceFormat::kZeroIsLost};
  EXPECT_THAT(read(text, options), HasSubstr("line 15: has empty rows"));
  EXPECT_EQ(loss(repeated("1\r\r", 50), options), "0 of 50");
  EXPECT_EQ(loss("\n" + repeated("1\n0\n1\n1\n", 50) + "\n\n", options), "50 of 200");
  options.empty = EmptyRow::kLost;
  EXPECT_EQ(read(text, options), kWalk + "11");
  options.empty = EmptyRow::kNothing;
  EXPECT_EQ(loss(text, options), "0 of 90");
}

TEST_F(Traces, WhatLooksLikeRunningTotalsNeedsTheKey) {
  const TraceOptions totals{.format = TraceFormat::kCounts, .totals = true};
  const std::string rising = repeated("{1},{2}", 100);
  for (const std::string& text : {rising, "0,0\n0,0\n" + rising, "100,3\n" + rising}) {
    EXPECT_THAT(read("sent,lost\n" + text, kCounts), HasSubstr("totals = true"));
    EXPECT_EQ(loss("sent,lost\n" + text, totals), "300 of 10000");
  }
  EXPECT_EQ(loss("sent,lost\n" + repeated("7{1:06},7{2:04}", 101), totals), "300 of 10000");
  EXPECT_EQ(loss("sent,lost\n" + rising, {.format = TraceFormat::kCounts, .totals = false}),
            "15150 of 505000");
  EXPECT_THAT(read("sent,lost\n" + rising + rising, totals),
              HasSubstr("line 102: the count restarts"));
}

// A minute of flags, 10 ms apart on average. `gap_after` gives the ms from each packet to the next.
std::string uneven_flags(const std::function<double(int)>& gap_after, bool has_outage) {
  std::string text = "time,lost\n";
  double time = 0;
  for (int packet = 0; time < 60'000; time += gap_after(packet++)) {
    if (!has_outage || time < 20'000 || time >= 23'000)
      text += fmt::format("{:.3f},0\n", time / 1000);
  }
  return text;
}

TEST_F(Traces, RowsThatComeUnevenlySkipOnlyInAnOutage) {
  Random random(Stream::kLosses, {7});
  const auto rate = [](int packet) { return 0.7 + 0.35 * (packet / 400 % 3); };
  const std::map<std::string, std::function<double(int)>> senders{
      {"at random", [&](int) { return -10 * std::log(1 - random.uniform()); }},
      {"evenly scattered", [&](int) { return 20 * random.uniform(); }},
      {"at three rates", [&](int packet) { return 10 / rate(packet); }},
      {"bursts of one time",
       [&](int packet) { return random.uniform() < 0.1 / rate(packet) ? 100 : 0; }},
      {"key frames",
       [](int packet) { return packet % 100 >= 27 && packet % 100 % 3 == 0 ? 40 : 0; }},
      {"slow bursts", [](int packet) { return packet % 100 == 99 ? 901 : 1; }}};
  for (const auto& [name, gap_after] : senders) {
    TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 10};
    const std::string holed = uneven_flags(gap_after, true);
    EXPECT_THAT(loss(uneven_flags(gap_after, false), options), testing::StartsWith("0 of")) << name;
    EXPECT_THAT(read(holed, options), HasSubstr(R"(to "23.)")) << name;
    options.skips = "time";
    EXPECT_NEAR(std::ranges::count(read(holed, options), '1'), 300, 30) << name;
  }
}

TEST_F(Traces, BurstsThatOftenGoMissingAreNoScatter) {
  std::string text = "time,lost\n";
  for (int burst = 0; burst < 500; ++burst) {
    for (int packet = 0; packet < 10 && burst % 5 != 2; ++packet)
      text += fmt::format("{},0\n", 100 * burst + packet);
  }
  EXPECT_EQ(loss(text, {.format = TraceFormat::kOneIsLost,
                        .column = "lost",
                        .skips = "time",
                        .interval_ms = 10}),
            "1000 of 5000");
}

TEST_F(Traces, ThePartsOfSecondsAtAnOutageDoNotChangeItsLength) {
  std::string text = "time,lost\n";
  for (int packet = 13; packet < 2513; ++packet) {
    if (packet < 458 || packet >= 1958) text += fmt::format("12:04:{:02},0\n", packet / 50);
  }
  EXPECT_EQ(loss(text, {.format = TraceFormat::kOneIsLost,
                        .column = "lost",
                        .skips = "time",
                        .interval_ms = 20}),
            "1500 of 2500");
}

TEST_F(Traces, ATimeMayChangeItsShapeAsItGrows) {
  const auto as_go_does = [](int row) {
    const int ms = 40 * row;
    return ms == 0       ? "0s"
           : ms < 1000   ? fmt::format("{}ms", ms)
           : ms < 60'000 ? fmt::format("{}s", ms / 1000.0)
                         : fmt::format("{}m{}s", ms / 60'000, ms % 60'000 / 1000.0);
  };
  const auto grouped = [](int row) { return '"' + with_commas(40ULL * row) + '"'; };
  const auto prefixed = [](int row) { return fmt::format("T+{:.2f}", 0.04 * row); };
  for (const auto& cells :
       std::vector<std::function<std::string(int)>>{as_go_does, grouped, prefixed}) {
    TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 40};
    EXPECT_EQ(loss(beside_flags("time", cells), options), "300 of 3000") << cells(2999);
    options.skips = "time";
    EXPECT_EQ(loss(beside_flags("time", cells, 100), options), "390 of 3000") << cells(2999);
  }
}

TEST_F(Traces, WholeSecondsRoundALoopThatIsALittleSlowOrFast) {
  for (const int interval_ms : {985, 1004, 1015, 1030, 1080}) {
    const auto stamp = [&](int row) { return std::to_string((300 + row * interval_ms) / 1000); };
    TraceOptions options{TraceFormat::kOneIsLost, "lost"};
    options.interval_ms = interval_ms;
    EXPECT_EQ(loss(beside_flags("time", stamp), options), "300 of 3000") << interval_ms;
    options.skips = "time";
    EXPECT_NEAR(read(beside_flags("time", stamp, 30), options).size(), 3000, 1) << interval_ms;
  }
}

TEST_F(Traces, OnlyAFineTimeShowsTheTurnsThatAnOutageHides) {
  const auto walk = [](int per_tick, int outage) {
    std::string text = "time,seq\n";
    for (int packet = 0; packet < 20'000; ++packet) {
      if (packet < 5450 || packet >= 5450 + outage)
        text += fmt::format("{},{}\n", (packet - packet % per_tick) / 1000.0, packet % 1024);
    }
    return text;
  };
  TraceOptions options{.column = "seq", .interval_ms = 1, .wrap_bits = 10};
  EXPECT_THAT(read(walk(1000, 1100), options), HasSubstr("short_outages"));
  EXPECT_EQ(loss(walk(1, 1524), options), "1524 of 20000");
  options.skips = "time";
  EXPECT_EQ(loss(walk(100, 1100), options), "1100 of 20000");
  EXPECT_EQ(loss(walk(1, 1524), options), "1524 of 20000");
}

TEST_F(Traces, AJumpOfANarrowCounterIsRefusedWithTheKeysThatItLacks) {
  const std::string text =
      numbers(0, 9000, 4096, [](auto packet) { return packet >= 1900 && packet < 4200; });
  EXPECT_THAT(read(text), HasSubstr("wrap_bits = 12 if"));
  EXPECT_THAT(
      read(text, {.wrap_bits = 12}),
      AllOf(HasSubstr("outage of 2,300 packets, give a `sent`"), Not(HasSubstr("wrap_bits"))));
  EXPECT_EQ(loss(text, {.sent = 9000, .wrap_bits = 12}), "2300 of 9000");
}

TEST_F(Traces, ARowThatCatchesUpIsNoSumOfTheOthers) {
  const TraceOptions own{.format = TraceFormat::kCounts, .totals = false};
  const std::string before = repeated("100,0", 5);
  const std::string after = "500,0\n" + repeated("100,1", 20);
  EXPECT_EQ(loss("sent,lost\n" + before + repeated("0,0", 4) + after, own), "20 of 3000");
  EXPECT_EQ(loss("sent,lost\n" + before + repeated("0,0", 4) + after + "3000,20\n", own),
            "20 of 3000");

  TraceOptions timed = counts("sent", "sent", "lost", "lost");
  timed.interval_ms = 1000;
  timed.even_rows = true;
  const std::string text =
      "time,sent,lost\n" + repeated("{0},100,0", 5) + "10,500,0\n" + repeated("1{0},100,1", 9);
  EXPECT_EQ(loss(text, timed), "9 of 1900");
  EXPECT_EQ(read_trace_table({text, "walk.txt", notes_}, timed).intervals, 19);

  // A lap that ends in silence still has its sum left out.
  const std::string laps =
      before + repeated("0,0", 4) + "500,0\n" + repeated("100,1", 9) + "900,9\n";
  EXPECT_EQ(loss("sent,lost\n" + laps, own), "409 of 1800");
}

TEST_F(Traces, OnlyWordsTellAListOfTheLostPackets) {
  for (const std::string top : {"lost_seq", "lostseq", "Missing packets", "nack", "drop", "loss",
                                "# lost packets", "# lost_seq"})
    EXPECT_THAT(read(top + "\n" + arrivals()), HasSubstr("opposite of the format")) << top;
  for (const std::string top : {"Walk 3 with 10 lost", "The walk where we lost the signal",
                                "lossless", "# some were lost", "# lost packets have no row"})
    EXPECT_EQ(read(top + "\n" + arrivals()), kWalk) << top;
}

TEST_F(Traces, AHeadingThatSpeaksOfLossMakesAnyCodeAMark) {
  const auto walk = [](const std::string& heading) {
    std::string text = "seq," + heading + "\n";
    for (int packet = 0; packet < 1000; ++packet) {
      if (packet != 500) text += fmt::format("{},{}\n", packet, 3 + packet % 3);
    }
    return text;
  };
  for (const char* heading : {"status", "rxState", "crc_error"})
    EXPECT_THAT(read(walk(heading), {.column = "seq"}), HasSubstr("may mark lost")) << heading;
  for (const char* heading : {"station", "rx_level", "direction", "token"})
    EXPECT_EQ(loss(walk(heading), {.column = "seq"}), "1 of 1000") << heading;
}

TEST_F(Traces, LostPacketsWithoutANumberCountAtTheEndsToo) {
  const auto walk = [](bool are_lost_packets) {
    std::string text = "seq,status\n";
    for (int packet = 0; packet < 100; ++packet) {
      const bool is_at_an_end = packet < 4 || packet >= 94;
      if (!is_at_an_end && !every_tenth(packet)) text += fmt::format("{},ok\n", 500 + packet);
      if (is_at_an_end || (are_lost_packets ? every_tenth(packet) : packet % 10 == 7))
        text += ",other\n";
    }
    return text;
  };
  const TraceOptions options{.column = "seq", .where = {{"status", "ok"}}};
  EXPECT_EQ(loss(walk(true), options), "19 of 100");
  EXPECT_EQ(loss(walk(false), options), "8 of 89");
}

TEST_F(Traces, ATickNeedNotHoldAWholeNumberOfRows) {
  for (const int interval_ms : {300, 400, 450, 550, 600, 640, 667, 700, 850}) {
    const auto stamp = [&](int row) { return std::to_string((70 + row * interval_ms) / 1000); };
    TraceOptions options{TraceFormat::kOneIsLost, "lost"};
    options.interval_ms = interval_ms;
    EXPECT_EQ(loss(beside_flags("time", stamp), options), "300 of 3000") << interval_ms;
    EXPECT_THAT(read(beside_flags("time", stamp, 500), options), HasSubstr("skips 1"))
        << interval_ms;
    options.skips = "time";
    EXPECT_NEAR(read(beside_flags("time", stamp, 500), options).size(), 3000, 3) << interval_ms;
  }
}

TEST_F(Traces, NeitherDoubledRowsNorStallsMakeASenderUneven) {
  const TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 5};
  std::string doubled = "time,lost\n";
  std::string stalled = doubled;
  for (int row = 0; row < 5000; ++row) {
    doubled += repeated(fmt::format("{},0", 5 * row), row >= 2000 && row < 3000 ? 2 : 1);
    // Every 250 rows the link stalls, and then drains at a row in 2 ms.
    const int stall = row / 250 * 1250 + 510;
    const int time =
        5 * row < stall ? 5 * row : std::max(5 * row, stall + 260 + 2 * (5 * row - stall) / 5);
    stalled += fmt::format("{},0\n", time - time % 50);
  }
  EXPECT_THAT(read(doubled, options), HasSubstr("stands still"));
  EXPECT_EQ(loss(stalled, options), "0 of 5000");
}

TEST_F(Traces, RowsThatAreMissingAtRandomShowUnderHeavyJitter) {
  for (const double share : {0.0, 0.2}) {
    Random random(Stream::kLosses, {7});
    std::string text = "time,lost\n";
    double time = 0;
    for (int packet = 0; packet < 5000; ++packet) {
      time = std::max(time, 10 * packet - 15 * std::log(1 - random.uniform()));
      if (random.uniform() >= share) text += fmt::format("{:.3f},0\n", time);
    }
    TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 10};
    EXPECT_THAT(loss(text, options), HasSubstr(share > 0 ? "add skips" : "0 of 5000"));
    options.skips = "time";
    EXPECT_NEAR(std::ranges::count(read(text, options), '1'), 5000 * share, 100);
  }
}

TEST_F(Traces, EachLatePollMakesUpForOneSilence) {
  const std::string steady = repeated("100,0", 20);
  const auto with = [&](const char* middle) {
    return loss("sent,lost\n" + steady + middle + steady, kCounts);
  };
  EXPECT_EQ(with("200,0\n0,0\n100,0\n200,0\n0,0\n"), "0 of 4500");
  EXPECT_THAT(with("0,0\n200,0\n0,0\n"), Not(testing::StartsWith("0 of")));
}

TEST_F(Traces, TheSendersSummaryDoesNotHideTheReceivers) {
  const std::string run = repeated("100,10", 20) + "2001,0\n2000,200\n";
  EXPECT_EQ(loss("sent,lost\n" + run, kCounts), "200 of 2000");
  EXPECT_EQ(loss("sent,lost\n" + run + run, kCounts), "400 of 4000");
  // The row that catches up has as many packets as those before it.
  const std::string gap = repeated("100,0", 3) + "0,0\n0,0\n300,250\n" + repeated("100,0", 14);
  EXPECT_EQ(loss("sent,lost\n" + gap + "2000,0\n2000,250\n", kCounts), "250 of 2000");
}

TEST_F(Traces, OutagesInCloseSuccessionAreCountedOnce) {
  const std::string steady = repeated("100,0", 20);
  const auto with = [&](const char* middle) {
    return loss("sent,lost\n" + steady + middle + steady, kCounts);
  };
  EXPECT_EQ(with("0,0\n0,0\n220,215\n0,0\n280,270\n"), "485 of 4500");
  EXPECT_EQ(with("0,0\n0,0\n100,95\n0,0\n100,70\n"), "465 of 4500");
}

TEST_F(Traces, ASilentRowMayTakeALossBack) {
  const std::string steady = repeated("100,0", 20);
  EXPECT_EQ(loss("sent,lost\n" + steady + "0,-1\n200,150\n" + steady, kCounts), "150 of 4200");
}

TEST_F(Traces, PollsMayBeMissedInAQuietSpell) {
  const auto walk = [&](bool counts_on) {
    std::string text = "time,sent,lost\n";
    for (int second = 0, sent = 0; second < 200; ++second) {
      const bool is_missed = second >= 100 && second < 105;
      if (counts_on || !is_missed) sent += second >= 80 && second < 120 ? 100 : 200;
      if (!is_missed) text += fmt::format("{},{},0\n", second, sent);
    }
    TraceOptions options = counts("sent", "sent", "lost", "lost");
    options.totals = true;
    options.interval_ms = 1000;
    return loss(text, options);
  };
  EXPECT_EQ(walk(true), "0 of 40000");  // 200 s at the usual rate.
  EXPECT_THAT(walk(false), HasSubstr("skips 5 rows"));
}

TEST_F(Traces, ATimeMustNotBeFarSlowerThanTheInterval) {
  const auto beside = [&](const char* heading, double step, bool is_vouched_for = false) {
    TraceOptions options{.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 20};
    if (is_vouched_for) options.where = {{heading, "!none"}};
    return loss(beside_flags(heading, [&](int row) { return fmt::format("{:.3f}", step * row); }),
                options);
  };
  EXPECT_THAT(beside("time", 0.1), HasSubstr("steps by 100 ms"));
  EXPECT_THAT(beside("time_ms", 100), HasSubstr("steps by 100 ms"));
  EXPECT_EQ(beside("time", 0.1, true), "300 of 3000");
  for (const double step : {0.02, 0.024, 20.0, 20'000.0})
    EXPECT_EQ(beside("timestamp", step), "300 of 3000") << step;
  for (const double step : {160.0, 1800.0}) {
    EXPECT_THAT(beside("timestamp", step), HasSubstr("`ticks`")) << step;
    EXPECT_EQ(beside("rtp.timestamp", step), "300 of 3000") << step;
    EXPECT_EQ(beside("timestamp", step, true), "300 of 3000") << step;
  }
}

TEST_F(Traces, EveryEmptyCellOfAGridIsWhatTheKeySays) {
  const TraceOptions grid{
      .format = TraceFormat::kZeroIsLost, .column = "*", .empty = EmptyRow::kLost};
  EXPECT_EQ(read("1,1,1\n1,,\n,,\n,1,1\n1,1,1\n", grid), "000011111100000");
  for (const char* padded : {",,\n1,1,1\n1,,1\n", "1,,1\n1,1,\n", "1,,1\n1,1,1\n,,\n"})
    EXPECT_THAT(loss(padded, grid), HasSubstr("may be padding")) << padded;
  EXPECT_EQ(read("1,1,1,\n1,,1,\n1,1,1,\n", grid), "000010000");
  EXPECT_EQ(read("1,1,1\n\n1\n1,,1\n", grid), "0000010");
  EXPECT_EQ(read("1,0,1\n1,,\n", {.format = TraceFormat::kZeroIsLost, .column = "*"}), "0100");
}

TEST_F(Traces, AFlagIsHarmlessOnlyByItsWholeHeading) {
  const auto beside = [&](const std::string& heading) {
    return loss("seq," + heading + "\n" + all_sent("{0},{3}"), {.column = "seq"});
  };
  for (const char* heading : {"rtp.marker", "M", "wlan.fc.retry", "isKeyFrame", "key_frame", "dup",
                              "retransmitted", "marker_bit"})
    EXPECT_EQ(beside(heading), "0 of 100") << heading;
  for (const char* heading : {"loss_marker", "retry_failed", "retries_exceeded"})
    EXPECT_THAT(beside(heading), HasSubstr("may mark lost packets")) << heading;
}

TEST_F(Traces, ATimeOverrulesATotalButNoSequenceNumber) {
  const auto beside = [&](const char* heading, const auto& column) {
    std::string text = fmt::format("time,{},lost\n", heading);
    for (int row = 0; row < 1000; ++row) text += fmt::format("{},{},0\n", 20 * row, column(row));
    return loss(text, {.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 20});
  };
  EXPECT_EQ(beside("no", [](int row) { return row + 2 * (row / 3); }), "0 of 1000");
  EXPECT_THAT(beside("no", [](int row) { return row + row / 100; }), HasSubstr("skips 1 row"));
}

TEST_F(Traces, ReadingsTooLargeToSubtractAreNoClock) {
  const auto huge = [](int row) {
    return row % 50 == 0 ? "-1.7e308" : row % 50 == 1 ? "1.7e308" : std::to_string(row);
  };
  EXPECT_EQ(loss(beside_flags("time", huge),
                 {.format = TraceFormat::kOneIsLost, .column = "lost", .interval_ms = 1}),
            "300 of 3000");
}

}  // namespace
}  // namespace layercast
