#include "cluster/feed/protocol/message.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

template <typename Body>
Body round_trip(const Body& body) {
  const FeedMessage message = parse_feed_message(serialize(FeedMessage{7, body}));
  EXPECT_EQ(message.run, 7);
  return std::get<Body>(message.body);
}

TEST(FeedMessage, SurvivesTheRoundTrip) {
  RangeSet slots({3, 9});
  slots.add(Range{20, std::uint64_t{1} << 40});
  EXPECT_EQ(round_trip(Hello{4, true}), (Hello{4, true}));
  EXPECT_EQ(round_trip(SettingsAnswer{"{}"}).text, "{}");
  EXPECT_EQ(round_trip(TimeAnswer{Instant(5s), -3s, -2s}).at_least, -3s);
  const ClockReading reading{Instant(4s), -3s};
  EXPECT_EQ(round_trip(TimeAnswer{Instant(5s), -3s, -2s, reading}).reading, reading);
  EXPECT_EQ(round_trip(reading), reading);
  const ClockReading lone{Instant(4s), -3s, 9s, 0b10};
  EXPECT_EQ(round_trip(TimeAnswer{Instant(5s), -3s, -2s, lone}).reading, lone);
  EXPECT_EQ(round_trip(TimeAnswer{.lapse = Lapse{-1s, 4s}}).lapse, (Lapse{-1s, 4s}));
  EXPECT_EQ(round_trip(Heartbeat{Supply::kRelayed, slots, 2}).held, slots);
  EXPECT_TRUE(round_trip(Heartbeat{.detour = true}).detour);
  EXPECT_TRUE(round_trip(Heartbeat{.towers_down = true}).towers_down);
  EXPECT_EQ(round_trip(FeedRequest{1, true, slots}).fetch, slots);
  const Bundle bundle{12, {"a", "", std::string("\0b", 2)}};
  EXPECT_EQ(round_trip(bundle).packets, bundle.packets);
  EXPECT_EQ(round_trip(bundle).slots(), (Range{12, 15}));
}

TEST(FeedMessage, RefusesDamageAndImpossibleNumbers) {
  const std::string whole = serialize(FeedMessage{7, Bundle{12, {"packet"}}});
  for (std::size_t length = 0; length < whole.size(); ++length) {
    EXPECT_THROW(parse_feed_message(whole.substr(0, length)), BadInput) << length;
  }
  EXPECT_THROW(round_trip(TimeAnswer{Instant(5s), 2s, 1s}), BadInput);
  EXPECT_THROW(round_trip(TimeAnswer{Instant(5s), 1s, 2s, {{Instant(6s), 1s}}}), BadInput);
  EXPECT_THROW(round_trip(TimeAnswer{Instant(5s), 0s, Duration::max()}), BadInput);
  EXPECT_THROW(round_trip(Heartbeat{.supply = Supply{3}}), BadInput);
  EXPECT_THROW(round_trip(Bundle{~SlotNumber{0}, {"a", "b"}}), BadInput);
}

}  // namespace
}  // namespace layercast
