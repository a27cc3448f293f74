#include "live/send/pacer.h"

#include <algorithm>
#include <limits>

#include "core/base/error.h"

namespace layercast::inline live {

Pacer::Pacer(Duration frame, bool catches_up, std::optional<SegmentStart> last)
    : frame_(frame),
      shortest_frame_(catches_up ? frame - frame / kCatchUpParts : frame),
      last_(last) {}

Instant Pacer::start_from(Instant ready) const {
  return last_ ? std::max(ready, last_->at + shortest_frame_) : ready;
}

bool Pacer::admits(Instant finished) {
  const Duration wait = start_from(finished) - finished;
  has_skipped_ = wait > (has_skipped_ ? kLongestWaitAfterSkip : kLongestWait);
  return !has_skipped_;
}

std::uint32_t Pacer::next_number(Instant now) const {
  // A wall clock that was wrong across a restart must not use the numbers up.
  constexpr std::int64_t kLongestStep = 1'000'000;
  std::int64_t number = first_unreserved_;
  if (last_) {
    const std::int64_t frames = (start_from(now) - last_->at + frame_ / 4) / frame_;
    number = std::max(number, last_->segment + std::clamp<std::int64_t>(frames, 1, kLongestStep));
  }
  if (number > std::numeric_limits<std::uint32_t>::max())
    throw BadInput(
        "this session has used all its segments: delete its state file to begin another");
  return number;
}

std::uint32_t Pacer::reserve_number(Instant whole) {
  const std::uint32_t number = next_number(whole);
  first_unreserved_ = std::int64_t{number} + 1;
  return number;
}

Instant Pacer::schedule(std::uint32_t segment, std::vector<TimedPacket> packets, Instant now) {
  const Duration first = packets.empty() ? Duration() : packets.front().air_time;
  const Instant start = start_from(now - std::min(first, Duration()));
  last_ = SegmentStart{segment, start};
  for (TimedPacket& packet : packets) queue_.add(start + packet.air_time, std::move(packet.bytes));
  return start;
}

}  // namespace layercast::inline live
