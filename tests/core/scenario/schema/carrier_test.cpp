#include <gmock/gmock.h>

#include "core/scenario/carriers/lte.h"
#include "core/scenario/load_fixture.h"
#include "core/scenario/run_settings.h"

namespace layercast {
namespace {

using testing::HasSubstr;

const std::string kCrowd = R"(
video.layer_kbps = [300, 1000]
group = [{ name = "all", phones = 100, target_layer = 2, loss = 0.1 }]
)";
const std::string kLte =
    R"(carrier = { standard = "lte-broadcast", mhz = 10, mcs = [4, 9, 20] })" + kCrowd;
const std::string kOwnRadio = R"(carrier = { slots_per_s = 600, mhz = 6 }
mode = [{ name = "slow", block_bytes = 999 }, { name = "fast", packet_bytes = 2000 }])" +
                              kCrowd;

double threshold_of(std::uint32_t mcs) { return lte_mode(10, kLteSpacingKhz, mcs).threshold_db(); }

class CarrierKeys : public Load {};

TEST_F(CarrierKeys, AStandardGivesTheBudgetTheAirAndTheModes) {
  const Scenario scenario = load(kLte, {"carrier.subframes=4", "segment_ms=500"}).scenario;
  EXPECT_EQ(scenario.budget, 200);
  EXPECT_NEAR(scenario.timing().air_share(), 0.4, 1e-9);
  EXPECT_NEAR(scenario.timing().slot_ms(), 1, 1e-9);
  ASSERT_EQ(scenario.modes.size(), 3);
  EXPECT_EQ(scenario.modes[1].name, "mcs-9");
  EXPECT_EQ(scenario.modes[1].packet_bytes, 867);
  EXPECT_EQ(scenario.modes[1].sinr_db, threshold_of(9));
  EXPECT_EQ(scenario.packet_bytes, 2327);
  EXPECT_EQ(scenario.carrier_share(100), 0.5);
  EXPECT_EQ(scenario.mhz(100), 2.0);
}

TEST_F(CarrierKeys, OnlyAStandardFixesTheBearersUnasked) {
  EXPECT_EQ(load(kLte).scenario.coding.bearers, Bearers::kFixed);
  EXPECT_EQ(load(kLte, {"coding.bearers=free"}).scenario.coding.bearers, Bearers::kFree);
  EXPECT_EQ(load(kOwnRadio).scenario.coding.bearers, Bearers::kFree);
}

TEST_F(CarrierKeys, TheMarginShiftsEveryThreshold) {
  const std::string own = R"(mode = [{ name = "mcs-9", sinr_db = 6 }])";
  const Scenario scenario = load(kLte + own, {"carrier.margin_db=2"}).scenario;
  EXPECT_EQ(scenario.modes[0].sinr_db, threshold_of(4) + 2);
  EXPECT_EQ(scenario.modes[1].sinr_db, 8.0);
}

TEST_F(CarrierKeys, AThresholdCanBeSetWithoutItsTable) {
  const Scenario two = load(kLte, {"mode.mcs-9.sinr_db=6", "mode.mcs-20.sinr_db=17"}).scenario;
  EXPECT_EQ(two.modes[0].sinr_db, threshold_of(4));
  EXPECT_EQ(two.modes[1].sinr_db, 6.0);
  EXPECT_EQ(two.modes[2].sinr_db, 17.0);
  EXPECT_EQ(load(kLte, {"carrier.mcs=9", "mode.*.sinr_db=5"}).scenario.modes[0].sinr_db, 5.0);
}

TEST_F(CarrierKeys, HeadersComeOffABlockButNotOffAPayload) {
  EXPECT_EQ(load(kOwnRadio).scenario.modes[0].packet_bytes, 871);
  const Scenario scenario = load(kOwnRadio, {"overhead_bytes=0"}).scenario;
  EXPECT_EQ(scenario.modes[0].packet_bytes, 963);
  EXPECT_EQ(scenario.modes[1].packet_bytes, 2000);
}

TEST_F(CarrierKeys, TheBudgetIsAllWholeSlotsUnlessItIsGiven) {
  EXPECT_EQ(load(kOwnRadio, {"segment_ms=333"}).scenario.budget, 199);
  EXPECT_EQ(load(kOwnRadio, {"budget=450"}).scenario.budget, 450);
}

TEST_F(CarrierKeys, ARunStoresWhatTheStandardGave) {
  const RunSettings settings{.scenario = load(kLte, {"carrier.margin_db=1.5"}).scenario};
  const RunSettings stored = parse_run_settings(serialize(settings));
  EXPECT_EQ(serialize(stored), serialize(settings));
  EXPECT_EQ(stored.scenario.mhz(600), 6.0);
  EXPECT_EQ(stored.scenario.coding.bearers, Bearers::kFixed);
  EXPECT_EQ(stored.scenario.modes[1].packet_bytes, 867);
  EXPECT_EQ(stored.scenario.modes[1].sinr_db, threshold_of(9) + 1.5);
}

TEST_F(CarrierKeys, WhatAStandardCannotBeIsRefusedWithTheCause) {
  for (const auto& [setting, cause] : std::vector<std::pair<std::string, std::string>>{
           {"budget=601", "more than the carrier's 600 slots"},
           {"carrier.standard=lte", "lte-broadcast"},
           {"carrier.mhz=7", "3, 5, 10, 15 or 20"},
           {"carrier.mcs=[9,9]", "repeats MCS 9"},
           {"carrier.mcs=26", "from 0 to 25"},
           {"carrier.subframes=11", "from 1 to 10"},
           {"carrier.slots_per_s=5", "conflicts with standard"},
           {"segment_ms=1005", "frames of 10 ms"},
           {"packet_bytes=500", "conflicts with carrier.standard"},
           {"air={period_ms=10,on_ms=5}", "conflicts with carrier.standard"}}) {
    EXPECT_THAT(refusal(kLte, {setting}), HasSubstr(cause));
  }
}

TEST_F(CarrierKeys, WhatAnotherRadioCannotBeIsRefusedWithTheCause) {
  for (const auto& [setting, cause] : std::vector<std::pair<std::string, std::string>>{
           {"segment_ms=1", "has 0 slots"},
           {"carrier.slots_per_s=1e8", "give a budget too"},
           {"carrier.margin_db=1", "needs standard"},
           {"mode.slow.block_bytes=128", "has no room"},
           {"mode=[{name='slow',block_bytes=700,packet_bytes=500}]", "conflicts with"}}) {
    EXPECT_THAT(refusal(kOwnRadio, {setting}), HasSubstr(cause));
  }
  EXPECT_THAT(refusal_of({"overhead_bytes=96"}), HasSubstr("has no effect"));
}

}  // namespace
}  // namespace layercast
