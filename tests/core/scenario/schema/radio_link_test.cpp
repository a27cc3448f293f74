#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "core/channel/radio/propagation.h"
#include "core/channel/radio/seat_link.h"
#include "core/scenario/carriers/lte.h"
#include "core/scenario/load_fixture.h"
#include "core/scenario/run_settings.h"

namespace layercast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

std::string venue(const std::string& keys) {
  return "mode = [{ name = 'slow', packet_bytes = 400, sinr_db = 2 },"
         " { name = 'fast', packet_bytes = 900, sinr_db = 9 }]\n" +
         kStart + keys + "\n";
}

constexpr const char* kWalk = "sinr_db = { file = 'walk.csv', column = 'SINR' }\nfading = false";

SeatMap seats_in(const Scenario& scenario) {
  const std::optional<RadioLink>& radio = scenario.groups[0].loss.radio;
  return radio ? *radio->seats : SeatMap();
}

TEST_F(Load, EachRowWithASinrIsASeat) {
  save("walk.csv", "PCI,SINR,RSRP\n17,4.5,-99\n17,,-99\n17,20,-90\n17,-,-95\n17,-3,-110\n");
  const LoadedScenario loaded = load(venue(kWalk));
  EXPECT_THAT(seats_in(loaded.scenario).sinr_db, ElementsAre(20.0, 4.5, -3.0));
  EXPECT_THAT(seats_in(loaded.scenario).lines, ElementsAre(4U, 2U, 6U));
  EXPECT_THAT(loaded.notes, Contains(HasSubstr("left out 2 rows with no SINR")));
}

// S344
TEST_F(Load, JoinedLogsWithSignsUnitsAndWordsForNoReadingAreLikeACleanOne) {
  save("walk.csv", "PCI,SINR\n17,+4.5\n17,N/A\n17,NaN\nPCI,SINR\n17,-3 dB\n17,--\n17,20dB\n");
  const LoadedScenario loaded = load(venue(kWalk));
  EXPECT_THAT(seats_in(loaded.scenario).sinr_db, ElementsAre(20.0, 4.5, -3.0));
  EXPECT_THAT(loaded.notes, Contains(HasSubstr("left out 3 rows with no SINR")));
  for (const std::string cell : {"-inf", "+-3", "-70 dBm", "dB"}) {
    save("walk.csv", "PCI,SINR\n17,4.5\n17," + cell + "\n");
    EXPECT_THAT(refusal(venue(kWalk)), HasSubstr("walk.csv, line 3")) << cell;
  }
}

// S344
TEST_F(Load, ASummaryIsNoSeat) {
  save("walk.csv", "Seat,SINR\nA1,14\nA2,20\nA3,17\nStd dev,3\n");
  EXPECT_THAT(refusal(venue(kWalk)), HasSubstr("line 5: \"Std dev\" looks like a summary"));
}

TEST_F(Load, AMarkForNoReadingIsNoSinr) {
  save("walk.csv", "PCI,SINR\n17,4.5\n17,2147483647\n");
  EXPECT_THAT(refusal(venue(kWalk)), HasSubstr("walk.csv, line 3"));
}

TEST_F(Load, TheKeysOfARadioLinkNeedEachOther) {
  EXPECT_THAT(refusal(venue("sinr_db = 10")), HasSubstr("fading: with sinr_db"));
  EXPECT_THAT(refusal(venue("sinr_db = 10\nfading = true")), HasSubstr("or false for none"));
  EXPECT_THAT(refusal(venue("loss = 0.1\ndrift_db = 3")), HasSubstr("needs sinr_db beside it"));
  EXPECT_THAT(refusal(venue("sinr_db = [9, 3]\nfading = false")), HasSubstr("lower SINR first"));
  EXPECT_THAT(refusal(kStart + "sinr_db = 10\nfading = false"), HasSubstr("needs modes"));
}

TEST_F(Load, ALossComesOnTopOfTheSinr) {
  const Scenario scenario = load(venue("sinr_db = [9, 30]\nfading = false\nloss = 0.2")).scenario;
  const LossModel& model = scenario.groups[0].loss;
  EXPECT_NEAR(mean_loss(in_mode(model, 1), 1), 1 - 0.9 * 0.8, 1e-9);
  EXPECT_NEAR(mean_loss(in_mode(model, 1), 0), 0.2, 1e-9);
  EXPECT_NEAR(mean_loss(in_mode(model, 0), 1), 0.2, 1e-9);
}

