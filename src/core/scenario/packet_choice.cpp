#include "core/scenario/packet_choice.h"

#include <algorithm>
#include <map>
#include <utility>

#include "core/channel/radio/propagation.h"
#include "core/scenario/layer_limit.h"
#include "core/scenario/schema/schema.h"

namespace layercast::inline scenario {
namespace {

// `coding.modes` is the caller's to renumber.
void keep_modes(const auto& stays, Scenario& scenario) {
  const auto thin = [&](auto& by_mode) {
    for (std::size_t mode = by_mode.size(); mode-- > 0;) {
      if (!stays(mode)) by_mode.erase(by_mode.begin() + mode);
    }
  };
  thin(scenario.modes);
  std::vector<double> code_rates;
  for (const Mode& mode : scenario.modes) code_rates.push_back(*mode.code_rate);
  const auto narrow = [&](std::shared_ptr<const Propagation>& its) {
    its = std::make_shared<const Propagation>(its->fading(), its->drift(), its->antennas(),
                                              code_rates, BandQuantiles(), its->spacing_khz());
  };
  for_each_channel(scenario, [&](LossModel& model) {
    thin(model.modes);
    if (has_trace_for_each_mode(model)) model.process = *model.modes.front().trace;
    if (model.modes.size() == 1) model.modes.front().trace.reset();
    if (!model.radio) return;
    thin(model.radio->thresholds_db);
    narrow(model.radio->propagation);
    std::ranges::for_each(model.radio->open_profiles, narrow);
  });
}

// Spots that were shared stay so.
void span_traces(Scenario& scenario) {
  std::map<std::pair<std::shared_ptr<const LossTrace>, double>, std::shared_ptr<const LossTrace>>
      known;
  const auto span_replay = [&](TraceReplay& replay) {
    for (std::shared_ptr<const LossTrace>& spot : replay.spots) {
      std::shared_ptr<const LossTrace>& spanned = known[{spot, replay.interval_ms}];
      if (!spanned) {
        spanned = std::make_shared<const LossTrace>(
            scenario.carrier->span.trace_of_packets(*spot, replay.interval_ms));
      }
      spot = spanned;
    }
  };
  for_each_channel(scenario, [&](LossModel& model) {
    if (auto* replay = std::get_if<TraceReplay>(&model.process)) span_replay(*replay);
    for (ModeLoss& mode : model.modes) {
      if (mode.trace) span_replay(*mode.trace);
    }
  });
}

Scenario in_shape(Scenario scenario, const PacketShape& shape) {
  const PacketChoice& choice = *scenario.packet_choice;
  take_shape(shape, scenario);
  for (std::size_t group = 0; group < choice.groups.size(); ++group) {
    scenario.groups[group].loss = choice.groups[group].loss;
    scenario.groups[group].assumed = choice.groups[group].assumed;
  }
  scenario.events = choice.events;
  scenario.assumption = choice.assumption;
  const auto stays = [&](std::size_t mode) {
    return mode == shape.only_mode.value_or(mode) && std::ranges::count(shape.too_small, mode) == 0;
  };
  if (shape.only_mode || !shape.too_small.empty()) keep_modes(stays, scenario);
  if (!shape.carrier.span.is_single()) span_traces(scenario);
  span_channels(scenario);
  if (choice.assumes_independent) assume_independent(scenario);
  return scenario;
}

bool is_within_layer_limit(const Scenario& scenario) {
  const std::vector<std::uint8_t>& given = scenario.coding.modes;
  const std::size_t largest =
      std::ranges::max_element(scenario.modes, {}, &Mode::packet_bytes) - scenario.modes.begin();
  for (std::size_t layer = 0; layer < scenario.video.layers(); ++layer) {
    if (!has_room_for_layer(scenario, given.empty() ? largest : given[layer], layer)) return false;
  }
  return true;
}

}  // namespace

void take_shape(const PacketShape& shape, Scenario& scenario) {
  scenario.carrier = shape.carrier;
  scenario.modes = shape.modes;
  scenario.packet_bytes = std::ranges::max(shape.modes, {}, &Mode::packet_bytes).packet_bytes;
  scenario.budget = shape.budget;
}

bool lacks_room_for_budget(const Scenario& shaped) {
  const std::shared_ptr<const PacketChoice>& choice = shaped.packet_choice;
  return choice && choice->has_budget && choice->standard.has_one_mode &&
         shaped.budget < choice->shapes.back().budget;
}

std::vector<Scenario> in_each_shape(const Scenario& scenario) {
  const std::vector<PacketShape>& shapes = scenario.packet_choice->shapes;
  std::vector<Scenario> all;
  for (const PacketShape& shape : shapes) {
    Scenario shaped = in_shape(scenario, shape);
    for (std::uint8_t& mode : shaped.coding.modes) {
      mode = shape.only_mode
                 ? 0
                 : std::ranges::find(shaped.modes, scenario.modes[mode].name, &Mode::name) -
                       shaped.modes.begin();
    }
    if (std::ranges::count(shaped.coding.modes, shaped.modes.size()) > 0) continue;
    if (!all.empty() && !shape.only_mode && all.back().modes.size() == shaped.modes.size()) {
      shaped.carrier->shorter = all.back().carrier->shorter;
      ShorterPackets& last =
          shaped.carrier->shorter.emplace_back(ShorterPackets{all.back().carrier->span});
      for (const Mode& mode : all.back().modes) last.packet_bytes.push_back(mode.packet_bytes);
    }
    if (is_within_layer_limit(shaped) || (all.empty() && &shape == &shapes.back()))
      all.push_back(std::move(shaped));
  }
  return all;
}

Scenario in_shorter_packets(Scenario scenario) {
  Carrier& carrier = *scenario.carrier;
  const ShorterPackets packets = std::move(carrier.shorter.back());
  carrier.shorter.pop_back();
  carrier.stated_budget = scenario.stated_budget();
  carrier.slots_per_s = scenario.stated(carrier.slots_per_s) / packets.span.subframes();
  carrier.span = packets.span;
  carrier.chosen = setting_for(packets.span);
  scenario.budget = carrier.stated_budget / packets.span.subframes();
  for (std::size_t mode = 0; mode < scenario.modes.size(); ++mode)
    scenario.modes[mode].packet_bytes = packets.packet_bytes[mode];
  scenario.packet_bytes = std::ranges::max(packets.packet_bytes);
  scenario.video.cap.reset();
  span_channels(scenario);
  return scenario;
}

void span_channels(Scenario& scenario) {
  if (!scenario.carrier) return;
  for_each_channel(scenario, [&](LossModel& model) {
    model.span = scenario.carrier->span;
    if (model.radio) model.radio->fit_to(model.span);
  });
}

}  // namespace layercast::inline scenario
