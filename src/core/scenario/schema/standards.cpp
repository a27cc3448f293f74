// The keys of each standard carrier.
#include <algorithm>
#include <cmath>

#include "core/scenario/carriers/lte.h"
#include "core/scenario/carriers/nr.h"
#include "core/scenario/carriers/wifi.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr Bounds kShare{0.001, 1};

double read_among(const Setting& setting, std::span<const double> known, std::string_view where) {
  const double value = setting.number(kCarrierSize);
  if (std::ranges::count(known, value) > 0) return value;
  std::vector<std::string> texts;
  for (const double each : known) texts.push_back(to_text(each));
  setting.refuse("must be " + one_of(std::vector<std::string_view>(texts.begin(), texts.end())) +
                 " " + std::string(where) + ", not " + to_text(value));
}

void read_mhz(const Setting& table, std::span<const double> known, std::string_view where,
              Standard& standard) {
  standard.mhz = read_among(table["mhz"], known, where);
  standard.wider_mhz.assign(std::ranges::upper_bound(known, standard.mhz), known.end());
}

double read_share(const Setting& table) {
  return table["share"] ? table["share"].number(kShare) : 1;
}

void add_mode(const Setting& item, const std::string& label, const StandardMode& mode,
              Standard& standard) {
  if (std::ranges::count(standard.modes, mode.name, &StandardMode::name) > 0)
    item.refuse("repeats " + label);
  standard.modes.push_back(mode);
}

void read_mcs(const Setting& table, std::uint32_t highest, const auto& mode_of,
              Standard& standard) {
  for (const Setting& item : table["mcs"].list(kMaxModes)) {
    const std::uint32_t mcs = item.whole(0, highest);
    add_mode(item, "MCS " + std::to_string(mcs), mode_of(mcs), standard);
  }
}

std::uint32_t read_subframes(const Setting& table) {
  constexpr std::uint32_t kUsual = 6;
  constexpr std::array<std::string_view, 2> kKeys{"subframes", "share"};
  if (table.at_most_one_of(kKeys) != "share")
    return table["subframes"] ? table["subframes"].whole(1, kLteFrameMs) : kUsual;
  const double subframes = read_share(table) * kLteFrameMs;
  if (std::abs(subframes - std::round(subframes)) > 1e-9)
    table["share"].refuse("must be whole subframes in LTE, so a multiple of 0.1");
  return std::lround(subframes);
}

Standard read_lte_broadcast(const Setting& table) {
  table.allow_only({"standard", "mhz", "subframes", "share", "mcs", "margin_db", "packet_slots"});
  const double subframes = read_subframes(table);
  Standard lte{.spacing_khz = kLteSpacingKhz,
               .share = subframes / kLteFrameMs,
               .air = AirWindows{kLteFrameMs, subframes},
               .is_given_as_share = static_cast<bool>(table["share"]),
               .link = kLteHeaders};
  read_mhz(table, kLteMhz, "in LTE", lte);
  lte.band_mhz = lte_band_mhz(lte.mhz);
  const auto mode_of = [&](std::uint32_t mcs) { return lte_mode(lte.mhz, kLteSpacingKhz, mcs); };
  read_mcs(table, kMaxLteMcs, mode_of, lte);
  return lte;
}

Standard read_5g_broadcast(const Setting& table) {
  table.allow_only({"standard", "mhz", "spacing_khz", "share", "mcs", "margin_db", "packet_slots"});
  const Setting given = table["spacing_khz"];
  const double spacing_khz = given ? read_among(given, k5gBroadcastSpacingKhz, "in 5G Broadcast")
                                   : k5gBroadcastSpacingKhz.front();
  Standard broadcast{.spacing_khz = spacing_khz, .share = read_share(table), .link = kLteHeaders};
  read_mhz(table, k5gBroadcastMhz, "in 5G Broadcast", broadcast);
  broadcast.band_mhz = lte_band_mhz(broadcast.mhz);
  const auto mode_of = [&](std::uint32_t mcs) {
    StandardMode mode = lte_mode(broadcast.mhz, spacing_khz, mcs);
    mode.blocks_per_s = k5gBroadcastBlocksPerS;
    return mode;
  };
  read_mcs(table, kMaxLteMcs, mode_of, broadcast);
  return broadcast;
}

Standard read_nr_mbs(const Setting& table) {
  table.allow_only({"standard", "mhz", "spacing_khz", "share", "mcs", "margin_db", "packet_slots"});
  const Setting given = table["spacing_khz"];
  const double spacing_khz =
      given ? read_among(given, kNrSpacingKhz, "in NR") : kNrSpacingKhz.back();
  Standard nr{.spacing_khz = spacing_khz, .share = read_share(table), .link = kNrHeaders};
  read_mhz(table, nr_mhz(spacing_khz), "in NR at " + to_text(spacing_khz) + " kHz", nr);
  nr.band_mhz = nr_band_mhz(nr.mhz, spacing_khz);
  const auto mode_of = [&](std::uint32_t mcs) { return nr_mode(nr.mhz, spacing_khz, mcs); };
  read_mcs(table, kMaxNrMcs, mode_of, nr);
  return nr;
}

Standard read_wifi(const Setting& table) {
  if (table["packet_slots"]) table["packet_slots"].refuse("on Wi-Fi, each packet is one frame");
  table.allow_only({"standard", "rates", "share", "margin_db"});
  Standard wifi{.mhz = kWifiMhz,
                .band_mhz = kWifiBandMhz,
                .spacing_khz = kWifiSpacingKhz,
                .share = read_share(table),
                .has_one_mode = true};
  for (const Setting& item : table["rates"].list(kMaxModes)) {
    const double rate = read_among(item, kWifiRates, "on Wi-Fi");
    add_mode(item, to_text(rate) + " Mbit/s", wifi_mode(rate), wifi);
  }
  return wifi;
}

}  // namespace

Standard read_standard(const Setting& table) {
  constexpr std::array<std::string_view, 4> kNames{"lte-broadcast", "5g-broadcast", "nr-mbs",
                                                   "wifi"};
  constexpr std::array kReaders{read_lte_broadcast, read_5g_broadcast, read_nr_mbs, read_wifi};
  const std::size_t index = table["standard"].choice(kNames);
  if (table["slots_per_s"])
    table["slots_per_s"].refuse("conflicts with standard, which gives the slots");
  return kReaders[index](table);
}

}  // namespace layercast::inline scenario
