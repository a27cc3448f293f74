#include "cluster/receiver/moments.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <cerrno>

namespace layercast::inline receiver {
namespace {

using Moments = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;
constexpr std::int64_t kBytesOfATrack = std::int64_t{1} << 44;  // 55 years.

bool lock(const Descriptor& file, int type, std::int64_t first_byte, std::int64_t bytes) {
  const struct flock range {
    .l_type = static_cast<std::int16_t>(type), .l_whence = SEEK_SET, .l_start = first_byte,
    .l_len = bytes
  };
  return fcntl(file.get(), F_SETLK, &range) == 0 || errno != EAGAIN;
}

}  // namespace

bool book_moments(const Descriptor& file, std::uint32_t track, Instant from, Instant to) {
  return lock(file, F_WRLCK,
              track * kBytesOfATrack + std::chrono::floor<Moments>(from.time_since_epoch()).count(),
              std::chrono::ceil<Moments>(to - from).count());
}

void cancel_moments(const Descriptor& file, std::uint32_t track) {
  lock(file, F_UNLCK, track * kBytesOfATrack, kBytesOfATrack);
}

// Hosts share no directory, and may run as different users. But all can open this file to write.
bool CoreBookings::book(Instant from, Instant to) {
  if (!file_) file_ = Descriptor(open("/dev/null", O_WRONLY | O_CLOEXEC));
  core_ = std::max(sched_getcpu(), 0);
  return book_moments(file_, core_, from, to);
}

}  // namespace layercast::inline receiver
