#include "core/scenario/schema/schema.h"

#include <algorithm>
#include <cctype>
#include <memory>

#include "core/scenario/limits.h"
#include "core/scenario/packet_choice.h"
#include "core/scenario/planned_events.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

void read_if_given(const Setting& setting, std::uint32_t low, std::uint32_t high,
                   std::uint32_t& value) {
  if (setting) value = setting.whole(low, high);
}

std::string read_name(const Setting& name) {
  std::string text = name.text();
  if (!is_name(text)) {
    name.refuse("must have at most " + counted(kMaxNameBytes, "byte") +
                ", and no line break or other control character");
  }
  return text;
}

void read_modes(const Setting& document, Scenario& scenario) {
  read_if_given(document["packet_bytes"], 1, kMaxPacketBytes, scenario.packet_bytes);
  if (!document["mode"]) return;
  if (document["packet_bytes"]) {
    document["packet_bytes"].refuse("conflicts with [[mode]], where each mode gives its own");
  }
  for (const Setting& table : document["mode"].list(kMaxModes)) {
    table.allow_only({"name", "packet_bytes", "block_bytes", "sinr_db", "code_rate"});
    Mode mode{read_item_name(table["name"]), read_payload(table, document)};
    if (std::ranges::find(scenario.modes, mode.name, &Mode::name) != scenario.modes.end()) {
      table["name"].refuse("an earlier mode has this name too");
    }
    if (table["sinr_db"]) mode.sinr_db = table["sinr_db"].number(kSinrDb);
    if (table["code_rate"]) mode.code_rate = table["code_rate"].number({0.01, 0.99});
    scenario.modes.push_back(std::move(mode));
  }
  scenario.packet_bytes = std::ranges::max(scenario.modes, {}, &Mode::packet_bytes).packet_bytes;
}

void read_spread(const Setting& document, Scenario& scenario) {
  read_if_given(document["spread_edge"], 0, kMaxEdgePercent, scenario.spread_edge);
  const Setting spread = document["spread_ms"];
  if (!spread) return;
  scenario.spread_ms = spread.whole(0, kMaxDeadlineMs);
  const std::uint32_t longest = longest_spread_ms(scenario.deadline_ms, scenario.segment_ms);
  if (scenario.spread_ms > longest) {
    spread.refuse("may be at most " + std::to_string(longest) +
                  ", to leave time before deadline_ms and stay within " +
                  std::to_string(kMaxSpreadSegments) + " segments");
  }
}

void read_delays(const Setting& groups, Scenario& scenario) {
  for (const Setting& group : groups.list(kMaxGroups)) {
    const Setting delay = group["held_ms"];
    if (!delay) continue;
    scenario.held_ms = std::max<std::uint32_t>(scenario.held_ms, delay.whole(0, kMaxDeadlineMs));
    if (scenario.held_ms <= scenario.most_held_ms()) continue;
    delay.refuse("is more than the " + std::to_string(scenario.most_held_ms()) +
                 " that are left before deadline_ms. Raise that" +
                 (scenario.spread_ms > 0U ? ", or lower spread_ms" : ""));
  }
}

void read_times(const Setting& document, Scenario& scenario) {
  read_if_given(document["segments"], 1, kMaxSegments, scenario.segments);
  read_if_given(document["segment_ms"], 1, kMaxSegmentMs, scenario.segment_ms);
  read_if_given(document["deadline_ms"], 0, kMaxDeadlineMs, scenario.deadline_ms);
}

// The carrier, the modes, the budget and the air time.
void read_radio(const Setting& document, Scenario& scenario, const Attachments& attachments) {
  if (document["carrier"]["standard"] && !attachments.are_stored()) {
    scenario.air = read_standard_air(document, scenario);
    scenario.packet_choice =
        std::make_shared<const PacketChoice>(PacketChoice{read_standard(document["carrier"])});
    // What follows is checked against the roomiest packets.
    take_shape(read_packet_shapes(document, scenario.segment_ms).back(), scenario);
    return;
  }
  read_modes(document, scenario);
  scenario.carrier =
      read_own_carrier(document["carrier"], scenario.modes.size(), attachments.are_stored());
  refuse_idle_overhead(document);
  read_budget(document, scenario);
  scenario.air = read_air(document["air"], scenario, attachments);
}

void read_promise(const Setting& document, Scenario& scenario) {
  if (const Setting promise = document["promise"]) {
    scenario.promise = promise.number(Bounds::between(0, 1));
  }
  scenario.plan_for = default_plan_for(scenario.promise);
  if (const Setting plan_for = document["plan_for"]) {
    scenario.plan_for = plan_for.number(Bounds::between(0, 1));
    if (scenario.plan_for < scenario.promise) {
      plan_for.refuse("is below the promise of " + to_text(scenario.promise));
    }
  } else if (scenario.plan_for == 1) {
    document["promise"].refuse("is too near 1 to plan for");
  }
  read_if_given(document["plan_ahead"], 1, kMaxPlanAhead, scenario.plan_ahead);
  if (const Setting protect = document["protect"]) {
    scenario.protect = static_cast<Protect>(protect.choice(kProtectNames));
  }
  if (const Setting shed_peaks = document["shed_peaks"]) scenario.shed_peaks = shed_peaks.flag();
}

