// The [[group]], [[event]] and [[move]] tables.
#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "core/scenario/limits.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// Taken for a second MCS, a trace would let the planner send in the faster at no cost. Where
// `coding.mode` says which it is, the others lose everything, so that no offer rests on them.
void keep_trace_to_one_mcs(const Setting& table, const Scenario& scenario, LossModel& model) {
  if (!table["trace"] || !scenario.packet_choice) return;
  std::vector<std::size_t> unmeasured;
  for (std::size_t mode = 0; mode < scenario.modes.size(); ++mode) {
    const std::string& name = scenario.modes[mode].name;
    if (!table["mode_trace"][name] && !table["mode_loss"][name]) unmeasured.push_back(mode);
  }
  if (unmeasured.size() < 2) return;
  const std::vector<std::uint8_t>& fixed = scenario.coding.modes;
  const auto may_be_sent = [&](std::size_t mode) {
    return fixed.empty() || std::ranges::count(fixed, mode) > 0;
  };
  if (std::ranges::count_if(unmeasured, may_be_sent) > 1) {
    table["trace"].refuse(
        "shows the losses of one MCS or rate, but would stand for several. Leave the carrier only "
        "the one in which it was recorded, or give each other its own, as in mode_trace." +
        scenario.modes[unmeasured.back()].name + " = { file = ... }");
  }
  model.modes.resize(scenario.modes.size());
  for (const std::size_t mode : unmeasured) {
    if (!may_be_sent(mode)) model.modes[mode].extra.add(LossRange{1, 1});
  }
}

LossModel read_group_channel(const Setting& document, const Setting& table,
                             const Scenario& scenario, Attachments& attachments) {
  std::vector<std::string_view> keys{"name",     "phones",  "target_layer",
                                     "coverage", "watches", "held_ms"};
  keys.insert(keys.end(), kRadioKeys.begin(), kRadioKeys.end());
  if (attachments.are_stored()) keys.insert(keys.end(), {"assumed", "place"});
  LossModel model = read_channel(table, keys, scenario, attachments);
  model.cell_fades = read_shared_fades(document["shared_fades"]);
  keep_trace_to_one_mcs(table, scenario, model);
  return model;
}

LossModel read_event_channel(const Setting& table, const Scenario& scenario,
                             Attachments& attachments) {
  std::vector<std::string_view> keys{"at_s", "for_s", "group", "planned"};
  if (attachments.are_stored()) keys.emplace_back("assumed");
  return read_channel(table, keys, scenario, attachments);
}

// Only stored settings have this table. It holds the whole model, with the cell's part.
LossModel read_assumed(const Setting& table, const Scenario& scenario, Attachments& attachments) {
  std::vector<std::string_view> keys{"cell_fades", "independent", "thresholds_db"};
  keys.insert(keys.end(), kRadioKeys.begin(), kRadioKeys.end());
  LossModel model = read_channel(table, keys, scenario, attachments);
  model.cell_fades = read_shared_fades(table["cell_fades"]);
  return model;
}

std::vector<std::string_view> stream_names(const Setting& asking, const Video& video) {
  if (video.streams.front().name.empty())
    asking.refuse("names a stream, but the scenario has no [[stream]]");
  std::vector<std::string_view> names;
  names.reserve(video.streams.size());
  for (const VideoStream& stream : video.streams) names.emplace_back(stream.name);
  return names;
}

// The share of a group's phones that watch each stream, without those that none does.
std::map<std::size_t, double> read_watches(const Setting& watches, const Video& video) {
  // Enough for thirds that are written as 0.33.
  constexpr double kRounding = 0.0101;
  if (!watches && video.streams.size() == 1) return {{0, 1.0}};
  const std::vector<std::string_view> names = stream_names(watches, video);
  if (!watches.is_table()) return {{watches.choice(names), 1.0}};
  watches.allow_only(names, "stream");
  std::map<std::size_t, double> shares;
  double sum = 0;
  for (std::size_t stream = 0; stream < names.size(); ++stream) {
    const Setting share = watches[names[stream]];
    if (share && share.number(kChance) > 0) sum += shares[stream] = share.number(kChance);
  }
  if (std::abs(sum - 1) > kRounding) watches.refuse("must add up to 1, not " + to_text(sum));
  for (auto& [stream, share] : shares) share /= sum;
  return shares;
}

std::uint32_t read_target(const Setting& target, const Video& video, std::size_t stream) {
  const std::uint32_t layers = video.ladder(stream).layers();
  if (!target.is_table()) return target.whole(0, layers);
  target.allow_only(stream_names(target, video), "stream");
  return target[video.streams[stream].name].whole(0, layers);
}

