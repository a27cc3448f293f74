#include "live/net/byte_port.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <thread>

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(BytePorts, DateADatagramByItsArrival) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  Loop loop;
  BytePort port(loop, reading, "the socket");
  port.date_arrivals();
  const Instant before = BootClock::now();
  ASSERT_EQ(send(writing.get(), "x", 1, 0), 1);
  const Instant after = BootClock::now();
  std::this_thread::sleep_for(50ms);
  const Instant arrived = port.read_datagram().value().arrived;
  EXPECT_GE(arrived, before - 2ms);
  EXPECT_LE(arrived, after + 2ms);
}

}  // namespace
}  // namespace layercast
