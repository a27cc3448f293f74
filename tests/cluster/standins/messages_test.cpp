#include "cluster/standins/messages.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "cluster/layout/layout.h"
#include "cluster/standins/standins.pb.h"
#include "core/base/error.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

GuestSeats some_guests() {
  GuestSeats guests;
  guests.add(SeatStretch{3, {0, 10}});
  guests.add(SeatStretch{2, {5, UINT32_MAX}});
  guests.add(SeatStretch{3, {20, 30}});
  return guests;
}

TEST(StandInSeats, StretchesOfTwoHomesNeverJoin) {
  const std::vector<SeatStretch> expected{{2, {5, UINT32_MAX}}, {3, {0, 10}}, {3, {20, 30}}};
  EXPECT_EQ(some_guests().stretches(), expected);
}

TEST(StandInSeats, AnyNumberCanBeKept) {
  for (std::uint64_t phones = 0; phones < 25; ++phones) {
    GuestSeats guests = some_guests();
    guests.remove({2, {0, UINT32_MAX}});
    guests.keep_at_most(phones);
    EXPECT_EQ(guests.count(), std::min<std::uint64_t>(phones, 20));
  }
}

TEST(StandInMessages, SurviveTheWire) {
  Vouch vouch{.run = 1, .collector = 2, .collector_time = Instant(3s), .host_time = Instant(4s)};
  vouch = vouch.received_at(Instant(9s));
  EXPECT_EQ(vouch.round_trip, 5s);
  vouch.add(0);
  vouch.add(kMaxHosts - 1);
  EXPECT_TRUE(vouch.covers(0) && vouch.covers(kMaxHosts - 1));
  EXPECT_FALSE(vouch.covers(1) || vouch.covers(kMaxHosts));
  const std::vector<StandInMessage> messages{
      HostBeat{1, 2, 3, Instant(4s), true, true, 5, 6, 7, some_guests(), 8, 9, some_guests()},
      GuestOrder{1, 2, 3, Instant(4s), 5, some_guests()}, vouch,
      BatchPreview{1, 2, 3, {'a', '\0', 'b'}}};
  for (const StandInMessage& message : messages) {
    EXPECT_TRUE(parse_stand_in_message(serialize(message)) == message);
  }
}

TEST(StandInMessages, AreRefusedUnlessWellFormed) {
  EXPECT_THROW(parse_stand_in_message(""), BadInput);
  EXPECT_THROW(parse_stand_in_message("\xff"), BadInput);
  EXPECT_THROW(parse_stand_in_message(serialize(HostBeat{.carries = 1})), BadInput);
  EXPECT_THROW(parse_stand_in_message(serialize(HostBeat{.host_time = Instant::max()})), BadInput);
  EXPECT_THROW(parse_stand_in_message(serialize(Vouch{.collector = kCollectors})), BadInput);
  EXPECT_THROW(parse_stand_in_message(serialize(BatchPreview{.segment = UINT32_MAX})), BadInput);

  const std::vector<std::array<std::uint32_t, 3>> bad_sequels{
      {5, 30, 30}, {5, 19, 30}, {4, 30, 40}, {kMaxHosts, 0, 1}};
  for (const auto& sequel : bad_sequels) {
    wire::StandInMessage message;
    for (const auto& [home, begin, end] : {std::array<std::uint32_t, 3>{5, 10, 20}, sequel}) {
      wire::StandInMessage::Stretch& stretch = *message.mutable_order()->add_guests();
      stretch.set_home(home);
      stretch.set_begin(begin);
      stretch.set_end(end);
    }
    EXPECT_THROW(parse_stand_in_message(message.SerializeAsString()), BadInput);
  }
}

}  // namespace
}  // namespace layercast
