#include "live/send/pacer.h"

#include <algorithm>
#include <limits>

#include "core/base/error.h"

namespace layercast::inline live {

Pacer::Pacer(Duration frame, bool catches_up, std::optional<SegmentStart> last)
    : frame_(frame),
      shortest_frame_(catches_up ? frame - frame / kCatchUpParts : frame),
      last_(last),
      booked_(last ? std::optional(last->at) : std::nullopt) {}

Instant Pacer::start_from(Instant ready) const {
  return last_ ? std::max(ready, last_->at + shortest_frame_) : ready;
}

bool Pacer::admits(Instant finished) {
  const Duration wait = booked_ ? *booked_ + shortest_frame_ - finished : Duration();
  has_skipped_ = wait > (has_skipped_ ? kLongestWaitAfterSkip : kLongestWait);
  if (!has_skipped_) admit(finished);
  return !has_skipped_;
}

void Pacer::admit(Instant finished) {
  booked_ = booked_ ? std::max(finished, *booked_ + shortest_frame_) : finished;
}

std::uint32_t Pacer::next_number(Instant now) const {
  // A wall clock that was wrong across a restart must not use the numbers up.
  constexpr std::int64_t kLongestStep = 1'000'000;
  if (!last_) return 0;
  const std::int64_t frames = (start_from(now) - last_->at + frame_ / 4) / frame_;
  const std::int64_t number = last_->segment + std::clamp<std::int64_t>(frames, 1, kLongestStep);
  if (number > std::numeric_limits<std::uint32_t>::max())
    throw BadInput(
        "this session has used all its segments: delete its state file to begin another");
  return number;
}

Instant Pacer::schedule(std::uint32_t segment, std::vector<TimedPacket> packets, Instant now) {
  const Instant start = start_from(now);
  last_ = SegmentStart{segment, start};
  for (TimedPacket& packet : packets)
    queue_.add(start + packet.air_time, std::move(packet.bytes), segment);
  return start;
}

}  // namespace layercast::inline live
