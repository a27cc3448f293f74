#include "core/channel/loss_model.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/base/random.h"
#include "core/channel/radio/seat_link.h"
#include "core/channel/two_state_chain.h"

namespace layercast::inline channel {
namespace {

double loss_at(const auto& process, double placement) { return process.loss.at(placement); }

double loss_at(const GilbertElliott& chain, double /*placement*/) {
  return (chain.r * chain.loss_good + chain.p * chain.loss_bad) / (chain.p + chain.r);
}

double loss_at(const TraceReplay& replay, double placement) {
  return replay.spot_at(placement).mean_loss();
}

// Of two independent ways to lose a packet. It is exact where one of them loses none.
double either(double one, double other) { return one + other * (1 - one); }

// The independent loss of a subframe with which the best and the worst phone lose as many packets.
LossRange independent_range(const LossModel& model) {
  return {model.span.loss_of_subframe(packet_loss(model, 0)),
          model.span.loss_of_subframe(packet_loss(model, 1))};
}

}  // namespace

void StackedLoss::add(LossRange range) {
  if (range.best > 0 || range.worst > 0) ranges_.push_back(range);
}

void StackedLoss::add(const StackedLoss& more) {
  ranges_.insert(ranges_.end(), more.ranges_.begin(), more.ranges_.end());
}

void StackedLoss::narrow(double from, double to) {
  for (LossRange& range : ranges_) range.narrow(from, to);
}

double StackedLoss::at(double placement) const {
  double loss = 0;
  for (const LossRange range : ranges_) loss = either(loss, range.at(placement));
  return loss;
}

LossRange StackedLoss::ends() const {
  LossRange both;
  for (const LossRange range : ranges_)
    both = {either(both.best, range.best), either(both.worst, range.worst)};
  return both;
}

std::size_t TraceReplay::index_at(double placement) const {
  const auto spot = static_cast<std::size_t>(placement * static_cast<double>(spots.size()));
  return std::min(spot, spots.size() - 1);
}

LossModel in_mode(const LossModel& model, std::size_t mode) {
  LossModel result = model;
  result.modes.clear();
  if (result.radio && mode < result.radio->thresholds_db.size()) {
    result.radio->thresholds_db = {result.radio->thresholds_db[mode]};
    result.radio->first_mode += mode;
  }
  if (mode < model.modes.size()) {
    result.extra = model.modes[mode].extra;
    if (const auto& trace = model.modes[mode].trace) result.process = *trace;
  }
  return result;
}

std::vector<LossModel> under_each_profile(const LossModel& model) {
  if (!model.radio || model.radio->open_profiles.empty()) return {model};
  std::vector<LossModel> all;
  RadioLink radio = *model.radio;
  for (const auto& propagation : std::exchange(radio.open_profiles, {})) {
    radio.propagation = propagation;
    all.emplace_back(model).radio = radio;
  }
  return all;
}

LossModel as_met(LossModel model) {
  if (model.radio) model.radio->open_profiles.clear();
  return model;
}

std::optional<DelayProfile> profile_met(const LossModel& model) {
  const std::optional<Fading> fading =
      model.radio ? model.radio->propagation->fading() : std::nullopt;
  return fading ? std::optional(fading->profile) : std::nullopt;
}

std::vector<double> spot_edges(const LossModel& model) {
  std::set<double> edges{1};
  const auto add = [&](const TraceReplay& replay) {
    for (std::size_t spot = 1; spot < replay.spots.size(); ++spot)
      edges.insert(static_cast<double>(spot) / static_cast<double>(replay.spots.size()));
  };
  if (const auto* replay = std::get_if<TraceReplay>(&model.process)) add(*replay);
  for (const ModeLoss& mode : model.modes) {
    if (mode.trace) add(*mode.trace);
  }
  return {edges.begin(), edges.end()};
}

double placement(std::uint64_t seed, std::uint32_t phone) {
  return Random(Stream::kPlacement, {seed, phone}).uniform();
}

double mean_loss(const LossModel& model, double placement) {
  double loss =
      std::visit([&](const auto& kind) { return loss_at(kind, placement); }, model.process);
  for (const auto& fades : {model.group_fades, model.cell_fades}) {
    if (fades) loss = either(loss, fades->loss);
  }
  if (const std::optional<RadioLink>& radio = model.radio)
    loss = either(loss, SeatLink(*radio, placement, radio->sturdiest_mode()).mean_loss());
  return either(loss, model.extra.at(placement));
}

double packet_loss(const LossModel& model, double placement) {
  const PacketSpan& span = model.span;
  if (span.is_single()) return mean_loss(model, placement);
  const std::optional<TwoStateChain> own = chain_of(model.process, placement, span);
  double loss = own ? own->mean_loss() : mean_loss({model.process}, placement);
  for (const auto& fades : {model.group_fades, model.cell_fades}) {
    if (fades) loss = either(loss, chain_of(fades->process(), 0, span)->mean_loss());
  }
  if (const std::optional<RadioLink>& radio = model.radio)
    loss = either(loss, SeatLink(*radio, placement, radio->sturdiest_mode()).packet_loss(span));
  return either(loss, span.loss_of_packet(model.extra.at(placement)));
}

LossRange loss_range(const LossModel& model) { return {mean_loss(model, 0), mean_loss(model, 1)}; }

LossModel with_ranges_between(LossModel model, double from, double to) {
  std::visit(
      [&](auto& process) {
        if constexpr (requires { process.loss; }) process.loss.narrow(from, to);
      },
      model.process);
  model.extra.narrow(from, to);
  for (ModeLoss& mode : model.modes) mode.extra.narrow(from, to);
  return model;
}

LossModel without_bursts(const LossModel& model) {
  // Losses are not linear in the SINR, nor in stacked ranges, so no range can stand for them.
  LossModel rest = model;
  rest.radio.reset();
  rest.extra = {};
  LossModel plain{IndependentLoss{independent_range(rest)}, model.corrupt};
  plain.span = model.span;
  plain.extra = model.extra;
  plain.radio = model.radio;
  if (plain.radio) plain.radio->is_independent = true;
  plain.modes = model.modes;
  if (std::ranges::none_of(model.modes,
                           [](const ModeLoss& mode) { return mode.trace.has_value(); })) {
    return plain;
  }
  // The modes have no process in common, so each takes all of its loss as extra.
  plain.process = IndependentLoss{};
  for (std::size_t mode = 0; mode < model.modes.size(); ++mode) {
    plain.modes[mode] = {};
    plain.modes[mode].extra.add(independent_range(in_mode(model, mode)));
  }
  return plain;
}

}  // namespace layercast::inline channel
