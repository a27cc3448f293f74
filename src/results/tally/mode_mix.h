// How much of the air each transmission mode takes, which decides what a phone loses on average.
#pragma once

#include <map>

#include "core/channel/loss_model.h"
#include "core/coding/plan.h"

namespace layercast::inline results {

class ModeMix {
 public:
  void add(const Allocation& allocation);

  // Over the slots that were added. Without any, it leaves out what the modes add.
  double mean_loss(const LossModel& model, double placement) const;

 private:
  std::map<std::size_t, double> slots_by_mode_;
};

}  // namespace layercast::inline results
