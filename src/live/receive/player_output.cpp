#include "live/receive/player_output.h"

#include <utility>

namespace layercast::inline live {

PlayerOutput::PlayerOutput(Loop& loop, const Descriptor& descriptor, std::string name,
                           Duration frame, Complain complain)
    : port_(loop, descriptor, std::move(name)), frame_(frame), complain_(std::move(complain)) {}

void PlayerOutput::write(std::uint32_t segment, const Clip& clip) {
  // A player that reads only as it plays is behind by the segments that came early.
  constexpr Duration kMostBehind = std::chrono::seconds(10);
  if (has_lost_its_reader_) return;
  if (std::cmp_greater(unwritten_.size(), kMostBehind / frame_ + 2)) {
    complain_({"player", "the player does not read, so segments are left out"});
    return;
  }
  const std::uint32_t frames = segment - last_segment_.value_or(segment);
  last_segment_ = segment;
  unwritten_.push_back(muxer_.write(clip, std::chrono::round<MediaTime>(frame_) * frames));
  if (unwritten_.size() == 1) write_on();
}

void PlayerOutput::write_on() {
  while (!unwritten_.empty()) {
    const std::optional<std::size_t> count =
        port_.write(ByteView(unwritten_.front()).subspan(written_of_first_));
    if (!count) {
      has_lost_its_reader_ = true;
      unwritten_.clear();
      return;
    }
    if (*count == 0) {
      port_.when_writable([this] { write_on(); });
      return;
    }
    written_of_first_ += *count;
    if (written_of_first_ < unwritten_.front().size()) continue;
    unwritten_.pop_front();
    written_of_first_ = 0;
  }
}

}  // namespace layercast::inline live
