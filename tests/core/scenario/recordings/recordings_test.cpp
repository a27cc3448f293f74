#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/scenario/recordings/probe_record.h"
#include "made_up_captures.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using namespace made_up;
using testing::Contains;
using testing::HasSubstr;

constexpr ProbeSchedule kEvery10Ms{7, 10'000'000};

class Recordings : public testing::Test {
 protected:
  // An x for each lost packet, and a dot for each other.
  std::string losses(const std::string& bytes) {
    const RecordedSpots spots = spots_in({bytes});
    notes = spots.notes;
    interval_ms = spots.interval_ms;
    std::string text;
    for (const std::uint8_t fate : spots.spots.at(0).fates) text += fate == 1 ? 'x' : '.';
    return text;
  }

  std::string refusal(const std::string& bytes) {
    try {
      return "read as " + losses(bytes);
    } catch (const BadInput& error) {
      return error.what();
    }
  }

  // A letter for each turn from `first` on: a dot is heard, an x is lost, and a dash is not sent.
  static std::string record_of(std::string_view turns, std::uint64_t first = 1000,
                               ProbeSchedule schedule = kEvery10Ms) {
    RecordWriter writer;
    ProbePacket packet{schedule, first, first};
    Duration now = Duration(schedule.interval_ns) / 2;
    for (const char turn : turns) {
      if (turn == '.') writer.heard(now, packet);
      packet.sent_before += turn == '-' ? 0 : 1;
      ++packet.turn;
      now += Duration(schedule.interval_ns);
    }
    return writer.take(now - Duration(schedule.interval_ns) / 2);
  }

  std::vector<std::string> notes;
  double interval_ms = 0;
};

TEST_F(Recordings, ShowAnOutageAtEitherEndOfARecord) {
  EXPECT_EQ(losses(record_of("xxxx..x.xxx..xxxxx")), "xxxx..x.xxx..xxxxx");
  EXPECT_EQ(interval_ms, 10);
}

TEST_F(Recordings, CallNothingLostThatWasNotSent) {
  EXPECT_EQ(losses(record_of("..---.x--x..")), "...xx..");
  EXPECT_EQ(losses(record_of("xxxxx...xxxxxx", 0, {7, 10'000'000, 10})), "xxxxx...xx");
  EXPECT_EQ(losses("layercast-probe 1\nprobe 7 10000000 0\nheard 9000000 2 2\nuntil 9000001\n"),
            "xx.");
}

TEST_F(Recordings, LeaveOutTheTimeThatTheListenerStoodStill) {
  EXPECT_EQ(losses(record_of("..xxxxxxxx.x.") + "away 20000 100000\n"), "...x.");
  EXPECT_THAT(notes, Contains(HasSubstr("stood still")));
}

