// Bookings of time, which the kernel keeps for processes that share no memory. A track is a range
// of a file's offsets, in which each byte stands for a moment, and a process locks the moments that
// it books. So a booking runs out by itself, even if its process is stopped.
#pragma once

#include <cstdint>
#include <utility>

#include "core/base/files.h"
#include "os/clock.h"

namespace layercast::inline receiver {

// False only if another process is in the way. Without locks, phones are played all the same.
bool book_moments(const Descriptor& file, std::uint32_t track, Instant from, Instant to);
void cancel_moments(const Descriptor& file, std::uint32_t track);

// A track for each core of the machine, whichever host's receiver books it.
class CoreBookings {
 public:
  // By default the tracks lie in the program's own file. Hosts share no directory, and may run as
  // different users, but all can read that.
  explicit CoreBookings(Descriptor file = Descriptor()) : file_(std::move(file)) {}

  // The core that the caller is on.
  bool book(Instant from, Instant to);
  void cancel() const { cancel_moments(file_, track_); }

 private:
  Descriptor file_;  // Most receivers never need it.
  std::uint32_t track_ = 0;
};

}  // namespace layercast::inline receiver
