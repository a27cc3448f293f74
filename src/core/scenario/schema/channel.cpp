// The keys that describe a channel, in a [[group]] or an [[event]].
#include <algorithm>

#include "core/scenario/limits.h"
#include "core/scenario/schema/schema.h"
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
  table.allow_only({"p", "r", "loss_good", "loss_bad", "step_ms"});
  GilbertElliott chain{table["p"].number(kChance), table["r"].number(kChance)};
  if (table["loss_good"]) chain.loss_good = table["loss_good"].number(kChance);
  if (table["loss_bad"]) chain.loss_bad = table["loss_bad"].number(kChance);
  if (table["step_ms"]) chain.step_ms = table["step_ms"].number(kIntervalsMs);
  if (chain.p + chain.r == 0) table.refuse("with p and r both 0, it has no state to start in");
  return chain;
}

std::optional<LossProcess> read_process(const Setting& table, Attachments& attachments) {
  const std::optional<std::string_view> source = table.at_most_one_of(kLossSources);
  const std::optional<std::string_view> bursts = table.at_most_one_of(kBurstSources);
  if (!source && !bursts) return std::nullopt;
  if (source == "trace") return attachments.read_trace(table[*source]);
  if (source == "gilbert_elliott") return read_gilbert_elliott(table[*source]);
  if (!source) table[*bursts].refuse("needs loss beside it");

  const LossRange loss = read_loss_range(table["loss"]);
  if (bursts == "burst_packets") return read_slot_bursts(table[*bursts], loss);
  const double burst_ms = bursts ? table[*bursts].number({0, kLongestBurst}) : 0;
  if (burst_ms > 0) return TimedBursts{loss, burst_ms};
  return IndependentLoss{loss};
}

std::vector<ModeLoss> read_mode_losses(const Setting& table, const Scenario& scenario,
                                       Attachments& attachments) {
  const Setting losses = table["mode_loss"];
  const Setting traces = table["mode_trace"];
  if (!losses && !traces) return {};
  const std::vector<std::string_view> names = mode_names(losses ? losses : traces, scenario);
  losses.allow_only(names, "mode");
  traces.allow_only(names, "mode");
  std::vector<ModeLoss> modes;
  for (const std::string_view name : names) {
    ModeLoss& mode = modes.emplace_back();
    if (losses[name]) mode.extra.add(read_loss_range(losses[name]));
    if (traces[name]) mode.trace = attachments.read_trace(traces[name]);
  }
  return modes;
}

}  // namespace

bool has_trace_for_each_mode(const LossModel& model) {
  return !model.modes.empty() && std::ranges::all_of(model.modes, [](const ModeLoss& mode) {
    return mode.trace.has_value();
  });
}

std::vector<std::string> trace_sources(const LossModel& model) {
  std::vector<std::string> sources;
  const auto add = [&](const TraceReplay& replay) {
    for (const auto& spot : replay.spots) sources.push_back(spot->source());
  };
  const auto* own = std::get_if<TraceReplay>(&model.process);
  if (own != nullptr && !has_trace_for_each_mode(model)) add(*own);
  for (const ModeLoss& mode : model.modes) {
    if (mode.trace) add(*mode.trace);
  }
  return sources;
}

std::optional<SharedFades> read_shared_fades(const Setting& table) {
  if (!table) return std::nullopt;
  table.allow_only({"loss", "burst_ms"});
  const SharedFades fades{table["loss"].number(Bounds::below(0, 1)),
                          table["burst_ms"].number({kIntervalsMs.low, kLongestBurst})};
  return fades.loss > 0 ? std::optional(fades) : std::nullopt;
}

LossModel read_channel(const Setting& table, std::vector<std::string_view> other_keys,
                       const Scenario& scenario, Attachments& attachments) {
  other_keys.insert(other_keys.end(),
                    {"loss", "burst_ms", "burst_packets", "gilbert_elliott", "trace", "corrupt",
                     "shared_fades", "mode_loss", "mode_trace"});
  table.allow_only(other_keys);
  const std::optional<LossProcess> process = read_process(table, attachments);
  LossModel model{.process = process.value_or(IndependentLoss{}),
                  .corrupt = table["corrupt"] ? table["corrupt"].number(kChance) : 0,
                  .group_fades = read_shared_fades(table["shared_fades"]),
                  .modes = read_mode_losses(table, scenario, attachments),
                  .radio = read_radio_link(table, scenario, attachments)};
  if (model.radio) {
    model.modes.resize(scenario.modes.size());
    return model;
  }

  if (const Setting traces = table["mode_trace"]) {
    const std::optional<std::string_view> source = table.at_most_one_of(kLossSources);
    for (std::size_t mode = 0; mode < model.modes.size(); ++mode) {
      if (!source && !model.modes[mode].trace) {
        traces[scenario.modes[mode].name].refuse("is missing, and no " + one_of(kLossSources) +
                                                 " stands in for it");
      }
    }
    if (has_trace_for_each_mode(model)) {
      if (source) table[*source].refuse("has no effect, because every mode has its own trace");
      model.process = *model.modes.front().trace;
    }
  } else if (!process && !table["shared_fades"] && !table["mode_loss"] && !table["corrupt"]) {
    table.refuse("needs " + one_of(kLossSources));
  }
  return model;
}

}  // namespace layercast::inline scenario