TEST_F(Recordings, TellLatePacketsFromJitterAndDrift) {
  for (const double speed : {0.9997, 1.0003}) {
    Random random(Stream::kShuffle, {1});
    RecordWriter writer;
    constexpr std::uint64_t kTurns = 3600;
    for (std::uint64_t turn = 0; turn < kTurns; ++turn) {
      const double delay_s = turn % 100 == 50 ? 0.9 : random.below(300) / 1000.0;
      const ProbePacket packet{{7, 1'000'000'000, kTurns}, turn, turn};
      writer.heard(from_seconds(static_cast<double>(turn) * speed + delay_s), packet);
      if (turn % 7 == 0) writer.heard(2h, packet);
    }
    const std::string lost = losses(writer.take(2h));
    EXPECT_EQ(lost.size(), kTurns);
    for (std::size_t turn = 0; turn < lost.size(); ++turn)
      EXPECT_EQ(lost[turn] == 'x', turn % 100 == 50) << turn;
  }
}

TEST_F(Recordings, AreSoundWhereverARecordIsCutAndHoweverItIsSaved) {
  const std::string whole = record_of(".x..x.");
  for (std::size_t size = whole.find("\nheard") + 30; size <= whole.size(); ++size)
    EXPECT_THAT(".x..x.", testing::StartsWith(losses(whole.substr(0, size)))) << size;
  std::string saved = "\xef\xbb\xbf";
  for (const char letter : whole) saved += letter == '\n' ? "\r\n" : std::string(1, letter);
  EXPECT_EQ(losses(saved), ".x..x.");
}

TEST_F(Recordings, ShareOneIntervalAndKeepASeatThatHeardNothing) {
  const std::string slow = record_of(".x.", 9, {8, 20'000'000});
  const std::string quick = record_of("x..");
  const std::string deaf = record_of("xxxx");
  const RecordedSpots spots = spots_in({slow, quick, deaf});
  EXPECT_EQ(spots.interval_ms, 10);
  ASSERT_EQ(spots.spots.size(), 3);
  EXPECT_EQ(spots.spots[0].fates, (Bytes{0, 0, 1, 1, 0, 0}));
  EXPECT_EQ(spots.spots[1].fates, (Bytes{1, 0, 0}));
  EXPECT_EQ(spots.spots[2].fates, Bytes(4, 1));
  EXPECT_THAT(refusal(deaf), HasSubstr("no packet of a probe"));
}

TEST_F(Recordings, NameWhatIsWrongWithARecord) {
  const std::string good = record_of("...");
  EXPECT_THAT(refusal(good + "heard 1 2\n"), HasSubstr("seat: is damaged in line 7"));
  EXPECT_THAT(refusal(good + "heard 50000 1005 1\n"), HasSubstr("contradict"));
  EXPECT_THAT(refusal(good + "probe 8 10000000 0\nheard 5 0 0\n"), HasSubstr("two probes"));
  EXPECT_THAT(refusal(good + "until 999999999999999\n"), HasSubstr("limit"));
  EXPECT_THAT(refusal("layercast-probe 2\n"), HasSubstr("newer"));
  EXPECT_THAT(refusal("1\n2\n"), HasSubstr("needs `format`"));
}

std::string probe(std::uint64_t turn) {
  return std::string(as_text(probe_datagram({kEvery10Ms, turn, turn}, 60)));
}

Frames frames_of(std::string_view turns, const std::function<std::string(std::uint64_t)>& frame) {
  Frames frames;
  for (std::uint64_t turn = 0; turn < turns.size(); ++turn) {
    if (turns[turn] == '.') frames.emplace(10'000 * turn, Frame{frame(turn)});
  }
  return frames;
}

TEST_F(Recordings, FindAProbeInACaptureOfAnyUsualLink) {
  const std::string turns = "..x.xxx.";
  const std::string ethernet(12, '\2');
  for (const auto& [link, head] : std::vector<std::pair<int, std::string>>{
           {101, ""},
           {0, number(2, 4)},
           {1, ethernet + number(0x0800, 2)},
           {1, ethernet + number(0x81000005, 4) + number(0x86dd, 2)},
           {1, ethernet + number(0x9100000581000006, 8) + number(0x0800, 2)},
           {113, std::string(14, '\0') + number(0x0800, 2)},
           {276, number(0x0800, 2) + std::string(18, '\0')}}) {
    const std::string& before = head;
    EXPECT_EQ(
        losses(pcap(frames_of(turns, [&](auto turn) { return before + ipv4(probe(turn)); }), link)),
        turns);
    EXPECT_EQ(
        losses(pcap(frames_of(turns, [&](auto turn) { return before + ipv6(probe(turn)); }), link)),
        turns);
  }
  Frames frames = frames_of(turns, [](auto turn) { return ipv4(probe(turn)); });
  frames.emplace(105'000, Frame{ipv4("other traffic")});
  EXPECT_EQ(losses(pcapng(frames)), turns + "xxx");
  const std::string whole = pcap(frames);
  EXPECT_EQ(losses(whole.substr(0, whole.size() - 3)), turns);
  EXPECT_THAT(notes, Contains(HasSubstr("cut short")));
}

TEST_F(Recordings, ShowAnOutageAtTheEndOfARingThatHasComeRound) {
  const auto frame = [](auto turn) { return ipv4(probe(turn)); };
  const Frames older = frames_of(std::string(100, '.'), frame);
  Frames newer = frames_of(std::string(100, 'x') + std::string(50, '.'), frame);
  newer.emplace(2'005'000, Frame{ipv4("other traffic")});
  Bytes truth(150, 0);
  truth.resize(201, 1);
  EXPECT_EQ(spots_in({pcap(newer), pcap(older)}, true).spots.at(0).fates, truth);
}

TEST_F(Recordings, ReadSteadyRtpAcrossATurnOfItsNumbers) {
  const std::string turns = std::string(30, '.') + "xx.x" + std::string(200, 'x') + "...";
  Frames frames = frames_of(turns, [](auto turn) { return ipv4(rtp(65500 + turn)); });
  frames.emplace(9'000'000, Frame{ipv4(rtp(3, 99))});
  EXPECT_EQ(losses(pcap(frames)), turns);
  EXPECT_NEAR(interval_ms, 10, 1e-6);
}

TEST_F(Recordings, NameWhatIsWrongWithACapture) {
  const std::string turns(400, '.');
  const auto sent_at = [](const auto& microseconds) {
    Frames frames;
    for (std::uint64_t turn = 0; turn < 2000; ++turn)
      frames.emplace(microseconds(turn), Frame{ipv4(rtp(turn))});
    return pcap(frames);
  };
  EXPECT_THAT(refusal(sent_at([](auto turn) { return turn / 27 * 178'000 + turn % 27 * 20; })),
              HasSubstr("bursts"));
  EXPECT_THAT(refusal(sent_at([](auto turn) { return turn * 10'000 + turn / 1500 * 2'000'000; })),
              HasSubstr("leap"));
  EXPECT_THAT(
      refusal(pcap(frames_of(turns, [](auto turn) { return ipv4(rtp(turn / 2, turn % 2)); }))),
      HasSubstr("2 RTP streams"));
  EXPECT_THAT(refusal(pcap(frames_of(turns, [](auto turn) { return ipv4(probe(turn), 0x2000); }))),
              HasSubstr("fragments"));
  EXPECT_THAT(refusal(pcap({{0, Frame{ipv4("other traffic")}}})), HasSubstr("neither"));
  EXPECT_THAT(refusal(pcap({{0, Frame{}}}, 127)), HasSubstr("monitor mode"));
  EXPECT_THAT(refusal(pcap({}).substr(0, 9)), HasSubstr("damaged capture"));
}

TEST_F(Recordings, JoinCapturesBetweenWhichTheSenderStartedAgain) {
  const auto piece = [](std::string_view turns, std::uint64_t id) {
    return pcap(frames_of(turns, [&](std::uint64_t turn) {
      return ipv4(std::string(as_text(probe_datagram({{id, 10'000'000}, turn, turn}, 60))));
    }));
  };
  const std::string first = piece("..x.", 7), second = piece("xxxxxx..", 7);
  const std::string again = piece(".xx.", 8);
  const Bytes truth{0, 0, 1, 0, 1, 1, 0, 0, 0, 1, 1, 0};
  EXPECT_EQ(spots_in({first, second, again}, true).spots.at(0).fates, truth);
  EXPECT_EQ(spots_in({second, again, first}, true).spots.at(0).fates, truth);

  const auto of_source = [](std::uint32_t source) {
    const auto frame = [&](std::uint64_t turn) { return ipv4(rtp(turn, source)); };
    return pcap(frames_of(std::string(30, '.') + "xx...", frame));
  };
  const RecordedSpots walk = spots_in({of_source(1), of_source(2)}, true);
  EXPECT_EQ(walk.spots.at(0).fates.size(), 70);
  EXPECT_EQ(std::ranges::count(walk.spots.at(0).fates, 1), 4);
  EXPECT_THAT(walk.notes, Contains(HasSubstr("started again")));
}

TEST_F(Recordings, NeverMergeOrMixStreams) {
  const std::string turns(400, '.');
  const auto rtp_to = [&](std::uint32_t to) {
    return frames_of(turns, [&](auto turn) { return ipv4(rtp(turn), 0, to); });
  };
  const std::string venue = pcap(rtp_to(0xef010101)), call = pcap(rtp_to(0xc0000207));
  const std::string probed = pcap(frames_of(turns, [](auto turn) { return ipv4(probe(turn)); }));
  for (const std::string& first : {venue, probed, record_of(turns)}) {
    const auto read = [&] { spots_in({first, call}); };
    EXPECT_THAT(read, testing::ThrowsMessage<BadInput>(HasSubstr("to 192.0.2.7 port 5004, but")));
    // What that refusal's command leaves.
    EXPECT_THAT(spots_in({pcap({}), first}).spots.front().fates, testing::Each(1));
  }
  EXPECT_THAT(spots_in({venue}).notes, Contains(HasSubstr("from 10.0.0.1 to 239.1.1.1 port 5004")));

  Frames both = rtp_to(0xef010101);
  both.merge(rtp_to(0xef010201));
  EXPECT_THAT(refusal(pcap(both)), HasSubstr("dst host 239.1.2.1"));
  Frames sent = rtp_to(0xef010101);
  for (auto& [us, frame] : sent) frame.is_outgoing = true;
  EXPECT_THAT(refusal(cooked_pcap(sent)), HasSubstr("only as it leaves"));
}

TEST_F(Recordings, RefuseRtpWhoseSenderStartsAgain) {
  const std::string turns(1500, '.');
  for (const int again : {0, 900, 20'000, 50'000}) {
    const auto frame = [&](auto turn) {
      return ipv4(rtp(turn < 1000 ? turn : turn - 1000 + again));
    };
    EXPECT_THAT(refusal(pcap(frames_of(turns, frame))), HasSubstr("starts again")) << again;
  }
}

}  // namespace
}  // namespace layercast