// S341
TEST_F(Load, AFrozenRunKeepsTheThresholdsOfItsFileForThePlanner) {
  const std::string keys = "sinr_db = 10\nfading = false";
  const auto thresholds = [](const Scenario& scenario) {
    return scenario.groups[0].loss.radio.value_or(RadioLink()).thresholds_db;
  };
  const auto stored = [&](const std::string& text, const std::vector<std::string>& settings) {
    save("venue.toml", text);
    const LoadedScenario loaded =
        load_scenario({.file = directory_ / "venue.toml", .settings = settings, .freeze = true});
    return parse_run_settings(serialize(RunSettings{.scenario = loaded.scenario})).scenario;
  };
  const Scenario own = stored(venue(keys), {"mode.fast.sinr_db=12"});
  EXPECT_THAT(thresholds(own), ElementsAre(2.0, 12.0));
  EXPECT_THAT(thresholds(as_assumed(own)), ElementsAre(2.0, 9.0));

  const Scenario lte =
      stored("carrier = { standard = 'lte-broadcast', mhz = 10, mcs = 4, margin_db = 1 }\n" +
                 kStart + keys,
             {"carrier.margin_db=3", "carrier.mhz=20", "carrier.mcs=9"});
  EXPECT_THAT(thresholds(lte), ElementsAre(lte_mode(20, kLteSpacingKhz, 9).threshold_db() + 3));
  EXPECT_THAT(thresholds(as_assumed(lte)),
              ElementsAre(lte_mode(20, kLteSpacingKhz, 9).threshold_db() + 1));
}

TEST_F(Load, ARunStoresItsRadioLinksAndWhatWasAssumedOfThem) {
  save("walk.csv", "SINR\n14.1\n22\n17.3\n");
  for (const std::string seats : {"[12, 20]", "{ file = 'walk.csv' }"}) {
    const std::string keys =
        "fading = { doppler_hz = 2, rician_k = 4 }\ndrift_db = 3\ndrift_s = 5\nsinr_db = " + seats;
    RunSettings settings{.scenario = load(venue(keys)).scenario};
    assume_independent(settings.scenario);
    const RunSettings stored = parse_run_settings(serialize(settings));
    EXPECT_EQ(serialize(stored), serialize(settings));
    const double loss = mean_loss(in_mode(settings.scenario.groups[0].loss, 1), 0.5);
    EXPECT_GT(loss, 0.01);
    EXPECT_EQ(mean_loss(in_mode(stored.scenario.groups[0].loss, 1), 0.5), loss);
    EXPECT_EQ(mean_loss(in_mode(as_assumed(stored.scenario).groups[0].loss, 1), 0.5), loss);
  }
}

const std::string kLteSeat = "carrier = { standard = 'lte-broadcast', mhz = 5, mcs = [4, 9] }\n" +
                             kStart +
                             "sinr_db = 10\nfading = { doppler_hz = 2, profile = 'tdl-c300' }\n";

double loss_in_mode(const Scenario& scenario, std::size_t mode) {
  return mean_loss(in_mode(scenario.groups[0].loss, mode), 0.5);
}

TEST_F(Load, ARunStoresItsAntennasAndItsProfile) {
  const RunSettings settings{
      .scenario = load(kLteSeat + "antennas = 3\nantenna_correlation = 0.5").scenario};
  const RunSettings stored = parse_run_settings(serialize(settings));
  EXPECT_EQ(serialize(stored), serialize(settings));
  const Propagation& propagation = *stored.scenario.groups[0].loss.radio->propagation;
  EXPECT_EQ(propagation.fading(), (Fading{2, 0, DelayProfile::kTdlC300, 4.5}));
  EXPECT_EQ(propagation.antennas(), (Antennas{3, 0.5}));
  EXPECT_FALSE(propagation.has_chain());
  EXPECT_EQ(loss_in_mode(stored.scenario, 1), loss_in_mode(settings.scenario, 1));
}