// One for each stream that it watches, with at least one phone.
std::vector<Group> read_rows(const Setting& document, const Setting& table,
                             const Scenario& scenario, Attachments& attachments) {
  Group all{.loss = read_group_channel(document, table, scenario, attachments)};
  // A row's name holds two of the user's.
  all.name = table["place"] ? table["name"].text() : read_item_name(table["name"]);
  if (all.name.size() > 2 * kMaxNameBytes + 1) table["name"].refuse("is too long");
  if (table["place"]) all.place = read_item_name(table["place"]);
  const std::map<std::size_t, double> shares = read_watches(table["watches"], scenario.video);
  all.phones = table["phones"].whole(shares.size(), kMaxPhones);
  if (table["coverage"]) all.coverage = table["coverage"].number(Bounds::above(0, 1));
  if (table["assumed"]) all.assumed = read_assumed(table["assumed"], scenario, attachments);

  std::vector<Group> rows;
  double due = 0;
  std::uint32_t dealt = 0;
  for (const auto& [stream, share] : shares) {
    Group& row = rows.emplace_back(all);
    row.stream = stream;
    row.target_layer = read_target(table["target_layer"], scenario.video, stream);
    due += share * all.phones;
    const std::uint32_t most = all.phones - dealt - (shares.size() - rows.size());
    dealt += row.phones =
        static_cast<std::uint32_t>(std::clamp<double>(std::round(due) - dealt, 1, most));
    if (shares.size() == 1) continue;
    row.place = all.name;
    row.name += "/" + scenario.video.streams[stream].name;
  }
  return rows;
}

// The rows of a [[group]], or one of them, or all groups for "*" if that is among `names`.
std::vector<std::size_t> read_group_name(const Setting& name, const std::vector<Group>& groups,
                                         std::vector<std::string_view> names = {}) {
  const auto others = std::ssize(names);
  for (const Group& group : groups) {
    if (!group.place.empty() && std::ranges::count(names, group.place) == 0)
      names.insert(names.end() - others, group.place);
    names.insert(names.end() - others, group.name);
  }
  const std::size_t chosen = name.choice(names);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (chosen + others >= names.size() || names[chosen] == groups[index].name ||
        names[chosen] == groups[index].place)
      indices.push_back(index);
  }
  return indices;
}

// In order, and each once.
std::vector<std::size_t> read_group_list(const Setting& list, const std::vector<Group>& groups) {
  std::set<std::size_t> named;
  for (const Setting& name : list.list(kMaxGroups)) {
    for (const std::size_t group : read_group_name(name, groups, {"*"})) named.insert(group);
  }
  return {named.begin(), named.end()};
}

Scenario with_thresholds_of(const Setting& document, const Setting& changed, Scenario scenario) {
  if (scenario.carrier && scenario.carrier->is_standard) {
    read_standard_thresholds(document, changed["carrier"], scenario);
  } else if (const Setting tables = document["mode"]) {
    for (const Setting& table : tables.list(kMaxModes)) {
      const auto mode = std::ranges::find(scenario.modes, table["name"].text(), &Mode::name);
      if (mode != scenario.modes.end() && table["sinr_db"])
        mode->sinr_db = table["sinr_db"].number(kSinrDb);
    }
  }
  return scenario;
}

// One for each stream that the phones watch.
std::vector<CrowdMove> read_move(const Setting& table, const Scenario& scenario) {
  table.allow_only({"at_s", "for_s", "from", "to", "share"});
  const std::vector<Group>& groups = scenario.groups;
  const std::vector<std::size_t> rows = read_group_name(table["to"], groups);
  std::vector<CrowdMove> moves;
  for (const std::size_t from : read_group_name(table["from"], groups)) {
    const std::size_t stream = groups[from].stream;
    const auto to =
        std::ranges::find(rows, stream, [&](std::size_t row) { return groups[row].stream; });
    if (to == rows.end()) {
      table["to"].refuse("does not watch " + in_quotes(scenario.video.streams[stream].name) +
                         ", which the phones of " + in_quotes(groups[from].name) +
                         " keep; add it to that group's watches");
    }
    if (*to == from) table["to"].refuse("is the group that they come from");
    moves.push_back({table["at_s"].number({0, kLongestRunS}),
                     table["for_s"].number(Bounds::above(0, kLongestRunS)), from, *to,
                     table["share"].number(kChance)});
  }
  return moves;
}

}  // namespace