bool is_node_name(std::string_view name) {
  for (const std::string_view role : {"store-", "tower-", "host-", "collector-"}) {
    if (!name.starts_with(role)) continue;
    const std::string_view number = name.substr(role.size());
    return !number.empty() && number.front() != '0' &&
           number.find_first_not_of("0123456789") == std::string_view::npos;
  }
  return false;
}

Fault read_fault(const Setting& table) {
  table.allow_only({"at_s", "action", "node", "for_s"});
  Fault fault{.kind = static_cast<FaultKind>(table["action"].choice(kFaultNames)),
              .node = table["node"].text(),
              .at_s = table["at_s"].number({0, kLongestRunS})};
  if (!is_node_name(fault.node)) {
    table["node"].refuse("must be store-N, tower-N, host-N or collector-N with N from 1, not " +
                         in_quotes(fault.node));
  }
  if (fault.kind != FaultKind::kRestart) {
    if (!table["for_s"])
      table["for_s"].refuse("is missing: give the seconds until the node is back");
    fault.for_s = table["for_s"].number(Bounds::above(0, kLongestRunS));
  } else if (table["for_s"]) {
    table["for_s"].refuse("a restart takes no time; kill keeps a node down for a while");
  }
  return fault;
}

}  // namespace

bool is_name(const std::string& text) {
  return text.size() <= kMaxNameBytes && is_storable(text) &&
         std::ranges::none_of(text, [](unsigned char byte) { return std::iscntrl(byte) != 0; });
}

std::string read_item_name(const Setting& name) {
  std::string text = read_name(name);
  if (text.empty()) name.refuse("is empty");
  return text;
}

std::vector<std::string_view> mode_names(const Setting& asking, const Scenario& scenario) {
  if (scenario.modes.empty()) asking.refuse("names a mode, but the scenario has no [[mode]]");
  std::vector<std::string_view> names;
  for (const Mode& mode : scenario.modes) names.emplace_back(mode.name);
  return names;
}

VideoPlayer read_player(const Setting& table, const Video& video) {
  table.allow_only({"key_frame_every", "hold_s"});
  VideoPlayer player;
  read_if_given(table["key_frame_every"], 1, kMaxSegments, player.key_frame_every);
  if (table["hold_s"]) player.hold_s = table["hold_s"].number({0, kLongestHoldS});
  if (std::ranges::any_of(video.streams, &VideoStream::renditions) && player != VideoPlayer()) {
    table.refuse("does not go with renditions, of which a phone decodes only the highest");
  }
  return player;
}

Scenario read_scenario(const Setting& document, Attachments& attachments) {
  std::vector<std::string_view> keys{
      "name",   "seed",    "segments", "segment_ms", "deadline_ms", "spread_ms", "packet_bytes",
      "budget", "promise", "plan_for", "protect",    "plan_ahead",  "air",       "shared_fades",
      "mode",   "video",   "coding",   "group",      "event",       "fault",     "shed_peaks"};
  keys.insert(keys.end(), {"carrier", "overhead_bytes", "player", "stream", "move"});
  if (attachments.are_stored()) keys.emplace_back("spread_edge");
  document.allow_only(keys);
  Scenario scenario;
  if (document["name"]) scenario.name = read_name(document["name"]);
  if (document["seed"]) scenario.seed = document["seed"].whole();
  read_times(document, scenario);
  read_radio(document, scenario, attachments);
  read_spread(document, scenario);
  read_promise(document, scenario);
  read_video(document, scenario, attachments);
  scenario.coding = read_coding(document["coding"], scenario);
  scenario.player = read_player(document["player"], scenario.video);
  scenario.groups = read_groups(document, scenario, attachments);
  read_delays(document["group"], scenario);
  if (const Setting events = document["event"]) {
    for (const Setting& event : events.list(kMaxEvents)) {
      scenario.events.push_back(read_event(event, scenario, attachments));
    }
    const auto planned = std::ranges::find_if(scenario.events, &ChannelEvent::planned);
    if (planned != scenario.events.end()) {
      if (const std::optional<std::string> cause = obstacle_to_planned_events(scenario))
        events.list(kMaxEvents)[planned - scenario.events.begin()]["planned"].refuse(*cause);
    }
  }
  if (document["move"]) scenario.moves = read_moves(document["move"], scenario);
  if (const Setting faults = document["fault"]) {
    for (const Setting& fault : faults.list(kMaxFaults))
      scenario.faults.push_back(read_fault(fault));
  }
  if (attachments.are_stored()) span_channels(scenario);
  return scenario;
}

}  // namespace layercast::inline scenario
