// A group's `sinr_db`, and the keys that go with it.
#include <algorithm>
#include <memory>

#include "core/channel/radio/propagation.h"
#include "core/scenario/packet_choice.h"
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

std::optional<Fading> read_fading(const Setting& table, const Scenario& scenario, bool is_stored) {
  if (!table.is_table()) {
    if (table && !table.is_list() && table.word() == "false") return std::nullopt;
    table.refuse("with sinr_db, it must be a table such as { doppler_hz = 2 }, or false for none");
  }
  std::vector<std::string_view> keys{"doppler_hz", "rician_k", "profile", "band_mhz",
                                     "spacing_khz"};
  if (is_stored) keys.insert(keys.end(), {"open_profile", "quantiles_db"});
  table.allow_only(keys);
  Fading fading{.doppler_hz = table["doppler_hz"].number({0.001, 10'000})};
  if (table["rician_k"]) fading.rician_k = table["rician_k"].number({0, 100});
  if (table["profile"])
    fading.profile = static_cast<DelayProfile>(table["profile"].choice(kProfileNames));
  if (scenario.carrier) fading.band_mhz = scenario.carrier->band_mhz.value_or(fading.band_mhz);
  if (table["band_mhz"]) fading.band_mhz = table["band_mhz"].number({0.1, 400});

  return fading;
}

double read_spacing_khz(const Setting& fading, const Scenario& scenario) {
  if (fading["spacing_khz"]) return fading["spacing_khz"].number({0.1, 1000});
  return scenario.packet_choice ? scenario.packet_choice->standard.spacing_khz : 0;
}

Antennas read_antennas(const Setting& table) {
  Antennas antennas;
  if (table["antennas"]) antennas.count = table["antennas"].whole(1, Antennas::kMost);
  if (table["antenna_correlation"])
    antennas.correlation = table["antenna_correlation"].number(kChance);
  antennas.each_has_the_sinr = table["sinr_of"] && table["sinr_of"].choice(kSinrOfNames) == 1;
  return antennas;
}

// Wherever each profile can be worked out. A run stores the one that its phones meet, and so says
// it in a key of its own.
bool is_profile_open(const Setting& fading, const Scenario& scenario) {
  if (fading["open_profile"]) return fading["open_profile"].flag();
  return !fading["profile"] && std::ranges::all_of(scenario.modes, [](const Mode& mode) {
    return mode.code_rate.has_value();
  });
}

std::vector<double> read_code_rates(const Setting& fading, const Scenario& scenario) {
  std::vector<double> rates;
  for (const Mode& mode : scenario.modes) {
    if (!mode.code_rate)
      fading["profile"].refuse("the mode " + in_quotes(mode.name) + " needs its code_rate");
    rates.push_back(*mode.code_rate);
  }
  return rates;
}

BandQuantiles read_quantiles(const Setting& rows, const Scenario& scenario) {
  BandQuantiles quantiles;
  if (!rows) return quantiles;
  for (const Setting& row : rows.list(1 + kMaxModes)) {
    const std::vector<Setting> items = row.list(kBandQuantiles);
    std::ranges::transform(items, std::back_inserter(quantiles.emplace_back()),
                           [](const Setting& db) { return db.number(kSinrDb); });
    if ((items.size() != kBandQuantiles && items.size() != kBandQuantilesOfFormat6) ||
        items.size() != quantiles.front().size() || !std::ranges::is_sorted(quantiles.back()))
      row.refuse("is damaged");
  }
  if (quantiles.size() != 1 + scenario.modes.size()) rows.refuse("must have a row for each mode");
  return quantiles;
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
  const std::optional<Fading> fading =
      read_fading(table["fading"], scenario, attachments.are_stored());
  // Rarer failures would take a certificate more paths than it can draw.
  constexpr double kMostPlanFor = 0.99999;
  if (fading && scenario.plan_for > kMostPlanFor && !attachments.are_stored())
    table["fading"].refuse("can be planned for a plan_for of up to 0.99999");
  const SlowDrift drift = read_drift(table);
  RadioLink link{.seats = std::move(seats),
                 .thresholds_db = read_thresholds(table, scenario),
                 .is_independent = table["independent"] && table["independent"].flag()};
  // Every run with true fading has stored its antennas.
  if (attachments.are_stored() && !table["antennas"]) {
    if (fading && fading->profile != DelayProfile::kFlat) table["fading"].refuse("needs antennas");
    link.propagation = std::make_shared<const Propagation>(Propagation::with_chain(fading, drift));
    return link;
  }
  const Antennas antennas = read_antennas(table);
  const bool is_wide = fading && fading->profile != DelayProfile::kFlat;
  const bool is_open = fading && is_profile_open(table["fading"], scenario);
  link.propagation = std::make_shared<const Propagation>(
      fading, drift, antennas,
      is_wide || is_open ? read_code_rates(table["fading"], scenario) : std::vector<double>(),
      is_wide ? read_quantiles(table["fading"]["quantiles_db"], scenario) : BandQuantiles(),
      fading ? read_spacing_khz(table["fading"], scenario) : 0);
  for (std::size_t index = 0; fading && is_open && index < kProfileNames.size(); ++index) {
    const auto profile = static_cast<DelayProfile>(index);
    link.open_profiles.push_back(
        profile == fading->profile ? link.propagation : link.propagation->under(profile, antennas));
  }
  return link;
}

}  // namespace layercast::inline scenario
