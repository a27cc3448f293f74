// `carrier`, and the keys that it settles: the budget, and with a standard the air and thresholds.
#include <algorithm>
#include <cmath>

#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr Bounds kMarginDb{-20, 20};
// With any margin, it stays a threshold that a run can store.
constexpr Bounds kOwnThresholdDb{kSinrDb.low - kMarginDb.low, kSinrDb.high - kMarginDb.high};

void read_own_threshold(const Setting& table, Scenario& scenario) {
  for (const std::string_view key : kPayloadSources) {
    if (table[key]) table[key].refuse("conflicts with carrier.standard, which gives the blocks");
  }
  table.allow_only({"name", "sinr_db"});
  const std::size_t mode = table["name"].choice(mode_names(table, scenario));
  if (table["sinr_db"]) scenario.modes[mode].sinr_db = table["sinr_db"].number(kOwnThresholdDb);
}

PacketSpan read_span(const Setting& times) {
  PacketSpan span;
  if (!times) return span;
  for (const Setting& ms : times.list(kMaxPacketSlots - 1))
    span.later_ms.push_back(ms.number(Bounds::above(span.length_ms(), 1e6)));
  return span;
}

// What a run keeps of a standard's packets.
void read_stored_packets(const Setting& table, std::size_t modes, Carrier& carrier) {
  table.allow_only(
      {"slots_per_s", "mhz", "later_ms", "slot_by_slot", "stated_budget", "chosen", "shorter"});
  carrier.span = read_span(table["later_ms"]);
  carrier.span.is_met_at_start = !table["slot_by_slot"] || !table["slot_by_slot"].flag();
  if (const Setting list = table["shorter"]) {
    for (const Setting& item : list.list(kMaxPacketSlots)) {
      ShorterPackets packets{read_span(item["later_ms"])};
      for (const Setting& bytes : item["packet_bytes"].list(kMaxModes))
        packets.packet_bytes.push_back(bytes.whole(1, kMaxPacketBytes));
      if (packets.packet_bytes.size() != modes ||
          packets.span.subframes() >= carrier.span.subframes())
        item.refuse("is damaged");
      carrier.shorter.push_back(std::move(packets));
    }
  }
  if (table["stated_budget"])
    carrier.stated_budget = table["stated_budget"].whole(1, kMaxPacketSlots * (kMaxBudget + 1));
  if (table["chosen"]) carrier.chosen = read_item_name(table["chosen"]);
}

}  // namespace

std::optional<Carrier> read_own_carrier(const Setting& table, std::size_t modes, bool is_stored) {
  if (!table) return std::nullopt;
  for (const std::string_view key :
       {"subframes", "share", "spacing_khz", "mcs", "rates", "margin_db", "packet_slots"}) {
    if (table[key]) table[key].refuse("needs standard beside it");
  }
  Carrier carrier;
  if (is_stored) {
    read_stored_packets(table, modes, carrier);
  } else {
    table.allow_only({"standard", "slots_per_s", "mhz"});
  }
  carrier.slots_per_s = table["slots_per_s"].number(kCarrierSize);
  if (table["mhz"]) carrier.mhz = table["mhz"].number(kCarrierSize);
  return carrier;
}

void read_standard_thresholds(const Setting& document, const Setting& carrier, Scenario& scenario) {
  const Standard standard = read_standard(carrier);
  for (std::size_t mode = 0; mode < standard.modes.size(); ++mode)
    scenario.modes[mode].sinr_db = standard.modes[mode].threshold_db();
  if (const Setting tables = document["mode"]) {
    for (const Setting& table : tables.list(kMaxModes)) read_own_threshold(table, scenario);
  }
  if (const Setting margin = document["carrier"]["margin_db"]) {
    for (Mode& mode : scenario.modes) *mode.sinr_db += margin.number(kMarginDb);
  }
}

std::optional<AirWindows> read_standard_air(const Setting& document, const Scenario& scenario) {
  if (document["air"])
    document["air"].refuse("conflicts with carrier.standard, which gives the air time");
  const std::optional<AirWindows> air = read_standard(document["carrier"]).air;
  if (air && air->on_ms < air->period_ms && std::fmod(scenario.segment_ms, air->period_ms) != 0) {
    document["segment_ms"].refuse("must be a whole number of the carrier's frames of " +
                                  to_text(air->period_ms) + " ms, not " +
                                  std::to_string(scenario.segment_ms));
  }
  return air;
}

void read_budget(const Setting& document, Scenario& scenario) {
  const Setting budget = document["budget"];
  const auto check_bytes = [&] {
    if (std::uint64_t{scenario.budget} * scenario.packet_bytes <= kMaxAirBytes) return;
    budget.refuse("times packet_bytes passes the limit of " + counted(kMaxAirBytes, "byte") +
                  " a segment");
  };
  if (!scenario.carrier) {
    scenario.budget = budget.whole(1, kMaxBudget);
    return check_bytes();
  }
  Carrier& carrier = *scenario.carrier;
  // A stored budget counts packets.
  const std::uint32_t in_packet = carrier.is_standard ? carrier.span.subframes() : 1;
  const std::uint64_t all = carrier.slots_in(in_packet * scenario.segment_ms);
  const std::string room =
      counted(all, "slot") + " in a segment of " + std::to_string(scenario.segment_ms) + " ms";
  const std::uint64_t slots = budget ? budget.whole(1, kMaxBudget) : all;
  if (all == 0) document["carrier"].refuse("has " + room);
  if (slots > all)
    budget.refuse("is more than the carrier's " + room + "; leave it out to use them all");
  if (slots < in_packet) {
    document[budget ? "budget" : "carrier"].refuse("gives a segment " + counted(slots, "slot") +
                                                   ", and a packet takes " +
                                                   std::to_string(in_packet));
  }
  if (!budget && slots / in_packet > scenario.most_slots()) {
    document["carrier"].refuse("has " + room + ", and the limit is " +
                               with_commas(std::uint64_t{in_packet} * scenario.most_slots()) +
                               "; give a budget too");
  }
  scenario.budget = slots / in_packet;
  if (in_packet > 1) carrier.stated_budget = slots;
  check_bytes();
}

}  // namespace layercast::inline scenario
