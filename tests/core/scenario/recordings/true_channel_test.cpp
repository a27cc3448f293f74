// A true channel is drawn, and written down with the mishaps of real measurements. Its losses and
// delays must come back.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/channel/loss_trace.h"
#include "core/scenario/recordings/probe_record.h"
#include "made_up_captures.h"

namespace layercast {
namespace {

using namespace made_up;

enum Form { kRecord, kCaptureOfProbe, kCaptureOfRtp, kForms };

class Walk {
 public:
  struct Packet {
    std::uint64_t turn = 0;  // It passes over the sender's pauses.
    std::uint64_t sent_us = 0;
    std::uint64_t held_us = 0;
    bool is_lost = false;
  };

  Walk(std::uint64_t seed, Form form) : random_(Stream::kShuffle, {seed}), form_(form) {
    constexpr std::uint64_t kHeardAtEnds = 300, kBeaconUs = 204'800;
    interval_us = std::array{1000, 5000, 20'000}.at(random_.below(3));
    const std::uint64_t outage = happens(2) ? random_.below(150'000) : 0;
    const std::uint64_t outage_at = 500 + random_.below(2000), length = 4000 + outage;
    const bool has_pauses = happens(2), has_beacons = form != kCaptureOfRtp && happens(2);
    const double speed = 1 + (random_.below(400) - 200.0) / 1e6;
    bool is_faded = false;
    for (std::uint64_t sent = 0, turn = 0; sent < length; ++sent, ++turn) {
      const bool is_out = sent >= outage_at && sent < outage_at + outage;
      const bool is_end = sent < kHeardAtEnds || sent + kHeardAtEnds >= length;
      if (has_pauses && !is_out && !is_end && happens(700)) turn += random_.below(1000);
      if (happens(is_faded ? 8 : 60)) is_faded = !is_faded;
      const auto sent_us = static_cast<std::uint64_t>(speed * 1.0 * (turn * interval_us));
      packets.push_back({turn, sent_us, has_beacons ? kBeaconUs - sent_us % kBeaconUs : 0,
                         is_out || (is_faded && !is_end)});
    }
  }

  std::string record() {
    RecordWriter writer;
    for (std::size_t sent = 0; sent < packets.size(); ++sent) {
      if (!packets[sent].is_lost)
        writer.heard(std::chrono::microseconds(arrival_us(sent)), probe_packet(sent));
    }
    return writer.take(std::chrono::hours(2));
  }

  std::vector<std::string> captures(bool has_wire) {
    const bool is_sender = happens(2), has_bridge = !has_wire && happens(3);
    const bool has_call = form_ == kCaptureOfProbe && happens(2), is_cooked = happens(2);
    const std::uint64_t first_number = random_.below(65'536), first_stamp = ~0U - 48 * 1000;
    Frames frames;
    for (std::size_t sent = 0; sent < packets.size(); ++sent) {
      const Packet& packet = packets[sent];
      if (packet.is_lost && sent % 16 != 0) continue;  // That spares time in long outages.
      const std::string bytes = ipv4(
          form_ == kCaptureOfRtp ? rtp(first_number + sent, 1, first_stamp + 48 * packet.turn)
                                 : std::string(as_text(probe_datagram(probe_packet(sent), 50))));
      if (is_sender || has_wire) frames.emplace(packet.sent_us, Frame{bytes, 1, !has_wire});
      if (has_call) frames.emplace(packet.sent_us, Frame{ipv4(rtp(sent), 0, 0xc0000207)});
      if (packet.is_lost) continue;
      frames.emplace(arrival_us(sent), Frame{bytes});
      if (has_bridge) frames.emplace(arrival_us(sent), Frame{bytes, 1});
    }
    // A ring of files, which begins anywhere.
    std::vector<Frames> pieces(1 + random_.below(5));
    const std::uint64_t piece_us = frames.rbegin()->first / pieces.size() + 1;
    const std::uint64_t first = random_.below(pieces.size());
    for (const auto& frame : frames)
      pieces[(first + frame.first / piece_us) % pieces.size()].insert(frame);
    std::vector<std::string> files;
    files.reserve(pieces.size());
    for (const Frames& piece : pieces)
      files.push_back(is_cooked ? cooked_pcap(piece) : pcapng(piece));
    return files;
  }

  // N803. The turns of a pause count as lost where two packets or more are lost around it.
  void lose_the_pauses_in_fades() {
    std::vector<Packet> all{packets.front()};
    for (std::size_t sent = 1, heard = 0; sent < packets.size(); ++sent) {
      if (packets[sent].is_lost) continue;
      const std::size_t lost = sent - heard - 1;
      all.insert(all.end(), lost < 2 ? lost : packets[sent].turn - packets[heard].turn - 1,
                 Packet{.is_lost = true});
      all.push_back(packets[heard = sent]);
    }
    packets = std::move(all);
  }

  std::uint64_t interval_us = 0;
  std::vector<Packet> packets;

 private:
  bool happens(std::uint32_t once_in) { return random_.below(once_in) == 0; }
  std::uint64_t arrival_us(std::size_t sent) {
    return packets[sent].sent_us + packets[sent].held_us + random_.below(200);
  }
  ProbePacket probe_packet(std::size_t sent) const {
    return {{7, 1000 * interval_us, packets.back().turn + 1}, packets[sent].turn, sent};
  }

  Random random_;
  Form form_;
};

TEST(ATrueChannel, ComesBackFromRecordsAndCapturesWithMishaps) {
  for (std::uint64_t seed = 0; seed < 90; ++seed) {
    SCOPED_TRACE(seed);
    const auto form = static_cast<Form>(seed % kForms);
    Walk walk(seed, form);
    const RecordedSpots read =
        spots_in(form == kRecord ? std::vector{walk.record()} : walk.captures(false), true);
    const double interval_ms = static_cast<double>(walk.interval_us) / 1000;
    EXPECT_NEAR(read.interval_ms, interval_ms, interval_ms / 1000);
    if (form == kCaptureOfRtp) walk.lose_the_pauses_in_fades();
    const std::vector<std::uint8_t>& fates = read.spots.at(0).fates;
    ASSERT_EQ(fates.size(), walk.packets.size());
    for (std::size_t sent = 0; sent < fates.size(); ++sent) {
      const Walk::Packet& packet = walk.packets[sent];
      ASSERT_EQ(fates[sent] == kLostPacket, packet.is_lost) << sent;
      if (packet.is_lost) continue;
      // Delays count from the quickest packet nearby, and are rounded up.
      ASSERT_NEAR(delay_ms_of(fates[sent]), static_cast<double>(packet.held_us) / 1000,
                  kDelayStepMs + interval_ms + 1)
          << sent;
    }
  }
}

TEST(ATrueChannel, IsRefusedIfAWireMakesUpForItsLosses) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Walk walk(seed, seed % 2 == 0 ? kCaptureOfProbe : kCaptureOfRtp);
    const auto read = [&] { spots_in(walk.captures(true), true); };
    EXPECT_THAT(read, testing::ThrowsMessage<BadInput>(testing::HasSubstr("on interface"))) << seed;
  }
}

}  // namespace
}  // namespace layercast
