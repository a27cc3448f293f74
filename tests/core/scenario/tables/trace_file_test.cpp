#include "core/scenario/tables/trace_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/base/error.h"
#include "core/base/random.h"

namespace layercast {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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

class Traces : public testing::Test {
 protected:
  // A 1 for each packet lost, or else the refusal.
  std::string read(const std::string& text, const TraceOptions& options = {}) {
    notes_.clear();
    try {
      const TraceFile trace = parse_trace(text, "walk.txt", options, notes_);
      column_ = trace.column;
      std::string digits;
      for (const std::uint8_t lost : trace.lost) digits += lost != 0 ? '1' : '0';
      return digits;
    } catch (const BadInput& error) {
      return error.what();
    }
  }

  std::vector<std::string> notes_;
  std::string column_;
};

const TraceOptions kOneIsLost{TraceFormat::kOneIsLost};
const TraceOptions kZeroIsLost{TraceFormat::kZeroIsLost};
const TraceOptions kCounts{TraceFormat::kCounts};

TEST_F(Traces, ReorderedRepeatedAndStrayNumbersAreReportedAndLoseNothing) {
  for (const char* text : {"0\n2\n1\n1\n3\n300\n", "0, 2, 1, 1, 3, 300"}) {
    EXPECT_EQ(read(text, {.sent = {4}}), "0000");
    EXPECT_THAT(notes_, Contains(HasSubstr("1 reordered, 1 repeated and 1 out of range")));
  }
}

TEST_F(Traces, SentAndFirstDecideTheLossesAtTheEndsAndWithoutThemTheAssumptionIsPrinted) {
  EXPECT_EQ(read("1\n2\n", {.sent = {5}}), "10011");
  EXPECT_THAT(notes_, IsEmpty());
  EXPECT_EQ(read("4000\n4002\n", {.sent = {.first = 3999}}), "1010");
  EXPECT_EQ(read("4000\n4002\n"), "010");
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("assuming that packets 4000 to 4002 were sent")));
  EXPECT_EQ(read(arrivals("{0}", 1), {.sent = {100}}), kWalk);
  EXPECT_EQ(read(arrivals(), {.sent = {50, 21'050}}), kWalk.substr(50));
  EXPECT_THAT(read(arrivals(), {.sent = {.first = 1}}), HasSubstr("far from `first`"));
}

TEST_F(Traces, AnEmptyListLostAllThatWasSent) {
  EXPECT_EQ(read("", {.sent = {3}}), "111");
  EXPECT_THAT(read(""), HasSubstr("say how many with `sent`"));
}

TEST_F(Traces, NumbersStartAnywhereAndWrapAt16Or32Bits) {
  for (const std::uint64_t wrap : {1ULL << 16, 1ULL << 32}) {
    for (const std::uint64_t first : {std::uint64_t{3000}, wrap - 50, wrap - 11}) {
      EXPECT_EQ(read(arrivals("{0}", first, wrap)), kWalk);
      EXPECT_EQ(read(arrivals("{0}", first, wrap), {.sent = {100, first}}), kWalk);
    }
  }
  EXPECT_EQ(read("1\n2\n", {.sent = {.first = 65'535}}), "1100");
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
  EXPECT_THAT(read("7\n" + arrivals()), HasSubstr("line 1: number 7"));
  EXPECT_THAT(read(arrivals() + "22000\n"), HasSubstr("line 91: number 22000"));
  EXPECT_EQ(read("7\n" + arrivals() + "22000\n", {.sent = {100}}), kWalk);
}

TEST_F(Traces, ASenderThatStartsAgainIsRefusedWithItsLine) {
  for (const std::uint64_t again : {21'000, 21'050, 20'500, 0, 30'000, 60'000}) {
    EXPECT_THAT(read(arrivals() + arrivals("{0}", again)),
                AllOf(HasSubstr("line 91:"), HasSubstr("started again")))
        << again;
  }
  EXPECT_THAT(read(arrivals("{0}", 0) + arrivals("{0}", 0), {.sent = {200}}),
              HasSubstr("line 91:"));
  EXPECT_EQ(read(arrivals() + arrivals("{0}", 30'000), {.sent = {9100}}),
            kWalk + std::string(8900, '1') + kWalk);
}

TEST_F(Traces, NumbersAreFoundInTablesAsToolsWriteThem) {
  const std::vector<std::pair<std::string, std::string>> tables{
      {"\ufeff" + arrivals("{0}\r"), "column 1"},
      {"Packet loss at half time\n" + arrivals(), "column 1"},
      {arrivals("{0} -61"), "column 1"},
      {arrivals("5.{2:04}      id {0}       udp 1460"), "column 3"},
      {"Tribüne süd\n\nseq;rssi\n" + arrivals("{0};-61,5"), "column 1"},
      {"packet,rssi\n" + arrivals("{0},-61"), "column 1"},
      {"frame.number,rtp.seq,_ws.expert\n" + arrivals("{1},{0},"), "column 2"},
      {"frame,seq,info\n" + arrivals("{1},{0},ok; mark"), "column 2"},
      {"Packet,Sequence,Delta(ms),Marker,Status\n" + arrivals("{1},{0},20.0,,") +
           "91,21099,0,SET,Late\n",
       "column 2"},
      {"No.;frame.time;srt.seqno;srt.ack_seqno\n1;Jan  5, 2021;;7\n" +
           arrivals("{1};Jan  5, 2021;{0};"),
       "column 3"},
      {"time\trssi\tSeq no\nms\tdBm\t\n" + arrivals("{2}\t\t{0}"), "column 3"},
  };
  for (const auto& [text, column] : tables) {
    EXPECT_EQ(read(text), kWalk) << text.substr(0, 100);
    EXPECT_THAT(column_, testing::StartsWith(column));
  }
}

TEST_F(Traces, WhereTheColumnIsInDoubtTheUserNamesIt) {
  const std::string unheaded = arrivals("{1}\t{0}");
  EXPECT_THAT(read(unheaded), AllOf(HasSubstr("columns 1, 2"), HasSubstr("`column`")));
  EXPECT_EQ(read(unheaded, {.column = "2"}), kWalk);
  const std::string headed = "No.,Time,Id\n" + arrivals("{1},{2},{0}");
  EXPECT_THAT(read(headed), HasSubstr(R"(columns 1 ("No."), 2 ("Time"), 3 ("Id"))"));
  EXPECT_EQ(read(headed, {.column = "id"}), kWalk);
  EXPECT_THAT(read(headed, {.column = "4"}), HasSubstr("must name one of"));
  EXPECT_THAT(read(headed, {.column = "Time"}), HasSubstr("does not count up by ones"));
}

TEST_F(Traces, WhatIsNoListOfArrivalsIsNotReadAsLossless) {
  EXPECT_THAT(read("seq,lost\n" + all_sent("{0},{3}")), HasSubstr("lost packets too"));
  EXPECT_THAT(read("seq,received\n" + all_sent("{0},{4}")), HasSubstr("lost packets too"));
  EXPECT_THAT(read(all_sent("{0}\t{3}\t0.031000")), HasSubstr("lost packets too"));
  EXPECT_THAT(read("seq,status\n0,ok\n1,LOST\n2,ok\n"), HasSubstr("lost packets too"));
  EXPECT_THAT(read("seq,rtt\n0,3.1\n1,\n2,2.9\n"), HasSubstr("lost packets too"));
  EXPECT_THAT(read("seq,rtt\n0,3.1\n1,-1\n2,2.9\n"), HasSubstr("lost packets too"));
  EXPECT_EQ(read("seq,time,rssi\n0,0.0,-61\n1,0.1,-70\n2,0.2,-64\n"), "000");
  EXPECT_THAT(read(arrivals("{1}\t5.{2:04}1")), HasSubstr("merely counts the rows"));
  EXPECT_THAT(read(arrivals("{0} RTP PT=33, Seq=7,")), HasSubstr("`column`"));
  EXPECT_THAT(read("ssrc,seq\n" + arrivals("a,{0}\nb,{1}", 0)), HasSubstr("one stream"));
  EXPECT_THAT(read("second,sent,lost\n0,250,100\n1,250,125\n"), HasSubstr("the format is counts"));
  EXPECT_THAT(read(arrivals("64 bytes from ::1: icmp_seq={0} ttl=64")), HasSubstr("log of ping"));
  EXPECT_THAT(read("No.,Info\n" + arrivals("{1},\"PT=33, Seq={0}\"")), HasSubstr("`column`"));
  EXPECT_THAT(read(all_sent("{3}")), HasSubstr("does not count up by ones"));
  EXPECT_THAT(read("lost_seq\n10\n11\n12\n"), HasSubstr("`column`"));
}

TEST_F(Traces, FlagsMayStandInAColumnInRowsOrInATable) {
  for (const char* text :
       {"0\n1\n1\n0\n0\n", "011\r\n00\r\n", "fates\n0, 1, 1, 0, 0", "[0, 1, 1, 0, 0]\n",
        "[0. 1. 1.\n 0. 0.]", "[False, True, True, False, False]",
        "packet;flag\n0;0\n1;1\n2;1\n3;0\n4;0\n"}) {
    EXPECT_EQ(read(text, kOneIsLost), "01100") << text;
    EXPECT_EQ(read(text, kZeroIsLost), "10011") << text;
  }
  EXPECT_EQ(read(all_sent("{0}\t{3}\t0.031000"), kOneIsLost), kWalk);
  EXPECT_EQ(read("time_ms,marker,lost,comment\n" + all_sent("{2},0,{3},"), kOneIsLost), kWalk);
  EXPECT_EQ(read("seq,src,received\n" + all_sent("{0},nodeA,{4}"), kZeroIsLost), kWalk);
  EXPECT_EQ(read(all_sent("0 {3}"), {TraceFormat::kOneIsLost, {}, "2"}), kWalk);
}

TEST_F(Traces, FlagsThatCouldBeMisreadAreRefused) {
  EXPECT_THAT(read("0\n1\n2\n", kOneIsLost), HasSubstr("walk.txt, line 3: expected only 0 and 1"));
  EXPECT_THAT(read("mark,lost\n0,1\n0,0\n1,\n", kOneIsLost), HasSubstr("line 4: expected only"));
  EXPECT_THAT(read("retry,lost\n0,no\n0,yes\n", kOneIsLost), HasSubstr("line 2: expected only"));
  EXPECT_THAT(read("a,b\n0,1\n1,0\n", kOneIsLost), HasSubstr("each of columns"));
  EXPECT_THAT(read(all_sent("{3} 0"), kOneIsLost), HasSubstr("each of columns 1, 2"));
  EXPECT_THAT(read("seq,received\n" + all_sent("{0},{4}"), kOneIsLost), HasSubstr("use 0-is-lost"));
  EXPECT_THAT(read("\n", kOneIsLost), HasSubstr("is empty"));
  EXPECT_THAT(read("0110", {TraceFormat::kOneIsLost, {5}}),
              HasSubstr("has 4 packets, but `sent` is 5"));
}

TEST_F(Traces, ARowOfCountsIsOneOutage) {
  for (const char* text :
       {"second,sent,lost\n0,4,1\n1,4,3\n", "Received;Packets sent\n3;4\n1;4\n",
        "packetsSent,bytes_sent,loss (%),packetsLost\n4,800,25,1\n4,800,75,3\n"}) {
    EXPECT_EQ(read(text, kCounts), "10001110") << text;
  }
  EXPECT_EQ(read("sent,lost\n4,0\n0,0\n8,4\n", kCounts), "000011110000");
  EXPECT_EQ(read("sent,lost\n4,0\n1,1\n4,0\n", kCounts), "00001110000");
  EXPECT_THAT(read("4,1\n4,3\n", kCounts), HasSubstr("headed sent"));
  EXPECT_THAT(read("sent,lost\n4,5\n", kCounts), HasSubstr("line 2: column 2"));
  EXPECT_THAT(read("sent,lost\n4,1\n8,1\n12,2\n", kCounts), HasSubstr("running totals"));
  EXPECT_THAT(read("sent,lost\n99999999999,1\n", kCounts), HasSubstr("passes the limit"));
}

}  // namespace
}  // namespace layercast
