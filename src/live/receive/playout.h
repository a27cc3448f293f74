// Decides which rendition of each segment is played, and when.
//
// A receiver shares no clock with the sender. Each signed packet names its phase, and so shows that
// its segment began no later than that phase's time ago. The deadline counts from the earliest such
// bound, so it is never taken to be sooner than it is.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "layercast/decoder.h"
#include "live/receive/packet_tally.h"
#include "live/session.h"
#include "os/clock.h"

namespace layercast::inline live {

struct PlayedSegment {
  std::uint32_t segment = 0;
  std::uint32_t rendition = 0;  // From 1.
  // That rendition alone, or else the layers from the base up.
  std::vector<Bytes> layers;
  bool leads_in = false;  // See Playout::kLeadIn.
};

struct ReceiveReport {
  std::uint32_t segment = 0;
  // Of so many segments just before it, no packet came.
  std::uint32_t unheard_before = 0;
  std::uint32_t rendition = 0;  // 0 for none.
  std::uint32_t packets = 0;
  std::uint32_t packets_lost = 0;  // By PacketTally.
  // From its start on air, if it has a rendition.
  Duration decoded{};
  Duration played{};
};

struct PlayoutNews {
  std::vector<PlayedSegment> played;
  // A segment's report comes at its deadline, when all its packets are counted.
  std::vector<ReceiveReport> reports;
};

// Segments come once and in order, each in the best rendition that was verified by its deadline.
// One that cannot get better goes early. It holds no more than the decoder's window.
class Playout {
 public:
  // For packets that the network held longer than others.
  static constexpr Duration kGrace = std::chrono::milliseconds(10);
  // A player starts its clock with the first segment, and again after a gap, once it has read as
  // far ahead as it needs. Given a whole segment at once, it would start at once, and later find
  // nothing ahead. So for this long it is led in: no segment goes early, and each should be handed
  // over at the pace of its pictures.
  static constexpr Duration kLeadIn = std::chrono::seconds(3);
  // Those segments are held for this much longer than any other can be.
  static constexpr Duration kPlayerSlack = std::chrono::milliseconds(20);

  // `stream` counts from 0.
  Playout(const LiveSession& session, std::size_t stream, Instant now);

  // Its arrival tells when its segment began, and the clock when a layer has been decoded.
  void hear(ByteView datagram, Instant arrived, const std::function<Instant()>& clock);
  // What has become due, once all that came before `heard_until` has been heard.
  PlayoutNews advance(Instant now, Instant heard_until);

  const PacketCounts& counts() const { return decoder_.counts(); }
  // The packets that a signature vouched for, and the others of their segments until the deadline.
  // Where only layers are signed, those that may be of one.
  std::uint64_t signs_of_life() const { return signs_of_life_; }

 private:
  struct Held {
    Instant start;
    ReceiveReport report;
    PacketTally tally;
    std::vector<Bytes> layers;
    bool is_best = false;
    bool is_played = false;
  };

  bool is_trusted(const HeardPacket& packet) const;
  bool follows_played(std::uint32_t segment) const {
    return last_played_ && *last_played_ + 1 == segment;
  }
  bool leads_in(std::uint32_t segment) const {
    return !follows_played(segment) || timeline_.frame_start(segment - after_gap_) < kLeadIn;
  }
  bool is_over(std::uint32_t segment, const Held& held, Instant now) const;
  void play(Held& held, Instant now, PlayoutNews& news);
  ReceiveReport with_counts(ReceiveReport report, const PacketTally& tally) const;
  void close(ReceiveReport& report);
  void close_first(Instant now, PlayoutNews& news);

  PacketDecoder decoder_;
  bool signs_each_packet_;
  Timeline timeline_;
  std::uint32_t window_;
  bool has_renditions_;
  Instant listening_since_;
  std::map<std::uint32_t, Held> held_;
  // What came for segments that nothing has vouched for yet.
  std::map<std::uint32_t, PacketTally> unvouched_;
  // The same, as counts. They are reported once a later segment shows that they were on air.
  std::map<std::uint32_t, ReceiveReport> missed_;
  std::uint64_t signs_of_life_ = 0;
  std::optional<std::uint32_t> newest_verified_;
  std::optional<std::uint32_t> last_closed_;
  std::optional<std::uint32_t> last_played_;
  std::uint32_t after_gap_ = 0;  // The first of those that were played in a row.
};

}  // namespace layercast::inline live
