#include "live/receive/playout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

#include "core/base/random.h"
#include "layercast/encoder.h"
#include "live/three_renditions.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr Duration kDeadline = 2s + Playout::kGrace;
constexpr Duration kLeadingIn = kDeadline + Playout::kPlayerSlack;

class Playing : public testing::Test {
 protected:
  using Hears = std::function<bool(const TimedPacket&)>;

  static Hears only_renditions_to(std::uint32_t top) {
    return [top](const TimedPacket& packet) { return packet.layer <= top; };
  }

  std::vector<Bytes> renditions_of(std::uint32_t segment) const {
    std::vector<Bytes> renditions;
    for (const std::uint32_t size : plan.layer_bytes(0))
      renditions.push_back(random_bytes(size, segment));
    return renditions;
  }

  void send(std::uint32_t segment, Duration start, const Hears& hears = only_renditions_to(3)) {
    for (TimedPacket& packet : encoder.encode(segment, renditions_of(segment))) {
      packet.air_time -= plan.start(segment);
      if (hears(packet)) air.emplace(start + packet.air_time, packet.bytes);
    }
  }

  // In steps of a millisecond.
  void listen(Duration from = 0s) {
    Playout playout(session_for(state->planner.scenario(), "", encoder.announcement()), 0,
                    Instant(from));
    auto packet = air.lower_bound(from);
    for (Duration now = from; now < air.rbegin()->first + 3s; now += 1ms) {
      if (now >= stopped.first && now < stopped.second) continue;
      for (; packet != air.end() && packet->first <= now; ++packet)
        playout.hear(packet->second, Instant(packet->first), [&] { return Instant(now); });
      const PlayoutNews news = playout.advance(Instant(now), Instant(now));
      for (const PlayedSegment& played : news.played) {
        EXPECT_THAT(played.layers,
                    ElementsAre(renditions_of(played.segment)[played.rendition - 1]));
        if (played.leads_in) leading_in.push_back(played.segment);
        order.push_back(std::to_string(played.segment) + ":" + std::to_string(played.rendition));
        times[played.segment] = now;
      }
      for (const ReceiveReport& report : news.reports) reports[report.segment] = report;
    }
  }

  std::shared_ptr<BroadcastPlan::State> state =
      std::make_shared<BroadcastPlan::State>(three_renditions());
  BroadcastPlan plan{state};
  PacketEncoder encoder{plan, {1}};
  std::multimap<Duration, Bytes> air;
  std::pair<Duration, Duration> stopped;  // While the receiver does not run.
  std::vector<std::string> order;
  std::vector<std::uint32_t> leading_in;
  std::map<std::uint32_t, Duration> times;
  std::map<std::uint32_t, ReceiveReport> reports;
};

TEST_F(Playing, GivesTheBestAtTheDeadlineOrAsSoonAsItCannotGetBetter) {
  for (const std::uint32_t segment : {0, 1, 2, 5, 6}) send(segment, segment * 1s);
  send(3, 3s, only_renditions_to(1));
  send(4, 4s, only_renditions_to(2));
  listen();
  EXPECT_THAT(order, ElementsAre("0:3", "1:3", "2:3", "3:1", "4:2", "5:3", "6:3"));
  EXPECT_THAT(leading_in, ElementsAre(0, 1, 2));
  EXPECT_EQ(times[2], 2s + kLeadingIn);
  EXPECT_EQ(times[3], 3s + kDeadline);
  EXPECT_EQ(times[4], 4s + kDeadline);
  EXPECT_LT(times[6], 6s + 1500ms);
  EXPECT_EQ(reports[6].packets, 130);
}

TEST_F(Playing, WhatWasDecodedAfterItsDeadlineIsMissedThoughItsPacketsCameInTime) {
  for (std::uint32_t segment = 0; segment < 6; ++segment) send(segment, segment * 1s);
  stopped = {1s, 4500ms};
  listen();
  for (const std::uint32_t segment : {1, 2}) {
    EXPECT_EQ(reports.at(segment).rendition, 0);
    EXPECT_EQ(reports.at(segment).packets_lost, 0);
  }
  EXPECT_EQ(reports.at(0).played, 4500ms);
  EXPECT_EQ(reports.at(3).decoded, 1500ms);
}

TEST_F(Playing, RepeatsHideNoLoss) {
  for (int copy = 0; copy < 2; ++copy)
    send(0, 0s, [count = 0](const TimedPacket&) mutable { return ++count % 3 > 0; });
  listen();
  EXPECT_EQ(reports.at(0).packets, 87);
  EXPECT_NEAR(reports.at(0).packets_lost, 43, 4);
}

TEST_F(Playing, CountsAsLostOnlyWhatWasSent) {
  const std::vector<std::vector<std::string>> plans{
      {"budget=5000"},
      {"budget=5000", "coding.scheme=plain"},
      {"budget=1100", "video.layer_kbps=[80, 160, 320]", "coding.packets=[200, 280, 450]"},
      {"budget=1500", "video.layer_kbps=[80, 160, 320]"}};
  for (const std::vector<std::string>& settings : plans) {
    SCOPED_TRACE(testing::PrintToString(settings));
    state = std::make_shared<BroadcastPlan::State>(three_renditions(settings));
    plan = BroadcastPlan(state);
    encoder = PacketEncoder(plan, {1});
    air.clear();
    Random random(Stream::kLosses, {1});
    const std::vector<Hears> channels{
        only_renditions_to(3), only_renditions_to(2),
        [&](const TimedPacket&) { return random.below(100) >= 30; },
        [](const TimedPacket& packet) { return packet.air_time < 600ms; }};
    for (std::uint32_t segment = 0; segment < channels.size(); ++segment)
      send(segment, segment * 1s, channels[segment]);
    listen();
    EXPECT_EQ(reports.at(0).packets_lost, 0);
    EXPECT_LE(reports.at(1).packets_lost, reports.at(1).packets / 100);
    const double sent = reports.at(0).packets;
    for (const std::uint32_t segment : {2, 3})
      EXPECT_NEAR(reports.at(segment).packets + reports.at(segment).packets_lost, sent, sent / 30);
  }
}

