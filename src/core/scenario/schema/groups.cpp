// The [[group]] and [[event]] tables.
#include <algorithm>

#include "core/scenario/limits.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

LossModel read_group_channel(const Setting& document, const Setting& table,
                             const Scenario& scenario, Attachments& attachments) {
  std::vector<std::string_view> keys{"name", "phones", "target_layer", "coverage"};
  keys.insert(keys.end(), kRadioKeys.begin(), kRadioKeys.end());
  if (attachments.are_stored()) keys.emplace_back("assumed");
  LossModel model = read_channel(table, keys, scenario, attachments);
  model.cell_fades = read_shared_fades(document["shared_fades"]);
  return model;
}

// Only stored settings have this table. It holds the whole model, with the cell's part.
LossModel read_assumed(const Setting& table, const Scenario& scenario, Attachments& attachments) {
  std::vector<std::string_view> keys{"cell_fades", "independent", "thresholds_db"};
  keys.insert(keys.end(), kRadioKeys.begin(), kRadioKeys.end());
  LossModel model = read_channel(table, keys, scenario, attachments);
  model.cell_fades = read_shared_fades(table["cell_fades"]);
  return model;
}

Group read_group(const Setting& document, const Setting& table, const Scenario& scenario,
                 Attachments& attachments) {
  Group group{.loss = read_group_channel(document, table, scenario, attachments)};
  group.name = read_item_name(table["name"]);
  group.phones = table["phones"].whole(1, kMaxPhones);
  group.target_layer = table["target_layer"].whole(0, scenario.video.layers());
  if (table["coverage"]) group.coverage = table["coverage"].number(Bounds::above(0, 1));
  if (table["assumed"]) group.assumed = read_assumed(table["assumed"], scenario, attachments);
  return group;
}

// In order, and each once.
std::vector<std::size_t> read_group_list(const Setting& list, const std::vector<Group>& groups) {
  std::vector<std::string_view> names(groups.size() + 1, "*");
  std::ranges::transform(groups, names.begin(), &Group::name);
  std::vector<bool> named(names.size());
  for (const Setting& name : list.list(kMaxGroups)) named[name.choice(names)] = true;
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (named[index] || named.back()) indices.push_back(index);
  }
  return indices;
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

}  // namespace

std::vector<Group> read_groups(const Setting& document, const Scenario& scenario,
                               Attachments& attachments) {
  std::vector<Group> groups;
  std::uint32_t phones = 0;
  for (const Setting& table : document["group"].list(kMaxGroups)) {
    Group group = read_group(document, table, scenario, attachments);
    if (std::ranges::find(groups, group.name, &Group::name) != groups.end()) {
      table["name"].refuse("an earlier group has this name too");
    }
    group.first_phone = phones;
    phones += group.phones;
    if (phones > kMaxPhones) {
      table["phones"].refuse("takes the groups past the limit of " + counted(kMaxPhones, "phone"));
    }
    groups.push_back(std::move(group));
  }
  return groups;
}

ChannelEvent read_event(const Setting& table, const Scenario& scenario, Attachments& attachments) {
  ChannelEvent event{.loss =
                         read_channel(table, {"at_s", "for_s", "group"}, scenario, attachments)};
  event.at_s = table["at_s"].number({0, kLongestRunS});
  event.for_s = table["for_s"].number(Bounds::above(0, kLongestRunS));
  event.groups = read_group_list(table["group"], scenario.groups);
  return event;
}

void assume_channels_of(const Setting& document, const Setting& changed, Scenario& scenario,
                        Attachments& attachments) {
  const Scenario believed = with_thresholds_of(document, changed, scenario);
  const std::vector<Setting> tables = document["group"].list(kMaxGroups);
  for (Group& group : scenario.groups) {
    const auto table = std::ranges::find(tables, group.name,
                                         [](const Setting& one) { return one["name"].text(); });
    if (table == tables.end()) {
      document["group"].refuse("none is named " + in_quotes(group.name) +
                               ", so there is no channel to freeze for it");
    }
    group.assumed = read_group_channel(document, *table, believed, attachments);
  }
  scenario.assumption = Assumption::kFrozen;
}

}  // namespace layercast::inline scenario
