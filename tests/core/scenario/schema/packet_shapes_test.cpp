#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/channel/radio/propagation.h"
#include "core/coding/header/sizes.h"
#include "core/scenario/load_fixture.h"
#include "core/scenario/packet_choice.h"
#include "core/scenario/run_settings.h"

namespace layercast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

const std::string kCrowd = R"(
video.layer_kbps = [100, 400]
group = [{ name = "all", phones = 100, target_layer = 2, sinr_db = 15, fading.doppler_hz = 2 }]
)";
const std::string kLte =
    R"(carrier = { standard = "lte-broadcast", mhz = 10, mcs = [4, 20] })" + kCrowd;
const std::string k5g =
    R"(carrier = { standard = "5g-broadcast", mhz = 8, mcs = [4, 9] })" + kCrowd;
const std::string kNr =
    R"(carrier = { standard = "nr-mbs", mhz = 20, share = 0.25, mcs = [4, 14] })" + kCrowd;
const std::string kWifi =
    R"(carrier = { standard = "wifi", rates = [24, 6], share = 0.5 })" + kCrowd;

class PacketShapes : public Load {
 protected:
  std::vector<Scenario> shapes(const std::string& text,
                               const std::vector<std::string>& settings = {}) const {
    return in_each_shape(load(text, settings).scenario);
  }

  std::vector<std::uint32_t> spans(const std::vector<std::string>& settings = {}) const {
    std::vector<std::uint32_t> all;
    for (const Scenario& shaped : shapes(kLte, settings)) all.push_back(shaped.packet_slots());
    return all;
  }

  Scenario spanning(int slots, std::vector<std::string> settings = {}) const {
    settings.push_back("carrier.packet_slots=" + std::to_string(slots));
    return load(kLte, settings).scenario;
  }
};

// What LTE's blocks must hold for so much video, fragment by fragment.
std::size_t on_lte(std::size_t video, std::size_t blocks) {
  std::size_t bytes = 4 * blocks;
  std::size_t left = 8 + datagram_bytes(video, 1, Signing::kPacket);
  for (; left > 1480; left -= 1480) bytes += 1500 + 2;
  return bytes + 20 + left;
}

TEST_F(PacketShapes, EachPacketHasAllTheVideoThatItsBlocksHaveRoomFor) {
  for (int blocks = 1; blocks <= 6; ++blocks) {
    const Scenario scenario = spanning(blocks);
    for (const auto& [mode, block_bytes] : {std::pair(0, 453), {1, 2481}}) {
      const std::uint32_t video = scenario.modes[mode].packet_bytes;
      EXPECT_LE(on_lte(video, blocks), blocks * block_bytes);
      EXPECT_GT(on_lte(video + 1, blocks), blocks * block_bytes);
    }
  }
  EXPECT_EQ(spanning(3, {"overhead_bytes=116"}).modes[0].packet_bytes,
            spanning(3).modes[0].packet_bytes - 20);
}

TEST_F(PacketShapes, BudgetsStayInSubframes) {
  const Scenario scenario = spanning(3, {"budget=400"});
  EXPECT_EQ(scenario.budget, 133);
  EXPECT_EQ(scenario.stated_budget(), 400);
  EXPECT_EQ(scenario.stated(50), 150);
  EXPECT_EQ(scenario.mhz(50), 1.5);
  EXPECT_EQ(scenario.most_slots(), 200);
}

TEST_F(PacketShapes, APacketThatMayMeetAPauseWaitsThroughIt) {
  EXPECT_THAT(spanning(3).carrier->span.later_ms, ElementsAre(1, 2));
  EXPECT_THAT(spanning(4).carrier->span.later_ms, ElementsAre(1, 6, 7));
  EXPECT_THAT(spanning(3, {"carrier.subframes=1"}).carrier->span.later_ms, ElementsAre(10, 20));
  EXPECT_THAT(spanning(3, {"carrier.subframes=10"}).carrier->span.later_ms, ElementsAre(1, 2));
  EXPECT_THAT(load(kNr, {"carrier.packet_slots=3"}).scenario.carrier->span.later_ms,
              ElementsAre(2, 4));
}

