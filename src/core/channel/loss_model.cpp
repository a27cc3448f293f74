#include "core/channel/loss_model.h"

#include <algorithm>

namespace layercast::inline channel {
namespace {

LossRange range_of(const auto& process) { return process.loss; }

LossRange range_of(const GilbertElliott& chain) {
  const double loss = (chain.r * chain.loss_good + chain.p * chain.loss_bad) / (chain.p + chain.r);
  return {loss, loss};
}

LossRange range_of(const TraceReplay& replay) {
  return {replay.spots.front()->mean_loss(), replay.spots.back()->mean_loss()};
}

}  // namespace

const LossTrace& TraceReplay::spot_at(double placement) const {
  const auto spot = static_cast<std::size_t>(placement * static_cast<double>(spots.size()));
  return *spots[std::min(spot, spots.size() - 1)];
}

LossModel in_mode(const LossModel& model, std::size_t mode) {
  LossModel result = model;
  result.modes.clear();
  if (mode < model.modes.size()) {
    result.extra = model.modes[mode].extra;
    if (const auto& trace = model.modes[mode].trace) result.process = *trace;
  }
  return result;
}

LossRange loss_range(const LossModel& model) {
  return std::visit([](const auto& process) { return range_of(process); }, model.process);
}

LossModel without_bursts(const LossModel& model) {
  return {IndependentLoss{loss_range(model)}, model.corrupt};
}

}  // namespace layercast::inline channel
