#include "core/channel/loss_model.h"

namespace layercast::inline channel {
namespace {

LossRange range_of(const auto& process) { return process.loss; }

LossRange range_of(const GilbertElliott& chain) {
  const double loss = (chain.r * chain.loss_good + chain.p * chain.loss_bad) / (chain.p + chain.r);
  return {loss, loss};
}

LossRange range_of(const TraceReplay& replay) {
  return {replay.trace->mean_loss(), replay.trace->mean_loss()};
}

}  // namespace

LossRange loss_range(const LossModel& model) {
  return std::visit([](const auto& process) { return range_of(process); }, model.process);
}

LossModel without_bursts(const LossModel& model) {
  return {IndependentLoss{loss_range(model)}, model.corrupt};
}

}  // namespace layercast::inline channel
