// Decides when each segment begins on air, and holds its packets until their times.
//
// A segment begins as soon as it is ready and the one before has had its frame. A late one so
// delays those after it. That delay drains as each begins a little early, or is dropped at once
// with a segment. Within a segment the packets always keep the plan's spacing, on which its odds
// rest.
//
// Only the encoder's timing decides what is skipped. The sender's own delays, as for a rendition or
// the disk, do not add up, and always drain.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "layercast/encoder.h"
#include "live/send/packet_queue.h"

namespace layercast::inline live {

struct SegmentStart {
  std::uint32_t segment = 0;
  Instant at;
};

class Pacer {
 public:
  // A frame is cut short by at most this part of it.
  static constexpr int kCatchUpParts = 50;
  // A segment that would wait longer is skipped.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(400);
  // The same right after a skip. Viewers have a gap anyway, and it should leave no delay.
  static constexpr Duration kLongestWaitAfterSkip = std::chrono::milliseconds(50);

  // `last` is where an earlier sender left off. Input that waits for the air has nothing to catch
  // up with.
  Pacer(Duration frame, bool catches_up, std::optional<SegmentStart> last);

  // For a segment that the encoder had finished at that time. If not, it is skipped.
  bool admits(Instant finished);
  // For one that goes however long it waits.
  void admit(Instant finished);
  // The next segments come from another encoder, which may be ahead of the last.
  void change_encoder() { booked_.reset(); }
  // Numbers rise, and leave out the frames that passed with no segment.
  std::uint32_t next_number(Instant now) const;
  // The packets' air times count from the segment's start, which it returns.
  Instant schedule(std::uint32_t segment, std::vector<TimedPacket> packets, Instant now);
  bool has_begun_all(Instant now) const { return !last_ || last_->at <= now; }

  PacketQueue& queue() { return queue_; }

 private:
  Instant start_from(Instant ready) const;

  Duration frame_;
  Duration shortest_frame_;
  std::optional<SegmentStart> last_;
  // When the latest that was admitted would begin, if the sender itself took no time.
  std::optional<Instant> booked_;
  bool has_skipped_ = false;
  PacketQueue queue_;
};

}  // namespace layercast::inline live
