#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/scenario/file/input_files.h"
#include "core/scenario/load_fixture.h"
#include "core/scenario/run_settings.h"

namespace layercast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class Spots : public Load {
 protected:
  void SetUp() override {
    save("seat1.txt", "0111");
    save("seat2.txt", "0000");
    save("seat10.txt", "01");
  }

  static std::string with_trace(const std::string& keys) {
    return kStart + "trace = { interval_ms = 1000, " + keys + " }\n";
  }

  // As a run's stored settings give it back.
  TraceReplay replay(const std::string& keys) const {
    const std::string stored = serialize({.scenario = load(with_trace(keys)).scenario});
    return std::get<TraceReplay>(parse_run_settings(stored).scenario.groups[0].loss.process);
  }

  static std::vector<std::string> digits(const TraceReplay& replay) {
    std::vector<std::string> spots;
    for (const auto& spot : replay.spots) {
      spots.emplace_back();
      for (const std::uint8_t lost : spot->lost()) spots.back() += lost != 0 ? '1' : '0';
    }
    return spots;
  }
};

TEST_F(Spots, EachFileOfAListOrAGlobIsOneAndTheBestComesFirst) {
  for (const std::string files : {"'seat*.txt'", "['seat1.txt', 'seat10.txt', 'seat2.txt']"}) {
    const TraceReplay venue = replay("format = '1-is-lost', file = " + files);
    EXPECT_THAT(digits(venue), ElementsAre("0000", "01", "0111"));
    EXPECT_THAT(venue.spot_at(0.99).source(), HasSubstr("seat1.txt, column 1"));
  }
  EXPECT_THAT(refusal(with_trace("format = '1-is-lost', file = 'box*'")),
              HasSubstr("no file matches"));
}

TEST_F(Spots, JoinedFilesMakeOneWalkInTheOrderOfTheirNumbers) {
  EXPECT_THAT(digits(replay("format = '1-is-lost', file = 'seat*.txt', joined = true")),
              ElementsAre("0111000001"));
}

TEST_F(Spots, JoinedNumbersThatRunOnCountTheLossesBetweenTheFiles) {
  save("w0.txt", "3998\n3999\n");
  save("w1.txt", "100\n101\n");
  const std::string keys = "format = 'received-seq', file = 'w*.txt', joined = true";
  EXPECT_THAT(refusal(with_trace(keys)), HasSubstr("wrap_bits = 12"));
  EXPECT_THAT(digits(replay(keys + ", wrap_bits = 12, short_outages = true")),
              ElementsAre("00" + std::string(196, '1') + "00"));
  EXPECT_THAT(digits(replay(keys + ", restarts = true")), ElementsAre("0000"));
}

TEST_F(Spots, AJoinThatMayBeAnOutageOrARestartNeedsTheKey) {
  const std::string keys = "format = 'received-seq', file = 'w*.txt', joined = true";
  save("w0.txt", "9998\n9999\n");
  save("w1.txt", "17500\n17501\n");
  EXPECT_THAT(refusal(with_trace(keys)), HasSubstr("line 1: 17500 is far from 9999"));
  EXPECT_EQ(replay(keys + ", restarts = false").spots[0]->longest_outage(), 7500);
  EXPECT_THAT(digits(replay(keys + ", restarts = true")), ElementsAre("0000"));
  save("w1.txt", "5000\n5001\n");
  EXPECT_THAT(refusal(with_trace(keys)), HasSubstr("Check the files' order"));
  save("w1.txt", "0\n1\n");
  EXPECT_THAT(digits(replay(keys + ", sent = 2")), ElementsAre("0000"));
  save("w1.txt", "10001\n10002\n");
  EXPECT_THAT(digits(replay(keys + ", first = 9997")), ElementsAre("100100"));
  EXPECT_THAT(digits(replay(keys + ", first = 9997, sent = 3")), ElementsAre("100100"));
}

TEST_F(Spots, ANarrowCountThatBeganBeforeItsFirstRowNeedsFirst) {
  std::array<std::string, 2> pieces;
  for (int packet = 40; packet < 2000; ++packet) {
    if (packet < 1300 || packet >= 1600)
      pieces[packet / 1000] += fmt::format("{}\n", (100 + packet) % 256);
  }
  save("w0.txt", pieces[0]);
  save("w1.txt", pieces[1]);
  const std::string keys =
      "format = 'received-seq', file = 'w*.txt', joined = true, wrap_bits = 8, sent = 1000";
  EXPECT_THAT(refusal(with_trace(keys)), HasSubstr("Give `first`"));
  EXPECT_THAT(
      digits(replay(keys + ", first = 100")),
      ElementsAre(std::string(2000, '0').replace(0, 40, 40, '1').replace(1300, 300, 300, '1')));
}

