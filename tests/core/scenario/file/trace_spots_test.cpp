#include <gmock/gmock.h>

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
  EXPECT_THAT(digits(replay(keys + ", wrap_bits = 12")),
              ElementsAre("00" + std::string(196, '1') + "00"));
  EXPECT_THAT(digits(replay(keys + ", wrap_bits = 16")), ElementsAre("0000"));
}

TEST_F(Spots, ColumnsAndRowsMayBeNamedOnTheCommandLine) {
  save("two.csv", "rtp.ssrc,tx,rx\n1,2,1\n2,2,2\n1,4,3\n");
  const std::string text = with_trace("format = 'counts', file = 'two.csv'");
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
  const TraceReplay venue = replay("format = 'counts', file = '*.csv'");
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

}  // namespace
}  // namespace layercast
