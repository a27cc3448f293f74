// How a given allocation fares when the channels are not what it was made for. No search is run.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/coding/plan.h"
#include "core/planner/prediction.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// The same kind of channel, with fades as long, for a phone with this mean loss. Nothing for a
// trace, or where the model cannot have that mean.
std::optional<LossModel> with_mean_loss(const LossModel& model, double loss);

// The same mean loss, in fades that last `factor` >= 1 times as long. Nothing without fades.
std::optional<LossModel> with_longer_fades(const LossModel& model, double factor);

// A headroom of this many times longer fades means: at least this many.
inline constexpr double kLongestFadesTried = 16;

// How much worse a group's channel may get, in one way at a time, before its worst judged phone
// reaches the target less often than the promise. Each is good to about a twentieth, and is
// nothing if the group is promised nothing or its channel cannot be changed in that way.
struct Headroom {
  // What may be added to the mean loss. 0 if the phone is below the promise already.
  std::optional<double> loss;
  // The factor by which fades may grow. 1 if the phone is below the promise already.
  std::optional<double> fades;
};

// For each group.
std::vector<Headroom> headroom(const Scenario& scenario, const Allocation& allocation);

struct QualityAtLoss {
  double loss = 0;
  Reach reach;  // Its mean_kbps() gives the bitrate.
};

// For a phone with this kind of channel at each of `losses` that with_mean_loss() can give it.
std::vector<QualityAtLoss> quality_by_loss(const Scenario& scenario, const LossModel& model,
                                           const Allocation& allocation,
                                           std::span<const double> losses);

}  // namespace layercast::inline planner