TEST_F(PacketShapes, TheSmallestBlocksGetRoomForVideo) {
  const std::vector<std::uint32_t> all = spans({"carrier.mhz=3", "carrier.mcs=0"});
  EXPECT_EQ(all.front(), 3);
  EXPECT_GE(all.back(), 16);
}

TEST_F(PacketShapes, AModeWithNoRoomIsLeftOutOfThatSpan) {
  std::vector<std::string> settings{"carrier.mhz=3", "carrier.mcs=[0,14,20]", "coding.mode=mcs-20",
                                    "group.all.mode_loss={mcs-20=0.25}"};
  const RunSettings run{.scenario = shapes(kLte, settings).front()};
  const Scenario stored = parse_run_settings(serialize(run)).scenario;
  EXPECT_EQ(stored.packet_slots(), 1);
  ASSERT_EQ(stored.modes.size(), 2);
  EXPECT_THAT(stored.coding.modes, ElementsAre(1, 1));
  EXPECT_EQ(stored.groups[0].loss.modes.at(1).extra.at(1), 0.25);
  EXPECT_EQ(stored.groups[0].loss.radio->thresholds_db.at(1), stored.modes[1].sinr_db);
  const Scenario longest = in_each_shape(run.scenario).back();
  EXPECT_THAT(longest.coding.modes, ElementsAre(2, 2));
  EXPECT_NO_THROW(parse_run_settings(serialize({.scenario = longest})));

  settings.emplace_back("coding.mode=mcs-0");
  EXPECT_EQ(spans(settings).front(), 3);
  settings.emplace_back("carrier.packet_slots=1");
  EXPECT_THAT(refusal(kLte, settings), HasSubstr("coding.mode"));
}

TEST_F(PacketShapes, AScenarioThatCountsPacketsKeepsThoseOfOneSubframe) {
  EXPECT_THAT(spans(), ElementsAre(1, 2, 3, 6));
  EXPECT_THAT(spans({"coding.packets=[70,30]", "coding.mode=mcs-4"}), ElementsAre(1));
  EXPECT_THAT(spans({"carrier.mcs=4", "video.layer_packets=[9,9]"}), ElementsAre(1));
  EXPECT_THAT(spans({"budget=2"}), ElementsAre(1, 2));
}

TEST_F(PacketShapes, NoneTakesALayerPastTheLimitOfItsPackets) {
  EXPECT_EQ(spans({"carrier.mhz=3", "carrier.mcs=4", "segment_ms=2000"}).front(), 2);
}

TEST_F(PacketShapes, EachStandardGivesItsSlotsAndItsMhz) {
  const Scenario broadcast = load(k5g).scenario;
  EXPECT_EQ(broadcast.stated_budget(), 975);
  EXPECT_EQ(broadcast.mhz(975), 8.0);
  const Scenario nr = load(kNr).scenario;
  EXPECT_EQ(nr.stated_budget(), 500);
  EXPECT_EQ(nr.mhz(100), 1.0);
  EXPECT_EQ(load(kLte, {"carrier.share=0.3"}).scenario.stated_budget(), 300);
}

TEST_F(PacketShapes, WifiHasOneRateAtATimeWithItsOwnLossesAndThreshold) {
  const std::vector<Scenario> all =
      shapes(kWifi, {"group.all.mode_loss={24-mbps=0.25}", "mode.24-mbps.sinr_db=11"});
  ASSERT_EQ(all.size(), 2);
  EXPECT_EQ(all[0].budget, 230);
  EXPECT_EQ(all[1].budget, 784);
  ASSERT_EQ(all[1].modes.size(), 1);
  EXPECT_EQ(all[1].modes[0].name, "24-mbps");
  EXPECT_EQ(all[1].packet_bytes, 1372);
  EXPECT_THAT(all[1].groups[0].loss.radio->thresholds_db, ElementsAre(11));
  EXPECT_EQ(all[0].groups[0].loss.modes.at(0).extra.at(1), 0);
  EXPECT_EQ(all[1].groups[0].loss.modes.at(0).extra.at(1), 0.25);
  EXPECT_EQ(shapes(kWifi, {"coding.mode=24-mbps"}).front().budget, 784);
  const std::vector<Scenario> with_budget = shapes(kWifi, {"budget=500"});
  EXPECT_TRUE(lacks_room_for_budget(with_budget.at(0)));
  EXPECT_EQ(with_budget.at(0).budget, 230);
  EXPECT_FALSE(lacks_room_for_budget(with_budget.at(1)));
}