const std::string kOpenSeat = "carrier = { standard = 'lte-broadcast', mhz = 10, mcs = 9 }\n" +
                              kStart + "sinr_db = 10\nfading = { doppler_hz = 100 }\n";

// Y17
TEST_F(Load, PhonesMeetTheNeediestProfileWhereAStandardCarrierNamesNone) {
  const auto met = [&](const std::vector<std::string>& settings) {
    return profile_met(load(kOpenSeat, settings).scenario.groups[0].loss);
  };
  EXPECT_EQ(met({}), DelayProfile::kTdlC300);
  EXPECT_EQ(met({"seed=5", "budget=100"}), DelayProfile::kTdlC300);
  EXPECT_EQ(met({"group.*.fading.doppler_hz=1", "carrier.mcs=4"}), DelayProfile::kFlat);
  EXPECT_EQ(met({"group.*.fading.profile=tdl-a30"}), DelayProfile::kTdlA30);
  EXPECT_THAT(load(kOpenSeat).notes, Contains(HasSubstr("needs most: tdl-c300 for")));
}

TEST_F(Load, OnlyAStandardCarrierLeavesTheProfileOpen) {
  const auto channels = [&](const std::string& text) {
    return under_each_profile(load(text).scenario.groups[0].loss).size();
  };
  EXPECT_EQ(channels(kOpenSeat), kProfileNames.size());
  EXPECT_EQ(channels(kLteSeat), 1U);
  EXPECT_EQ(channels(venue("sinr_db = 9\nfading = { doppler_hz = 2 }")), 1U);
  EXPECT_THAT(refusal(venue("sinr_db = 9\nfading = { doppler_hz = 2, open_profile = true }")),
              HasSubstr("open_profile"));
}

TEST_F(Load, ARunStoresAnOpenProfileAndTheOneThatItsPhonesMet) {
  const RunSettings settings{.scenario = load(kOpenSeat).scenario};
  const RunSettings stored = parse_run_settings(serialize(settings));
  EXPECT_EQ(serialize(stored), serialize(settings));
  const auto losses = [](const Scenario& scenario) {
    std::vector<double> all{mean_loss(scenario.groups[0].loss, 1)};
    for (const LossModel& model : under_each_profile(scenario.groups[0].loss))
      all.push_back(mean_loss(model, 1));
    return all;
  };
  EXPECT_EQ(losses(stored.scenario), losses(settings.scenario));
}

TEST_F(Load, AStoredRunsPhonesGoByItsOwnQuantiles) {
  const RunSettings settings{.scenario = load(kLteSeat).scenario};
  nlohmann::json stored = nlohmann::json::parse(serialize(settings));
  nlohmann::json& rows = stored["scenario"]["group"][0]["fading"]["quantiles_db"];
  rows[2] = rows[0];
  EXPECT_LT(loss_in_mode(parse_run_settings(stored.dump()).scenario, 1),
            loss_in_mode(settings.scenario, 1) / 2);
  std::swap(rows[2].front(), rows[2].back());
  EXPECT_THROW(parse_run_settings(stored.dump()), BadInput);
  rows.erase(2);
  EXPECT_THROW(parse_run_settings(stored.dump()), BadInput);
}

TEST_F(Load, TheSinrOfEachAntennaGainsByTheirNumber) {
  const Scenario each = load(kLteSeat + "antennas = 2\nsinr_of = 'antenna'").scenario;
  const Scenario both = load(kLteSeat + "antennas = 2", {"group.*.sinr_db=13.0103"}).scenario;
  EXPECT_NEAR(loss_in_mode(each, 1) / loss_in_mode(both, 1), 1, 0.001);
}

TEST_F(Load, FadingRefusesWhatItCannotServe) {
  EXPECT_THAT(refusal(kLteSeat + "antennas = 5"), HasSubstr("antennas"));
  EXPECT_THAT(refusal("plan_for = 0.999999\n" + kLteSeat), HasSubstr("up to 0.99999"));
  EXPECT_THAT(refusal(venue("loss = 0.1\nantennas = 2")), HasSubstr("needs sinr_db"));
  EXPECT_THAT(refusal(venue("sinr_db = 9\nfading = { doppler_hz = 2, profile = 'tdl-a30' }")),
              HasSubstr("needs its code_rate"));
}

}  // namespace
}  // namespace layercast