std::vector<Group> read_groups(const Setting& document, const Scenario& scenario,
                               Attachments& attachments) {
  std::vector<Group> groups;
  std::uint32_t phones = 0;
  std::set<std::string> names;
  const auto claim = [&](const Setting& table, const std::string& name) {
    if (!names.insert(name).second) table["name"].refuse("an earlier group has this name too");
  };
  for (const Setting& table : document["group"].list(kMaxGroups)) {
    const std::vector<Group> rows = read_rows(document, table, scenario, attachments);
    if (rows.size() > 1) claim(table, rows.front().place);
    for (const Group& row : rows) {
      claim(table, row.name);
      groups.emplace_back(row).first_phone = std::exchange(phones, phones + row.phones);
    }
    if (phones > kMaxPhones) {
      table["phones"].refuse("takes the groups past the limit of " + counted(kMaxPhones, "phone"));
    }
    if (groups.size() > kMaxGroups)
      table["watches"].refuse("takes the groups past the limit of " + counted(kMaxGroups, "row"));
  }
  return groups;
}

ChannelEvent read_event(const Setting& table, const Scenario& scenario, Attachments& attachments) {
  ChannelEvent event{.loss = read_event_channel(table, scenario, attachments)};
  if (table["assumed"]) event.assumed = read_channel(table["assumed"], {}, scenario, attachments);
  event.at_s = table["at_s"].number({0, kLongestRunS});
  event.for_s = table["for_s"].number(Bounds::above(0, kLongestRunS));
  event.groups = read_group_list(table["group"], scenario.groups);
  event.planned = table["planned"] && table["planned"].flag();
  return event;
}

std::vector<CrowdMove> read_moves(const Setting& list, const Scenario& scenario) {
  constexpr double kRounding = 1e-9;
  if (scenario.shed_peaks)
    list.refuse("does not go with shed_peaks: a group may be fullest just when its target is shed");
  std::vector<CrowdMove> moves;
  std::vector<Setting> tables;
  for (const Setting& table : list.list(kMaxMoves)) {
    std::ranges::copy(read_move(table, scenario), std::back_inserter(moves));
    if (moves.size() > kMaxMoves)
      table.refuse("passes the limit of " + counted(kMaxMoves, "move") + ", one for each stream");
    tables.resize(moves.size(), table);
  }
  for (std::size_t index = 0; index < moves.size(); ++index) {
    const CrowdMove& move = moves[index];
    double away = 0;
    for (const CrowdMove& other : moves) {
      if (other.from == move.from && other.start() <= move.start() && move.start() < other.end())
        away += other.share;
    }
    if (away <= 1 + kRounding) continue;
    tables[index]["share"].refuse(
        "and the other moves from " + in_quotes(scenario.groups[move.from].name) +
        " at that time add up to " + to_text(away) + ", which is more than all");
  }
  return moves;
}

void assume_channels_of(const Setting& document, const Setting& changed, Scenario& scenario,
                        Attachments& attachments) {
  const Scenario believed = with_thresholds_of(document, changed, scenario);
  const std::vector<Setting> tables = document["group"].list(kMaxGroups);
  for (Group& group : scenario.groups) {
    const auto table = std::ranges::find(tables, group.place_name(),
                                         [](const Setting& one) { return one["name"].text(); });
    if (table == tables.end()) {
      document["group"].refuse("none is named " + in_quotes(group.place_name()) +
                               ", so there is no channel to freeze for it");
    }
    group.assumed = read_group_channel(document, *table, believed, attachments);
  }
  const std::vector<Setting> events =
      document["event"] ? document["event"].list(kMaxEvents) : std::vector<Setting>();
  std::vector<ChannelEvent> only_expected;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    ChannelEvent& event = scenario.events[index];
    if (!event.planned) continue;
    // Events have no names, so after one is taken out nothing says which is which.
    if (index >= events.size() || scenario.events.size() < events.size()) {
      document["event"].refuse("the file has other events, so planned event " +
                               std::to_string(index + 1) + " has no channel to freeze");
    }
    ChannelEvent written = read_event(events[index], believed, attachments);
    if (written.at_s == event.at_s && written.for_s == event.for_s &&
        std::ranges::is_permutation(written.groups, event.groups)) {
      event.assumed = written.loss;
      continue;
    }
    // The planner expects an event that loses nothing, and the phones meet one that it does not.
    written.assumed = std::exchange(written.loss, {});
    written.planned = std::exchange(event.planned, false);
    only_expected.push_back(std::move(written));
  }
  std::ranges::move(only_expected, std::back_inserter(scenario.events));
  if (scenario.events.size() > kMaxEvents) {
    document["event"].refuse("a frozen event that is moved counts twice, and the limit is " +
                             counted(kMaxEvents, "event"));
  }
  scenario.assumption = Assumption::kFrozen;
}

}  // namespace layercast::inline scenario