TEST_F(Spots, CountsKeepAnOutageWhereverTheirFilesPart) {
  for (const bool is_late : {false, true}) {
    for (const bool are_totals : {false, true}) {
      for (int cut = 8; cut < 17; ++cut) {
        std::array<std::string, 2> pieces{"sent,lost\n", "sent,lost\n"};
        for (int row = 0, sent_before = 0, lost_before = 0; row < 30; ++row) {
          // Packets 1,030 to 1,369 are lost. One tool counts them when the next arrives.
          const int sent = is_late && row >= 10 && row < 13 ? 1030 : 100 * (row + 1);
          const int lost = std::clamp(sent - 1030, 0, 340);
          pieces[row >= cut] +=
              std::to_string(sent - sent_before) + "," + std::to_string(lost - lost_before) + "\n";
          if (!are_totals) std::tie(sent_before, lost_before) = std::pair(sent, lost);
        }
        save("c0.csv", pieces[0]);
        save("c1.csv", pieces[1]);
        const TraceReplay walk = replay(
            std::string(
                "format = 'counts', even_rows = true, file = 'c*.csv', joined = true, totals = ") +
            (are_totals ? "true" : "false"));
        EXPECT_NEAR(walk.spots[0]->longest_outage() * walk.interval_ms, 3400, 200)
            << is_late << are_totals << cut;
      }
    }
  }
}

TEST_F(Spots, ATimeThatSkipsBetweenTwoFilesShowsAnOutage) {
  save("t0.csv", "time,lost\n0,0\n1,0\n2,0\n3,0\n4,0\n");
  save("t1.csv", "time,lost\n8,0\n9,0\n10,0\n11,0\n12,0\n");
  const std::string keys = "format = '1-is-lost', file = 't*.csv', column = 'lost', joined = true";
  EXPECT_THAT(refusal(with_trace(keys)), HasSubstr("line 2: column 1 (\"time\") skips 3 rows"));
  EXPECT_THAT(digits(replay(keys + ", skips = 'time'")), ElementsAre("0000011100000"));
  EXPECT_THAT(digits(replay(keys + ", restarts = true")), ElementsAre("0000000000"));
}

TEST_F(Spots, AnEmptyFileOfCountsTakesTheRateOfTheOthers) {
  save("c0.csv", "sent,lost\n2,0\n2,0\n");
  save("c1.csv", "sent,lost\n");
  EXPECT_THAT(digits(replay("format = 'counts', even_rows = true, file = 'c*.csv', sent = 4")),
              ElementsAre("0000", "1111"));
}

TEST_F(Spots, TotalsThatBeganBeforeTheFileLastFromItsFirstRow) {
  save("c.csv", "sent,lost\n9000,5\n9002,5\n9004,6\n9006,6\n");
  const TraceReplay walk =
      replay("format = 'counts', even_rows = true, file = 'c.csv', totals = true");
  EXPECT_EQ(walk.duration_ms(*walk.spots[0]), 3000);
}

TEST_F(Spots, RequestsThatShareTheirInputsSeeNoLaterEdit) {
  save("s.toml", with_trace("format = '1-is-lost', file = 'seat*.txt'"));
  const ScenarioRequest request{.file = directory_ / "s.toml",
                                .inputs = std::make_shared<InputFiles>()};
  const std::string before = serialize({.scenario = load_scenario(request).scenario});
  save("s.toml", "budget =");
  save("seat1.txt", "0001");
  save("seat3.txt", "1111");
  EXPECT_EQ(serialize({.scenario = load_scenario(request).scenario}), before);
}

TEST_F(Spots, ColumnsAndRowsMayBeNamedOnTheCommandLine) {
  save("two.csv", "rtp.ssrc,tx,rx\n1,2,1\n2,2,2\n1,4,3\n");
  const std::string text = with_trace("format = 'counts', even_rows = true, file = 'two.csv'");
  const std::string key = "group.*.trace.";
  EXPECT_THAT(load(text, {key + "column={sent='tx',received=3}", key + "where.rtp.ssrc=1",
                          key + "totals=true"})
                  .notes,
              Contains(HasSubstr("loses 1 of its 4 packets")));
  EXPECT_THAT(refusal(text, {key + "column.send=tx"}), HasSubstr("did you mean sent?"));
  EXPECT_THAT(refusal(text, {key + "wrap_bits=8"}), HasSubstr("only to the format received-seq"));
}

