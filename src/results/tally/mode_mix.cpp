#include "results/tally/mode_mix.h"

namespace layercast::inline results {

void ModeMix::add(const Allocation& allocation) {
  for (const LayerAllocation& layer : allocation.layers) {
    if (layer.packets > 0) slots_by_mode_[layer.mode] += layer.packets;
  }
}

double ModeMix::mean_loss(const LossModel& model, double placement) const {
  if ((model.modes.empty() && !model.radio) || slots_by_mode_.empty())
    return channel::mean_loss(model, placement);
  double lost = 0;
  double sent = 0;
  for (const auto& [mode, slots] : slots_by_mode_) {
    lost += slots * channel::mean_loss(in_mode(model, mode), placement);
    sent += slots;
  }
  return lost / sent;
}

}  // namespace layercast::inline results
