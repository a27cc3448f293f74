#include "cluster/receiver/moments.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <cerrno>

namespace layercast::inline receiver {
namespace {

using Moments = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;
constexpr std::int64_t kBytesOfATrack = std::int64_t{1} << 44;  // 55 years.

struct flock bytes_at(int type, std::int64_t first_byte, std::int64_t bytes) {
  struct flock range {};
  range.l_type = static_cast<std::int16_t>(type);
  range.l_whence = SEEK_SET;
  range.l_start = first_byte;
  range.l_len = bytes;
  return range;
}

struct flock moments_of(int type, std::uint32_t track, Instant from, Instant to) {
  const std::int64_t first = std::chrono::floor<Moments>(from.time_since_epoch()).count();
  const std::int64_t moments = std::chrono::ceil<Moments>(to - from).count();
  return bytes_at(type, track * kBytesOfATrack + first, moments);
}

bool lock(const Descriptor& file, const struct flock& range) {
  return fcntl(file.get(), F_SETLK, &range) == 0 || errno != EAGAIN;
}

}  // namespace

bool book_moments(const Descriptor& file, std::uint32_t track, Instant from, Instant to) {
  return lock(file, moments_of(F_WRLCK, track, from, to));
}

void cancel_moments(const Descriptor& file, std::uint32_t track) {
  lock(file, bytes_at(F_UNLCK, track * kBytesOfATrack, kBytesOfATrack));
}

// A program that runs can only be read, so each takes a shared lock and then looks for another.
// Track 0 is left out, so a lock on the file or its contents begins before any booking.
bool CoreBookings::book(Instant from, Instant to) {
  if (!file_) file_ = Descriptor(open("/proc/self/exe", O_RDONLY | O_CLOEXEC));
  track_ = 1 + std::max(sched_getcpu(), 0);
  lock(file_, moments_of(F_RDLCK, track_, from, to));
  struct flock other = moments_of(F_WRLCK, track_, from, to);
  const bool is_taken = fcntl(file_.get(), F_GETLK, &other) == 0 && other.l_type != F_UNLCK &&
                        other.l_start >= track_ * kBytesOfATrack;
  if (is_taken) cancel();
  return !is_taken;
}

}  // namespace layercast::inline receiver
