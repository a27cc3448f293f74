#include "cluster/receiver/wave_lane.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <utility>

#include "cluster/receiver/timetable.h"

namespace layercast::inline receiver {
namespace {

using Moments = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;
constexpr std::int64_t kBytesOfATrack = std::int64_t{1} << 44;  // 55 years.

// A futex tells 32 kinds of sleepers apart, so segments go round its bits.
std::uint32_t only(std::uint32_t segment) { return 1U << segment % 32; }
std::uint32_t those_before(std::uint32_t segment) {
  return std::rotl(0xffff0000U, static_cast<int>(segment % 32));
}

// With more open at once, two receivers could each take the other's for the earlier.
bool bits_order_all_open_segments(const SegmentTimes& times) {
  return times.deadline(0) - times.opening(0) < 14 * times.frame_length();
}

// False only if another process is in the way. Without locks, phones are played all the same.
bool lock(const Descriptor& file, int type, std::int64_t first_byte, std::int64_t bytes) {
  const struct flock range {
    .l_type = static_cast<std::int16_t>(type), .l_whence = SEEK_SET, .l_start = first_byte,
    .l_len = bytes
  };
  return fcntl(file.get(), F_SETLK, &range) == 0 || errno != EAGAIN;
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
      patience_((times.deadline(0) - times.opening(0)) / 16),
      booking_(std::min(times.margin(), patience_)),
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
  if (moves_on) cancel_booking();
  // Whoever was called, or comes by, may have a later segment than one that still waits.
  const bool gives_way = moves_on || (keeps_order_ && !is_inside_);
  is_inside_ = !(gives_way && call_one_of(those_before(segment))) &&
               book(now, is_on_shoulder_ ? now + booking_ : std::min(now + booking_, stay_ends_));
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

bool WaveLane::book(Instant from, Instant to) const {
  return lock(
      lanes_, F_WRLCK,
      track() * kBytesOfATrack + std::chrono::floor<Moments>(from.time_since_epoch()).count(),
      std::chrono::ceil<Moments>(to - from).count());
}

void WaveLane::vacate() const {
  cancel_booking();
  call_one_of(FUTEX_BITSET_MATCH_ANY);
}

bool WaveLane::call_one_of(std::uint32_t segments) const {
  return syscall(SYS_futex, bell(), FUTEX_WAKE_BITSET, 1, nullptr, nullptr, segments) > 0;
}

void WaveLane::cancel_booking() const {
  lock(lanes_, F_UNLCK, track() * kBytesOfATrack, kBytesOfATrack);
}

}  // namespace layercast::inline receiver