TEST_F(Playing, KnowsTheDeadlineThoughTheFirstPacketsAreLostAndTheSenderWasLate) {
  send(0, 0s);
  send(1, 1300ms,
       [](const TimedPacket& packet) { return packet.layer == 1 && packet.air_time > 300ms; });
  listen();
  EXPECT_THAT(order, ElementsAre("0:3", "1:1"));
  EXPECT_EQ(times[1], 1300ms + kLeadingIn);
}

TEST_F(Playing, CountsAGapAndLeadsThePlayerInAfterIt) {
  send(0, 0s);
  send(1, 1s, [](const TimedPacket& packet) { return packet.air_time < 50ms; });
  send(5, 5s);
  listen();
  EXPECT_THAT(order, ElementsAre("0:3", "5:3"));
  EXPECT_EQ(reports.at(1).rendition, 0);
  EXPECT_EQ(reports[5].unheard_before, 3);
  EXPECT_EQ(times[5], 5s + kLeadingIn);
  EXPECT_THAT(leading_in, ElementsAre(0, 5));
}

TEST_F(Playing, JoinsAtAnyTimeAndCallsNothingLostThatWentBefore) {
  for (std::uint32_t segment = 0; segment < 4; ++segment) send(segment, segment * 1s);
  listen(2350ms);
  EXPECT_EQ(order.back(), "3:3");
  for (const auto& [segment, report] : reports) EXPECT_GT(report.rendition, 0) << segment;
}

TEST_F(Playing, ReplaysAndLatePacketsChangeNothing) {
  send(0, 0s, only_renditions_to(1));
  send(1, 1s);
  send(2, 2s, only_renditions_to(2));
  send(0, 2100ms);
  send(1, 3500ms);
  listen();
  EXPECT_THAT(order, ElementsAre("0:1", "1:3", "2:2"));
  EXPECT_EQ(times[2], 2s + kLeadingIn);
}

TEST_F(Playing, WithSignedLayersKeepsTheSameTimesAndOutlivesAStrayDatagram) {
  state = std::make_shared<BroadcastPlan::State>(three_renditions({"coding.sign=layer"}));
  encoder = PacketEncoder(BroadcastPlan(state), {1});
  send(0, 0s);
  send(1, 1s, only_renditions_to(1));
  send(2, 2s, [](const TimedPacket& packet) { return packet.air_time < 50ms; });
  send(3, 3s, only_renditions_to(2));
  air.emplace(1200ms, encoder.encode(1'000'000, renditions_of(0)).front().bytes);
  listen();
  EXPECT_THAT(order, ElementsAre("0:3", "1:1", "3:2"));
  EXPECT_EQ(times[0], kLeadingIn);
  EXPECT_EQ(reports.at(0).packets, 130);
  EXPECT_EQ(reports.at(2).rendition, 0);
}

TEST_F(Playing, APacketThatIsNotNeededShowsLifeUntilItsDeadline) {
  Playout playout(session_for(state->planner.scenario(), "", encoder.announcement()), 0, {});
  const std::vector<TimedPacket> packets = encoder.encode(0, renditions_of(0));
  for (const TimedPacket& packet : packets)
    playout.hear(packet.bytes, {}, [] { return Instant(); });
  EXPECT_EQ(playout.signs_of_life(), packets.size());
  playout.advance(Instant(1min), Instant(1min));
  playout.hear(packets.back().bytes, Instant(1min), [] { return Instant(1min); });
  EXPECT_EQ(playout.signs_of_life(), packets.size());
}

TEST_F(Playing, WithSignedLayersAPacketShowsLifeThoughNoLayerIsWhole) {
  state = std::make_shared<BroadcastPlan::State>(three_renditions({"coding.sign=layer"}));
  encoder = PacketEncoder(BroadcastPlan(state), {1});
  Playout playout(session_for(state->planner.scenario(), "", encoder.announcement()), 0, {});
  playout.hear(encoder.encode(50, renditions_of(0)).front().bytes, {}, [] { return Instant(); });
  EXPECT_EQ(playout.signs_of_life(), 1);
}

TEST_F(Playing, WithSignedLayersCountsThePacketsOfALongFade) {
  state = std::make_shared<BroadcastPlan::State>(three_renditions({"coding.sign=layer"}));
  encoder = PacketEncoder(BroadcastPlan(state), {1});
  for (const std::uint32_t segment : {0, 20}) send(segment, segment * 1s);
  for (std::uint32_t segment = 1; segment < 20; ++segment)
    send(segment, segment * 1s, [count = 0](const TimedPacket&) mutable { return ++count <= 5; });
  listen();
  for (std::uint32_t segment = 1; segment < 20; ++segment)
    EXPECT_EQ(reports.at(segment).packets, 5);
}

TEST_F(Playing, AStalePacketHoldsNothingUp) {
  send(1, 0s, only_renditions_to(1));
  send(0, 1500ms, [](const TimedPacket& packet) { return packet.air_time < 50ms; });
  listen();
  EXPECT_EQ(times.at(1), kLeadingIn);
}

}  // namespace
}  // namespace layercast
