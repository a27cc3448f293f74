#include "results/export/cost_json.h"

#include "results/export/json.h"

namespace layercast::inline results {

using Json = nlohmann::ordered_json;

Json carrier_json(const Scenario& scenario, std::optional<std::uint32_t> slots) {
  Json json{{"carrier_share", nullptr}, {"mhz", nullptr}};
  if (!scenario.carrier || !slots) return json;
  const double share = scenario.carrier_share(*slots);
  json["carrier_share"] = share;
  if (scenario.carrier->mhz) json["mhz"] = share * *scenario.carrier->mhz;
  return json;
}

Json rivals_json(const Scenario& scenario, std::span<const Comparison> rivals) {
  Json rows;
  for (const Comparison& rival : rivals) {
    Json row{{"name", rival.name},
             {"min_budget", or_null(rival.min_budget)},
             {"mean_kbps", rival.mean_kbps},
             {"worst_success", rival.worst_success}};
    if (scenario.carrier) row.update(carrier_json(scenario, rival.min_budget));
    if (rival.name == "block-fec") row["overhead"] = or_null(rival.overhead);
    if (rival.name == "unicast") {
      row.update({{"slots_per_phone", or_null(rival.slots_per_phone)},
                  {"break_even_phones", or_null(rival.break_even_phones)}});
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace layercast::inline results
