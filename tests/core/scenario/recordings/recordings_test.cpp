#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/scenario/recordings/probe_record.h"
#include "core/scenario/recordings/recorded_spots.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

constexpr ProbeSchedule kEvery10Ms{7, 10'000'000};

class Recordings : public testing::Test {
 protected:
  // An x for each lost packet, and a dot for each other.
  std::string losses(const std::string& bytes) {
    const RecordedFile file{"seat", {bytes}};
    const RecordedSpots spots = read_recordings({&file, 1}, notes);
    interval_ms = spots.interval_ms;
    std::string text;
    for (const std::uint8_t lost : spots.lost.at(0)) text += lost != 0 ? 'x' : '.';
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
  const std::vector<RecordedFile> files{{"slow", {slow}}, {"quick", {quick}}, {"deaf", {deaf}}};
  const RecordedSpots spots = read_recordings(files, notes);
  EXPECT_EQ(spots.interval_ms, 10);
  EXPECT_THAT(spots.lost,
              testing::ElementsAre(Bytes{0, 0, 1, 1, 0, 0}, Bytes{1, 0, 0}, Bytes(4, 1)));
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

// The highest byte comes first, which a capture's mark allows.
std::string number(std::uint64_t value, int bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> (8 * bytes));
  return text;
}

std::string udp(const std::string& payload) {
  return number(5004, 4) + number(8 + payload.size(), 2) + number(0, 2) + payload;
}

std::string ipv4(const std::string& payload, std::uint16_t fragment = 0) {
  return number(0x45000000, 4) + number(fragment, 4) + number(0x01110000, 4) +
         number(0x0a000001ef010101, 8) + udp(payload);
}

std::string ipv6(const std::string& payload) {
  return number(0x6000000000001101, 8) + std::string(32, '\1') + udp(payload);
}

std::string probe(std::uint64_t turn) {
  return std::string(as_text(probe_datagram({kEvery10Ms, turn, turn}, 60)));
}

std::string rtp(std::uint64_t sequence, std::uint32_t source = 1) {
  return number(0x8021, 2) + number(sequence, 2) + number(source, 8);
}

using Frames = std::multimap<std::uint64_t, std::string>;  // By their microseconds.

std::string pcap(const Frames& frames, int link = 101) {
  std::string bytes =
      number(0xa1b2c3d400020004, 8) + number(0, 8) + number(65535, 4) + number(link, 4);
  for (const auto& [us, frame] : frames) {
    bytes += number(1'800'000'000 + us / 1'000'000, 4) + number(us % 1'000'000, 4) +
             number(frame.size(), 4) + number(frame.size(), 4) + frame;
  }
  return bytes;
}

std::string pcapng(const Frames& frames) {
  const auto block = [](std::uint32_t type, std::string body) {
    body.resize(round_up(body.size(), 4));
    return number(type, 4) + number(body.size() + 12, 4) + body + number(body.size() + 12, 4);
  };
  std::string bytes = block(0x0a0d0d0a, number(0x1a2b3c4d00010000, 8) + number(~0ULL, 8)) +
                      block(1, number(101, 2) + number(65535, 6));
  for (const auto& [us, frame] : frames)
    bytes += block(6, number(0, 4) + number(us, 8) + number(frame.size(), 4) +
                          number(frame.size(), 4) + frame);
  return bytes;
}

Frames frames_of(std::string_view turns, const std::function<std::string(std::uint64_t)>& frame) {
  Frames frames;
  for (std::uint64_t turn = 0; turn < turns.size(); ++turn) {
    if (turns[turn] == '.') frames.emplace(10'000 * turn, frame(turn));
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
  frames.emplace(105'000, ipv4("other traffic"));
  EXPECT_EQ(losses(pcapng(frames)), turns + "xxx");
  const std::string whole = pcap(frames);
  EXPECT_EQ(losses(whole.substr(0, whole.size() - 3)), turns);
  EXPECT_THAT(notes, Contains(HasSubstr("cut short")));
}

TEST_F(Recordings, ReadSteadyRtpAcrossATurnOfItsNumbers) {
  const std::string turns = std::string(30, '.') + "xx.x" + std::string(200, 'x') + "...";
  Frames frames = frames_of(turns, [](auto turn) { return ipv4(rtp(65500 + turn)); });
  frames.emplace(9'000'000, ipv4(rtp(3, 99)));
  EXPECT_EQ(losses(pcap(frames)), turns);
  EXPECT_NEAR(interval_ms, 10, 1e-6);
}

TEST_F(Recordings, NameWhatIsWrongWithACapture) {
  const std::string turns(400, '.');
  const auto sent_at = [](const auto& microseconds) {
    Frames frames;
    for (std::uint64_t turn = 0; turn < 2000; ++turn)
      frames.emplace(microseconds(turn), ipv4(rtp(turn)));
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
  EXPECT_THAT(refusal(pcap({{0, ipv4("other traffic")}})), HasSubstr("neither"));
  EXPECT_THAT(refusal(pcap({{0, ""}}, 127)), HasSubstr("monitor mode"));
  EXPECT_THAT(refusal(pcap({}).substr(0, 9)), HasSubstr("damaged capture"));
}

}  // namespace
}  // namespace layercast
