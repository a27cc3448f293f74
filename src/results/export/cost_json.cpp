#include "results/export/cost_json.h"

#include "results/export/json.h"

namespace layercast::inline results {

nlohmann::ordered_json carrier_json(const Scenario& scenario, std::optional<std::uint32_t> slots) {
  return {{"carrier_share", or_null(scenario.carrier_share(slots))},
          {"mhz", or_null(scenario.mhz(slots))}};
}

std::uint64_t viewer_delay_ms(const Scenario& scenario) {
  return std::uint64_t{2} * scenario.segment_ms + scenario.deadline_ms;
}

std::optional<double> fec_overhead(const LayerAllocation& layer) {
  if (layer.source_packets == 0 || layer.packets == 0) return std::nullopt;
  return 1.0 * layer.packets / layer.source_packets - 1;
}

nlohmann::ordered_json rivals_json(const Scenario& scenario, std::span<const Comparison> rivals) {
  nlohmann::ordered_json rows;
  for (const Comparison& rival : rivals) {
    nlohmann::ordered_json row{{"name", rival.name},
                               {"min_budget", or_null(scenario.stated(rival.min_budget))},
                               {"mean_kbps", rival.mean_kbps},
                               {"worst_success", or_null(rival.worst_success)}};
    if (scenario.carrier) row.update(carrier_json(scenario, rival.min_budget));
    if (rival.name == "block-fec") row["overhead"] = or_null(rival.overhead);
    if (rival.name == "unicast") {
      row["slots_per_phone"] = or_null(scenario.stated(rival.slots_per_phone));
      row["break_even_phones"] = or_null(rival.break_even_phones);
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

nlohmann::ordered_json profile_json(const LossModel& model) {
  nlohmann::ordered_json json{{"profile", nullptr}, {"profile_is_open", has_open_profile(model)}};
  if (const std::optional<DelayProfile> met = profile_met(model)) json["profile"] = name_of(*met);
  return json;
}

}  // namespace layercast::inline results