TEST_F(Spots, ALogOfPingGetsTheLineThatCutsItsNumbersOut) {
  save("ping.log", "64 bytes from ::1: icmp_seq=1 ttl=64\n");
  EXPECT_THAT(refusal(with_trace("format = 'received-seq', file = 'ping.log'")),
              HasSubstr("grep -oP"));
}

TEST_F(Spots, ARowOfCountsLastsTheIntervalAtAnyRate) {
  save("slow.csv", "sent,lost\n2,1\n2,0\n");
  save("fast.csv", "sent,lost\n4,0\n4,1\n");
  const TraceReplay venue = replay("format = 'counts', even_rows = true, file = '*.csv'");
  EXPECT_EQ(venue.interval_ms, 250);
  EXPECT_THAT(digits(venue), ElementsAre("00001000", "11000000"));
}

TEST_F(Spots, ANoteNamesTheColumnThatWasRead) {
  save("two.csv", "left,right\n0,1\n0,0\n");
  for (const std::string column : {"2", "'right'"}) {
    EXPECT_THAT(
        load(with_trace("format = '1-is-lost', file = 'two.csv', column = " + column)).notes,
        Contains(HasSubstr(R"(column 2 ("right"): the trace lasts 2 s, and loses 1 of)")));
  }
}

TEST_F(Load, ANoteGivesTheBitrateThatSizesMakeAtThisLengthOfSegment) {
  save("sizes.csv", "50000,25000\n25000,50000\n");
  EXPECT_THAT(load(kStart + "loss = 0", {"video.sizes=sizes.csv", "segment_ms=500"}).notes,
              Contains(HasSubstr("layer_kbps = [600, 1200]")));
}

TEST_F(Spots, AJoinedPieceThatWhereEmptiesIsLikeAnEmptyOne) {
  save("w0.txt", "seq,ue\n0,a\n1,a\n");
  save("w1.txt", "seq,ue\n2,b\n3,b\n");
  save("w2.txt", "seq,ue\n4,a\n5,a\n");
  const std::string keys =
      "format = 'received-seq', column = 'seq', joined = true, file = 'w*.txt'";
  EXPECT_THAT(digits(replay(keys + ", sent = 2, where = { ue = 'a' }")), ElementsAre("001100"));
  EXPECT_THAT(digits(replay(keys + ", sent = 2, where = { ue = 'b' }")), ElementsAre("110011"));
  EXPECT_THAT(refusal(with_trace(keys + ", where = { ue = 'a' }")),
              HasSubstr("w1.txt: has no row that `where` keeps. If all is lost, give `sent`"));
  EXPECT_THAT(refusal(with_trace(keys + ", sent = 2, where = { ue = 'c' }")),
              HasSubstr("Check `where`"));
}

// So many rows of counts or flags, a `step` apart.
std::string timed_rows(double first, double step, int count, const char* cells) {
  std::string text;
  for (int row = 0; row < count; ++row)
    text += fmt::format("{:.2f},{}\n", first + row * step, cells);
  return text;
}

TEST_F(Spots, AJoinedPiecesTimeMayStartAgainALittleAfterZero) {
  const std::string trace = kStart +
                            "trace = { interval_ms = 20, format = '1-is-lost', column = 2, joined "
                            "= true, file = 'w*.txt' }\n";
  save("w0.txt", timed_rows(0, 0.02, 3000, "0"));
  save("w1.txt", timed_rows(1.3, 0.02, 3000, "0"));
  EXPECT_EQ(std::get<TraceReplay>(load(trace).scenario.groups[0].loss.process).spots[0]->packets(),
            6000);
  save("w1.txt", timed_rows(30, 0.02, 3000, "0"));
  EXPECT_THAT(refusal(trace), HasSubstr("goes back"));
}

TEST_F(Spots, ARowThatMakesUpForAGapAtAJoinKeepsItsTime) {
  save("w0.txt", "time,sent,lost\n" + timed_rows(0, 1, 10, "100,0"));
  save("w1.txt", "time,sent,lost\n14,500,400\n" + timed_rows(15, 1, 10, "100,0"));
  const TraceReplay walk = replay(
      "format = 'counts', even_rows = true, column = { sent = 2, lost = 3 }, joined = true, file = "
      "'w*.txt'");
  EXPECT_EQ(walk.duration_ms(*walk.spots[0]), 25'000);
  EXPECT_EQ(walk.spots[0]->longest_outage(), 400);
}

}  // namespace
}  // namespace layercast
