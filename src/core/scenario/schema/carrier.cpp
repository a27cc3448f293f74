// `carrier`, and the keys that it settles: the budget, and with a standard the air and the modes.
#include <algorithm>

#include "core/scenario/lte_broadcast.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::array<std::string_view, 1> kStandardNames{"lte-broadcast"};
constexpr Bounds kCarrierSize = Bounds::above(0, 1e9);
constexpr Bounds kMarginDb{-20, 20};
// With any margin, it stays a threshold that a run can store.
constexpr Bounds kOwnThresholdDb{kSinrDb.low - kMarginDb.low, kSinrDb.high - kMarginDb.high};

std::uint32_t read_lte_mhz(const Setting& carrier) {
  const double mhz = carrier["mhz"].number(kCarrierSize);
  for (const std::uint32_t known : kLteMhz) {
    if (mhz == known) return known;
  }
  carrier["mhz"].refuse("must be 3, 5, 10, 15 or 20 in LTE, not " + to_text(mhz));
}

std::uint32_t read_subframes(const Setting& carrier) {
  constexpr std::uint32_t kUsual = 6;
  return carrier["subframes"] ? carrier["subframes"].whole(1, kLteFrameMs) : kUsual;
}

void read_own_threshold(const Setting& table, Scenario& scenario) {
  for (const std::string_view key : kPayloadSources) {
    if (table[key]) table[key].refuse("conflicts with carrier.standard, which gives the blocks");
  }
  table.allow_only({"name", "sinr_db"});
  const std::size_t mode = table["name"].choice(mode_names(table, scenario));
  if (table["sinr_db"]) scenario.modes[mode].sinr_db = table["sinr_db"].number(kOwnThresholdDb);
}

}  // namespace

std::optional<Carrier> read_carrier(const Setting& table) {
  if (!table) return std::nullopt;
  if (table["standard"]) {
    table["standard"].choice(kStandardNames);
    if (table["slots_per_s"]) {
      table["slots_per_s"].refuse("conflicts with standard, where subframes gives the slots");
    }
    table.allow_only({"standard", "mhz", "subframes", "mcs", "margin_db"});
    const double subframes = read_subframes(table);
    return Carrier{.slots_per_s = 1000 * subframes / kLteFrameMs,
                   .mhz = read_lte_mhz(table) * subframes / kLteFrameMs,
                   .is_standard = true,
                   .band_mhz = 0.9 * read_lte_mhz(table)};
  }
  for (const std::string_view key : {"subframes", "mcs", "margin_db"}) {
    if (table[key]) table[key].refuse("needs standard beside it");
  }
  table.allow_only({"standard", "slots_per_s", "mhz"});
  Carrier carrier{.slots_per_s = table["slots_per_s"].number(kCarrierSize)};
  if (table["mhz"]) carrier.mhz = table["mhz"].number(kCarrierSize);
  return carrier;
}

void read_standard_modes(const Setting& document, Scenario& scenario) {
  if (document["packet_bytes"]) {
    document["packet_bytes"].refuse("conflicts with carrier.standard, which gives the blocks");
  }
  const Setting carrier = document["carrier"];
  const std::uint32_t mhz = read_lte_mhz(carrier);
  for (const Setting& item : carrier["mcs"].list(kMaxModes)) {
    const std::uint32_t mcs = item.whole(0, kMaxLteMcs);
    Mode mode{.name = "mcs-" + std::to_string(mcs),
              .packet_bytes = payload_of_block(item, lte_block_bytes(mhz, mcs), document),
              .code_rate = lte_code_rate(mhz, mcs)};
    if (std::ranges::count(scenario.modes, mode.name, &Mode::name) > 0) {
      item.refuse("repeats MCS " + std::to_string(mcs));
    }
    scenario.modes.push_back(std::move(mode));
  }
  scenario.packet_bytes = std::ranges::max(scenario.modes, {}, &Mode::packet_bytes).packet_bytes;
  read_standard_thresholds(document, carrier, scenario);
}

void read_standard_thresholds(const Setting& document, const Setting& carrier, Scenario& scenario) {
  for (auto mode = scenario.modes.begin(); const Setting& mcs : carrier["mcs"].list(kMaxModes))
    (mode++)->sinr_db = lte_threshold_db(read_lte_mhz(carrier), mcs.whole(0, kMaxLteMcs));
  if (const Setting tables = document["mode"]) {
    for (const Setting& table : tables.list(kMaxModes)) read_own_threshold(table, scenario);
  }
  if (const Setting margin = document["carrier"]["margin_db"]) {
    for (Mode& mode : scenario.modes) *mode.sinr_db += margin.number(kMarginDb);
  }
}

AirWindows read_standard_air(const Setting& document, const Scenario& scenario) {
  if (document["air"]) {
    document["air"].refuse("conflicts with carrier.standard, where subframes gives the air time");
  }
  const std::uint32_t subframes = read_subframes(document["carrier"]);
  if (subframes < kLteFrameMs && scenario.segment_ms % kLteFrameMs != 0) {
    document["segment_ms"].refuse("must be a whole number of LTE's frames of 10 ms, not " +
                                  std::to_string(scenario.segment_ms));
  }
  return {1.0 * kLteFrameMs, 1.0 * subframes};
}

std::uint32_t read_budget(const Setting& document, const Scenario& scenario) {
  const Setting budget = document["budget"];
  if (!scenario.carrier) return budget.whole(1, kMaxBudget);
  const std::uint64_t all = scenario.carrier->slots_in(scenario.segment_ms);
  const std::string room =
      counted(all, "slot") + " in a segment of " + std::to_string(scenario.segment_ms) + " ms";
  if (all == 0) document["carrier"].refuse("has " + room);
  if (budget) {
    const std::uint32_t slots = budget.whole(1, kMaxBudget);
    if (slots > all) {
      budget.refuse("is more than the carrier's " + room + "; leave it out to use them all");
    }
    return slots;
  }
  if (all > scenario.most_slots()) {
    document["carrier"].refuse("has " + room + ", and the limit is " +
                               with_commas(scenario.most_slots()) + "; give a budget too");
  }
  return scenario.most_slots();
}

}  // namespace layercast::inline scenario
