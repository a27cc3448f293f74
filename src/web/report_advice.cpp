#include "web/report_advice.h"

#include "core/planner/report/run_advice.h"
#include "core/scenario/packet_choice.h"
#include "results/export/json.h"

namespace layercast::inline web {
namespace {

using Json = nlohmann::ordered_json;

// As --set takes them. An empty value removes its key.
std::vector<std::string> settings_from(const Scenario& was, const AdvisedRun& advice) {
  const Scenario& advised = advice.scenario;
  std::vector<std::string> settings;
  const auto set = [&](const std::string& key, const Json& value) {
    settings.push_back(key + "=" + (value.is_null() ? "" : json_text(value)));
  };
  const Coding& coding = advised.coding;
  if (advised.stated_budget() != was.stated_budget()) set("budget", advised.stated_budget());
  const bool has_other_packets = advised.packet_slots() != was.packet_slots();
  if (has_other_packets) settings.push_back(advised.carrier->chosen);
  if (advised.video.capped != was.video.capped)
    set(was.video.key() + ".capped", advised.video.capped);
  if (coding.packets != was.coding.packets) {
    set("coding.packets", coding.packets.empty() ? Json() : Json(coding.packets));
  }
  if (coding.scheme != was.coding.scheme) settings.emplace_back("coding.scheme=systematic");
  for (std::size_t event = 0; event < was.events.size(); ++event) {
    if (advised.events[event].planned != was.events[event].planned)
      set("event." + std::to_string(event + 1) + ".planned", true);
  }
  // A stored run does not say whether the user or the planner chose its bearers, its spread and
  // the shape of its packets. Under other settings the planner might choose others.
  const bool had_bearers = coding.bearers == Bearers::kFixed && !was.coding.modes.empty();
  if ((had_bearers && !settings.empty()) || advice.modes != was.coding.modes) {
    Json names;
    for (const std::uint8_t mode : coding.modes) names.push_back(advised.modes[mode].name);
    set("coding.mode", names);
  }
  if ((advised.spread_ms && !settings.empty()) || advice.spread_ms != was.spread().ms) {
    set("spread_ms", or_null(advised.spread_ms));
  }
  if (was.carrier && !was.carrier->chosen.empty() && !settings.empty() && !has_other_packets)
    settings.push_back(was.carrier->chosen);
  return settings;
}

// Losses that the plan did not know of may call for shorter packets. It tries ever shorter ones,
// until all groups are served and the air time no longer falls.
RunAdvice advise_in_best_packets(Scenario scenario) {
  const auto cost = [](const RunAdvice& found) {
    return found.advised ? std::pair(found.left_out.size(), found.advised->scenario.stated_budget())
                         : std::pair(~std::size_t{0}, 0U);
  };
  RunAdvice best = advise(scenario);
  const bool was_told =
      scenario.unplanned_events() == 0 && scenario.assumption == Assumption::kNone;
  while (!was_told && scenario.carrier && !scenario.carrier->shorter.empty()) {
    scenario = in_shorter_packets(std::move(scenario));
    RunAdvice other = advise(scenario);
    if (cost(other) < cost(best)) {
      best = std::move(other);
    } else if (cost(best).first == 0) {
      break;
    }
  }
  return best;
}

}  // namespace

Json advice_json(const Scenario& scenario) {
  const auto [advice, left_out, planned] = advise_in_best_packets(scenario);
  Json json{{"budget", nullptr}, {"settings", Json::array()}, {"left_out", Json::array()}};
  if (advice) {
    json.update({{"budget", advice->scenario.stated_budget()},
                 {"settings", settings_from(scenario, *advice)},
                 {"through_events", !advice->scenario.coding.packets.empty()},
                 {"mean_kbps", advice->mean_kbps},
                 {"layers_sent", advice->layers_sent},
                 {"risk", advice->risk > kAdvisedRisk ? Json(advice->risk) : Json()}});
  }
  if (planned) {
    json["planned"] = {{"budget", planned->scenario.stated_budget()},
                       {"settings", settings_from(scenario, *planned)},
                       {"mean_kbps", planned->mean_kbps},
                       {"risk", planned->risk > kAdvisedRisk ? Json(planned->risk) : Json()}};
  }
  for (const EventChannel& channel : left_out) {
    json["left_out"].push_back({{"group", channel.group}, {"events", channel.events}});
  }
  return json;
}

}  // namespace layercast::inline web
