// A group's `sinr_db`, and the keys that go with it.
#include <algorithm>
#include <memory>

#include "core/channel/radio/propagation.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

SeatMap read_seat_map(const Setting& sinr, Attachments& attachments) {
  if (sinr.is_table()) return attachments.read_seats(sinr);
  const std::vector<Setting> ends = sinr.list(2);
  const double worst = ends.front().number(kSinrDb);
  const double best = ends.back().number(kSinrDb);
  if (worst > best) sinr.refuse("must give the lower SINR first");
  return {.sinr_db = {best, worst}, .is_range = true};
}

std::optional<Fading> read_fading(const Setting& table, const Scenario& scenario) {
  if (!table.is_table()) {
    if (table && !table.is_list() && table.word() == "false") return std::nullopt;
    table.refuse("with sinr_db, it must be a table such as { doppler_hz = 2 }, or false for none");
  }
  table.allow_only({"doppler_hz", "rician_k", "profile", "band_mhz"});
  Fading fading{.doppler_hz = table["doppler_hz"].number({0.001, 10'000})};
  if (table["rician_k"]) fading.rician_k = table["rician_k"].number({0, 100});
  if (table["profile"])
    fading.profile = static_cast<DelayProfile>(table["profile"].choice(kProfileNames));
  if (scenario.carrier) fading.band_mhz = scenario.carrier->band_mhz.value_or(fading.band_mhz);
  if (table["band_mhz"]) fading.band_mhz = table["band_mhz"].number({0.1, 400});
  return fading;
}

Antennas read_antennas(const Setting& table) {
  Antennas antennas;
  if (table["antennas"]) antennas.count = table["antennas"].whole(1, Antennas::kMost);
  if (table["antenna_correlation"])
    antennas.correlation = table["antenna_correlation"].number(kChance);
  antennas.each_has_the_sinr = table["sinr_of"] && table["sinr_of"].choice(kSinrOfNames) == 1;
  return antennas;
}

std::vector<double> read_code_rates(const Setting& table, const std::optional<Fading>& fading,
                                    const Scenario& scenario) {
  std::vector<double> rates;
  if (!fading || fading->profile == DelayProfile::kFlat) return rates;
  for (const Mode& mode : scenario.modes) {
    if (!mode.code_rate)
      table["profile"].refuse("the mode " + in_quotes(mode.name) + " needs its code_rate");
    rates.push_back(*mode.code_rate);
  }
  return rates;
}

SlowDrift read_drift(const Setting& table) {
  SlowDrift drift;
  if (table["drift_db"]) drift.deviation_db = table["drift_db"].number({0, 20});
  if (const Setting every = table["drift_s"]) {
    if (!table["drift_db"]) every.refuse("needs drift_db beside it");
    drift.every_s = every.number({0.1, kLongestRunS});
  }
  return drift;
}

std::vector<double> read_thresholds(const Setting& table, const Scenario& scenario) {
  const Setting sinr = table["sinr_db"];
  if (scenario.modes.empty()) sinr.refuse("needs modes, each with its own sinr_db for 10% BLER");
  std::vector<double> thresholds;
  // Only a stored assumption has thresholds of its own.
  if (const Setting own = table["thresholds_db"]) {
    for (const Setting& each : own.list(kMaxModes)) thresholds.push_back(each.number(kSinrDb));
    if (thresholds.size() != scenario.modes.size()) own.refuse("must have one for each mode");
    return thresholds;
  }
  for (const Mode& mode : scenario.modes) {
    if (!mode.sinr_db)
      sinr.refuse("the mode " + in_quotes(mode.name) + " needs its own sinr_db for 10% BLER");
    thresholds.push_back(*mode.sinr_db);
  }
  return thresholds;
}

}  // namespace

std::optional<RadioLink> read_radio_link(const Setting& table, const Scenario& scenario,
                                         Attachments& attachments) {
  const Setting sinr = table["sinr_db"];
  if (!sinr) {
    for (const std::string_view key : kRadioKeys) {
      if (table[key]) table[key].refuse("needs sinr_db beside it");
    }
    return std::nullopt;
  }
  for (const char* key : {"trace", "mode_trace"}) {
    if (table[key]) table[key].refuse("conflicts with sinr_db; keep one of them");
  }
  auto seats = std::make_shared<const SeatMap>(read_seat_map(sinr, attachments));
  const std::optional<Fading> fading = read_fading(table["fading"], scenario);
  // Rarer failures would take a certificate more paths than it can draw.
  constexpr double kMostPlanFor = 0.99999;
  if (fading && scenario.plan_for > kMostPlanFor && !attachments.are_stored())
    table["fading"].refuse("can be planned for a plan_for of up to 0.99999");
  const SlowDrift drift = read_drift(table);
  std::vector<double> thresholds = read_thresholds(table, scenario);
  // Every run with true fading has stored its antennas.
  const bool has_chain = attachments.are_stored() && !table["antennas"];
  return RadioLink{std::move(seats),
                   std::make_shared<const Propagation>(
                       has_chain ? Propagation::with_chain(fading, drift)
                                 : Propagation(fading, drift, read_antennas(table),
                                               read_code_rates(table["fading"], fading, scenario))),
                   std::move(thresholds), table["independent"] && table["independent"].flag()};
}

}  // namespace layercast::inline scenario