TEST_F(PacketShapes, ATraceIsNotTakenForEveryMcs) {
  save("walk.txt", "0001000000110000\n");
  const std::string trace = "{file='walk.txt',format='1-is-lost',interval_ms=5}";
  const std::string group = "group=[{name='all',phones=100,target_layer=2,trace=" + trace + "}]";
  for (const std::string& text : {kLte, k5g, kNr, kWifi})
    EXPECT_THAT(refusal(text, {group}), HasSubstr("all.trace: shows the losses of one MCS"));
  EXPECT_THAT(refusal(kLte, {group, "coding.mode=['mcs-4','mcs-20']"}),
              HasSubstr("the losses of one MCS"));
  // Offers and advice try the other modes too.
  const Scenario fixed = load(kLte, {group, "coding.mode=mcs-4"}).scenario;
  EXPECT_EQ(fixed.groups[0].loss.modes.at(0).extra.at(0), 0);
  EXPECT_EQ(fixed.groups[0].loss.modes.at(1).extra.at(0), 1);
  for (const std::string& settled :
       std::vector<std::string>{"carrier.mcs=[4]", "group.all.mode_loss.mcs-20=0.5",
                                "group.all.mode_trace.mcs-20=" + trace}) {
    EXPECT_THAT(load(kLte, {group, settled}).notes, Not(Contains(HasSubstr("fastest MCS"))));
  }
  const std::string model = "group=[{name='all',phones=100,target_layer=2,loss=0.1}]";
  for (const std::string& text : {kLte, kWifi}) {
    EXPECT_THAT(load(text, {model}).notes, Contains(HasSubstr("fastest MCS")));
    EXPECT_THAT(load(text).notes, Not(Contains(HasSubstr("fastest MCS"))));
  }
}

TEST_F(PacketShapes, ATraceStandsForOnlyOneOfTheModesThatHaveNoLossesOfTheirOwn) {
  save("walk.txt", "0001000000110000\n");
  const std::string trace = "{file='walk.txt',format='1-is-lost',interval_ms=5}";
  const std::string group = "group=[{name='all',phones=100,target_layer=2,trace=" + trace + "}]";
  const std::string three = "carrier.mcs=[4,9,20]", last = "group.all.mode_loss.mcs-20=0.9";
  for (const std::string& own : std::vector<std::string>{"group.all.mode_trace.mcs-4=" + trace,
                                                         "group.all.mode_trace.mcs-9=" + trace,
                                                         "group.all.mode_loss.mcs-9=0.3"}) {
    EXPECT_THAT(refusal(kLte, {group, three, own}), HasSubstr("as in mode_trace.mcs-20"));
    EXPECT_EQ(refusal(kLte, {group, three, own, last}), "accepted");
  }
  const std::string model = "group=[{name='all',phones=100,target_layer=2,loss=0.1}]";
  EXPECT_THAT(load(kLte, {model, three, last}).notes, Contains(HasSubstr("loses alike")));
  EXPECT_THAT(load(kLte, {model, last}).notes, Not(Contains(HasSubstr("loses alike"))));
}

