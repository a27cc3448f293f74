#include "cluster/receiver/wave_lane.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "cluster/receiver/moments.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline receiver {
namespace {

// A futex tells 32 kinds of sleepers apart, so segments go round its bits.
std::uint32_t only(std::uint32_t segment) { return 1U << segment % 32; }
std::uint32_t those_before(std::uint32_t segment) {
  return std::rotl(0xffff0000U, static_cast<int>(segment % 32));
}

// With more open at once, two receivers could each take the other's for the earlier.
bool bits_order_all_open_segments(const SegmentTimes& times) {
  return times.deadline(0) - times.opening(0) < 14 * times.frame_length();
}

}  // namespace

Descriptor make_lanes(std::uint32_t receivers) {
  Descriptor lanes =
      make_shared_memory("layercast-lanes", std::size_t{2} * receivers * sizeof(std::uint32_t));
  forbid_new_writers(lanes);
  return lanes;
}

WaveLane::WaveLane(Descriptor lanes, std::uint32_t number, const SegmentTimes& times,
                   std::uint32_t waves)
    : lanes_(std::move(lanes)),
      bells_(lanes_, Mapping::Access::kReadOnly),
      number_(number),
      patience_(patience_in(times)),
      booking_(longest_booking(times)),
      longest_stay_(wave_length(times, waves) + patience_),
      keeps_order_(bits_order_all_open_segments(times)) {}

bool WaveLane::enter(std::uint32_t segment, Instant now) {
  const bool moves_on = std::exchange(segment_, segment).value_or(segment) != segment;
  if (moves_on) stay_ends_ = Instant::max();
  if (const bool overstays = now >= stay_ends_; overstays != is_on_shoulder_) {
    vacate();
    is_on_shoulder_ = overstays;
  }
  // Or the one that it calls would find the lane taken.
  if (moves_on) cancel_moments(lanes_, track());
  // Whoever was called, or comes by, may have a later segment than one that still waits.
  const bool gives_way = moves_on || (keeps_order_ && !is_inside_);
  is_inside_ =
      !(gives_way && call_one_of(those_before(segment))) &&
      book_moments(lanes_, track(), now,
                   is_on_shoulder_ ? now + booking_ : std::min(now + booking_, stay_ends_));
  if (is_inside_) stay_ends_ = std::min(stay_ends_, now + longest_stay_);
  return is_inside_;
}

void WaveLane::leave() {
  if (!std::exchange(segment_, std::nullopt)) return;
  vacate();
  stay_ends_ = Instant::max();
  is_on_shoulder_ = is_inside_ = false;
}

bool WaveLane::await_turn() const {
  if (!segment_ || is_inside_) return false;
  const Duration until = std::chrono::steady_clock::now().time_since_epoch() + patience_;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(until);
  const timespec limit{seconds.count(), (until - seconds).count()};
  syscall(SYS_futex, bell(), FUTEX_WAIT_BITSET, 0, &limit, nullptr, only(*segment_));
  return true;
}

const std::uint32_t* WaveLane::bell() const {
  return reinterpret_cast<const std::uint32_t*>(bells_.bytes().data()) + track();
}

void WaveLane::vacate() const {
  cancel_moments(lanes_, track());
  call_one_of(FUTEX_BITSET_MATCH_ANY);
}

bool WaveLane::call_one_of(std::uint32_t segments) const {
  return syscall(SYS_futex, bell(), FUTEX_WAKE_BITSET, 1, nullptr, nullptr, segments) > 0;
}

}  // namespace layercast::inline receiver
