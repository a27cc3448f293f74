// The [[group]] tables.
#include <algorithm>

#include "core/scenario/limits.h"
#include "core/scenario/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr double kLongestBurst = 1e9;

LossRange read_loss_range(const Setting& loss) {
  const std::vector<Setting> ends = loss.list(2);
  const LossRange range{ends.front().number(kChance), ends.back().number(kChance)};
  if (range.best > range.worst) loss.refuse("must give the smaller loss first");
  return range;
}

SlotBursts read_slot_bursts(const Setting& burst_packets, LossRange loss) {
  const double length = burst_packets.number({1, kLongestBurst});
  // A gap between two bursts lasts (1 - loss) / loss times as long as a burst, and at least a slot.
  constexpr double kRounding = 1e-12;
  if (loss.worst > length / (length + 1) + kRounding) {
    burst_packets.refuse("bursts of " + to_text(length) + " packets can lose at most " +
                         to_text(length / (length + 1)) + " of the slots, but loss is " +
                         to_text(loss.worst) + "; make the bursts longer");
  }
  return {loss, length};
}

GilbertElliott read_gilbert_elliott(const Setting& table) {
  table.allow_only({"p", "r", "loss_good", "loss_bad"});
  GilbertElliott chain{table["p"].number(kChance), table["r"].number(kChance)};
  if (table["loss_good"]) chain.loss_good = table["loss_good"].number(kChance);
  if (table["loss_bad"]) chain.loss_bad = table["loss_bad"].number(kChance);
  if (chain.p + chain.r == 0) table.refuse("with p and r both 0, it has no state to start in");
  return chain;
}

TraceReplay read_replay(const Setting& table, Attachments& attachments) {
  auto trace = std::make_shared<const LossTrace>(attachments.read_trace(table));
  const Setting interval = table["interval_ms"];
  if (!interval) interval.refuse("is missing; give the time between the trace's packets");
  return {{std::move(trace)}, interval.number({kMinIntervalMs, kMaxIntervalMs})};
}

LossModel read_process(const Setting& group, Attachments& attachments) {
  const std::optional<std::string_view> source = group.at_most_one_of(kLossSources);
  const std::optional<std::string_view> bursts = group.at_most_one_of(kBurstSources);
  if (!source) group.refuse("needs " + one_of(kLossSources));
  if (source == "trace") return {read_replay(group[*source], attachments)};
  if (source == "gilbert_elliott") return {read_gilbert_elliott(group[*source])};

  const LossRange loss = read_loss_range(group["loss"]);
  if (bursts == "burst_packets") return {read_slot_bursts(group[*bursts], loss)};
  const double burst_ms = bursts ? group[*bursts].number({0, kLongestBurst}) : 0;
  if (burst_ms > 0) return {TimedBursts{loss, burst_ms}};
  return {IndependentLoss{loss}};
}

Group read_group(const Setting& table, const Video& video, Attachments& attachments) {
  table.allow_only({"name", "phones", "target_layer", "coverage", "loss", "burst_ms",
                    "burst_packets", "gilbert_elliott", "trace", "corrupt"});
  Group group{.name = read_name(table["name"]),
              .phones = table["phones"].whole(1, kMaxPhones),
              .target_layer = table["target_layer"].whole(0, video.layers())};
  if (group.name.empty()) table["name"].refuse("is empty");
  if (table["coverage"]) group.coverage = table["coverage"].number(Bounds::above(0, 1));
  group.loss = read_process(table, attachments);
  if (table["corrupt"]) group.loss.corrupt = table["corrupt"].number(kChance);
  return group;
}

}  // namespace

std::vector<Group> read_groups(const Setting& tables, const Scenario& scenario,
                               Attachments& attachments) {
  std::vector<Group> groups;
  std::uint32_t phones = 0;
  std::size_t trace_packets = 0;
  for (const Setting& table : tables.list(kMaxGroups)) {
    Group group = read_group(table, scenario.video, attachments);
    if (std::ranges::find(groups, group.name, &Group::name) != groups.end()) {
      table["name"].refuse("an earlier group has this name too");
    }
    group.first_phone = phones;
    phones += group.phones;
    if (phones > kMaxPhones) {
      table["phones"].refuse("takes the groups past the limit of " + counted(kMaxPhones, "phone"));
    }
    if (const auto* replay = std::get_if<TraceReplay>(&group.loss.process)) {
      trace_packets += replay->spots.front()->packets();
    }
    if (trace_packets > kMaxTracePackets) {
      table["trace"].refuse("takes the groups' traces past the limit of " +
                            counted(kMaxTracePackets, "packet"));
    }
    groups.push_back(std::move(group));
  }
  return groups;
}

}  // namespace layercast::inline scenario
