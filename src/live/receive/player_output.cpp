#include "live/receive/player_output.h"

#include <utility>

namespace layercast::inline live {

PlayerOutput::PlayerOutput(Loop& loop, const Descriptor& descriptor, std::string name,
                           Duration frame, Duration deadline, Complain complain)
    : loop_(loop),
      port_(loop, descriptor, std::move(name)),
      frame_(frame),
      deadline_(deadline),
      complain_(std::move(complain)) {}

bool PlayerOutput::write(const Clip& clip, bool is_paced, Written on_written) {
  // A player that reads only as it plays is behind by the segments that came early.
  constexpr Duration kMostBehind = std::chrono::seconds(10);
  if (has_lost_its_reader_) return false;
  if (std::cmp_greater(unwritten_.size(), (kMostBehind + deadline_) / frame_ + 2)) {
    complain_({"player", "the player does not read, so segments are left out"});
    return false;
  }
  const Instant now = BootClock::now();
  unwritten_.push_back({muxer_.write(clip), is_paced ? std::optional(now) : std::nullopt, now,
                        std::move(on_written)});
  if (unwritten_.size() == 1) write_on();
  return !has_lost_its_reader_;
}

void PlayerOutput::hurry() {
  for (Unwritten& next : unwritten_) next.paced_from.reset();
}

std::size_t PlayerOutput::bytes_due(const Unwritten& next) const {
  const Duration elapsed = next.paced_from ? BootClock::now() - *next.paced_from : frame_;
  return elapsed < frame_ ? next.clip.bytes_due(std::chrono::floor<MediaTime>(elapsed))
                          : next.clip.bytes.size();
}

void PlayerOutput::write_on() {
  while (!unwritten_.empty()) {
    const ByteView whole = unwritten_.front().clip.bytes;
    const ByteView due = whole.first(bytes_due(unwritten_.front())).subspan(written_of_first_);
    if (due.empty()) {
      pause_ = loop_.after(std::chrono::milliseconds(2), [this] { write_on(); });
      return;
    }
    const std::optional<std::size_t> count = port_.write(due);
    if (!count) {
      has_lost_its_reader_ = true;
      unwritten_.clear();
      return;
    }
    if (*count == 0) {
      port_.when_writable([this] { write_on(); });
      return;
    }
    const Unwritten& first = unwritten_.front();
    if (written_of_first_ == 0) wait_of_first_ = BootClock::now() - first.came;
    written_of_first_ += *count;
    if (written_of_first_ < whole.size()) continue;
    if (first.on_written) first.on_written(wait_of_first_);
    unwritten_.pop_front();
    written_of_first_ = 0;
  }
}

}  // namespace layercast::inline live
