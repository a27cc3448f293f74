#include "cluster/receiver/moments.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <future>

#include "cluster/receiver/shared_memory.h"
#include "os/process.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(CoreBookings, KeepAnotherProcessOffTheCoreUntilTheyEnd) {
  const std::vector<int> cpus = own_cpus();
  keep_to({cpus.front()});
  // Far from any moment that a receiver or another test may book meanwhile.
  const Instant start = BootClock::now() + 1000h + 1s * gettid();
  // To the kernel's locks, a thread with its own descriptors is another process.
  const auto is_free_at = [](Instant time) {
    const auto as_another = [time] {
      EXPECT_EQ(unshare(CLONE_FILES), 0);
      return CoreBookings().book(time, time + 1ms);
    };
    return std::async(std::launch::async, as_another).get();
  };
  CoreBookings bookings;
  EXPECT_TRUE(bookings.book(start, start + 50ms));
  EXPECT_FALSE(is_free_at(start + 49ms));
  EXPECT_TRUE(is_free_at(start + 51ms));
  bookings.cancel();
  EXPECT_TRUE(is_free_at(start));
  keep_to(cpus);
}

TEST(CoreBookings, TakeNoLockOnTheWholeFileForABooking) {
  for (const int type : {F_RDLCK, F_WRLCK}) {
    const Descriptor file = make_shared_memory("bookings", 1);
    struct flock all {};
    all.l_type = static_cast<std::int16_t>(type);
    ASSERT_EQ(fcntl(file.get(), F_SETLK, &all), 0);
    const auto as_another = [&file] {
      EXPECT_EQ(unshare(CLONE_FILES), 0);
      const Instant now = BootClock::now();
      return CoreBookings(Descriptor(fcntl(file.get(), F_DUPFD_CLOEXEC, 0))).book(now, now + 1ms);
    };
    EXPECT_TRUE(std::async(std::launch::async, as_another).get());
  }
}

}  // namespace
}  // namespace layercast