TEST_F(PacketShapes, ARunStoresTheShapeAndMeetsTheSameLosses) {
  save("walk.txt", "0001000000110000\n");
  const std::string trace =
      "event=[{at_s=1,for_s=2,group='all',"
      "trace={file='walk.txt',format='1-is-lost',interval_ms=5}}]";
  for (const std::string& text : {kLte, k5g, kNr, kWifi}) {
    const RunSettings settings{
        .scenario =
            shapes(text, {"group.all.fading.profile=tdl-b100", "budget=200", trace}).back()};
    const RunSettings stored = parse_run_settings(serialize(settings));
    EXPECT_EQ(serialize(stored), serialize(settings));
    EXPECT_EQ(stored.scenario.stated_budget(), 200);
    EXPECT_EQ(packet_loss(stored.scenario.groups[0].loss, 1),
              packet_loss(settings.scenario.groups[0].loss, 1));
    EXPECT_EQ(stored.scenario.events[0].loss.span.later_ms,
              settings.scenario.carrier->span.later_ms);
  }
}

TEST_F(PacketShapes, ARunOfFormat6KeepsItsQuantilesAndMeetsDriftAtEachPacketsStart) {
  const RunSettings settings{.scenario = spanning(3, {"group.all.fading.profile=tdl-b100"})};
  nlohmann::json stored = nlohmann::json::parse(serialize(settings));
  EXPECT_EQ(parse_run_settings(stored.dump()).scenario.groups[0].loss.span.exposed_ms(), 2);
  stored["scenario"]["carrier"].erase("slot_by_slot");
  nlohmann::json& rows = stored["scenario"]["group"][0]["fading"]["quantiles_db"];
  for (nlohmann::json& row : rows) row.erase(row.begin(), row.end() - kBandQuantilesOfFormat6);
  const RunSettings old = parse_run_settings(stored.dump());
  EXPECT_EQ(old.scenario.groups[0].loss.span.exposed_ms(), 0);
  EXPECT_EQ(nlohmann::json::parse(serialize(old)), stored);
}

TEST_F(PacketShapes, WhatCannotBeSentIsRefusedWithTheCause) {
  const std::vector<std::tuple<std::string, std::vector<std::string>, std::string>> refused{
      {kLte, {"carrier.packet_slots=0"}, "from 1 to 32"},
      {kLte, {"carrier.packet_slots=8"}, "past the limit of 16,384 bytes"},
      {kLte, {"carrier.packet_slots=3", "budget=2"}, "a packet takes 3"},
      {kLte, {"carrier.packet_slots=3", "coding.packets=[150,60]"}, "takes 630 slots"},
      {kLte, {"carrier.packet_slots=1", "carrier.mhz=3", "carrier.mcs=0"}, "no room for video"},
      {kLte, {"overhead_bytes=16000", "carrier.mcs=4"}, "no room for video"},
      {kLte, {"carrier.share=0.25"}, "whole subframes"},
      {kLte, {"carrier.share=0.2", "carrier.subframes=2"}, "conflicts with"},
      {k5g, {"carrier.spacing_khz=0.37"}, "1.25, 2.5, 7.5 or 15"},
      {k5g, {"budget=976"}, "the carrier's 975 slots"},
      {kNr, {"carrier.mhz=100", "carrier.spacing_khz=15"}, "40 or 50 in NR at 15 kHz"},
      {kNr, {"carrier.mcs=29"}, "from 0 to 28"},
      {kNr, {"carrier.share=0"}, "share"},
      {kWifi, {"carrier.rates=11"}, "48 or 54 on Wi-Fi"},
      {kWifi, {"carrier.rates=[6,6]"}, "repeats 6 Mbit/s"},
      {kWifi, {"carrier.packet_slots=2"}, "each packet is one frame"},
      {kWifi, {"budget=800"}, "the carrier's 784 slots"},
      {kWifi, {"budget=500", "coding.mode=6-mbps"}, "room for the budget"},
      {kWifi, {"coding.mode=['6-mbps','24-mbps']"}, "one multicast rate"}};
  for (const auto& [text, settings, cause] : refused)
    EXPECT_THAT(refusal(text, settings), HasSubstr(cause));
}

}  // namespace
}  // namespace layercast
