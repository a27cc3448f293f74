#include "live/probe/probe_listener.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

Bytes turn_of(ProbeSchedule schedule, std::uint64_t turn) {
  return probe_datagram({schedule, turn, turn}, 100);
}

TEST(ListeningToAProbe, RecordsItsPacketsAndItsOwnPauses) {
  ProbeListener listener;
  listener.hear(Bytes(100), 1ms);
  listener.hear(turn_of({7, 5'000'000}, 40), 2ms);
  listener.wake(52ms);
  listener.hear(turn_of({7, 5'000'000}, 80), 202ms);
  EXPECT_EQ(listener.take_text(), R"(layercast-probe 1
probe 7 5000000 0
heard 2000 40 40
away 52000 202000
heard 202000 80 80
until 202000
)");
  EXPECT_EQ(listener.heard(), 2);
  EXPECT_EQ(listener.sent(), 41);
}

TEST(ListeningToAProbe, EndsWithItOrWhenAnotherBegins) {
  ProbeListener listener;
  listener.hear(turn_of({7, 5'000'000, 240}, 40), 0s);
  listener.wake(1400ms);
  EXPECT_FALSE(listener.has_probe_ended() || listener.has_heard_another());
  listener.hear(turn_of({8, 5'000'000}, 0), 1600ms);
  EXPECT_TRUE(listener.has_probe_ended() && listener.has_heard_another());
  EXPECT_EQ(read_probe_record(listener.take_text()).packets.size(), 1);
}

}  // namespace
}  // namespace layercast
