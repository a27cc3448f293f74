// The same kind of channel with one figure changed, for headrooms and curves.
#pragma once

#include <optional>

#include "core/channel/loss_model.h"
#include "core/timeline/timeline.h"

namespace layercast::inline planner {

// A chain's two states may be given either way round.
LossModel with_bad_state_worse(LossModel model);

// With fades as long, at this mean loss of its own. Nothing where the model cannot have that mean.
std::optional<LossModel> with_mean_loss(const LossModel& model, double loss);
// Nothing for a trace.
std::optional<double> least_mean_loss(const LossModel& model);

// The same mean loss, in fades that last `factor` times as long, or as short as its steps allow.
LossModel with_slower_process(LossModel model, double factor);
// Likewise in the traces of its modes. It changes only a model that has_own_bursts().
LossModel with_longer_fades(LossModel model, double factor);
bool has_own_bursts(const LossModel& model);

struct BurstsInTime {
  // 0 if the process has no such length.
  double ms = 0;
  // A model with bursts so long, unless with_longer_fades() stretches just those.
  std::optional<LossModel> model;
};
BurstsInTime bursts_in_time(const LossModel& model, const FrameTiming& frame);

// With all seats at that mean, under the delay profile that its phones meet.
LossModel at_sinr(LossModel model, double sinr_db);

}  // namespace layercast::inline planner
