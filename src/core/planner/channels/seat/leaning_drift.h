// Lowers the drift of a batch's lanes, so that rare failures show, and weights them back.
//
// The lanes take evenly spaced shifts in turn, of which the first is none. A block's spells share a
// shift by their lengths. Nothing here depends on the mode or on a lane's word, so the weights
// serve all modes, and multiply with those of the chains.
#pragma once

#include <cstdint>
#include <vector>

#include "core/channel/radio/seat_link.h"
#include "core/planner/sampling/lanes.h"

namespace layercast::inline planner {

class LeaningDrift {
 public:
  // No weight is higher.
  static constexpr int kShifts = 4;

  // `rarity` is about the chance of the failures that matter.
  LeaningDrift(const SeatLink& link, double block_ms, double rarity);

  // Of a step that was drawn plainly, for a spell that ends so long after the block's start.
  int lower(int step, std::size_t lane, double end_ms);
  // Multiplies by the weights of the steps since the last call.
  void weigh(PerLane<float>& weights);

 private:
  // Over a lane's spells, each with its step and its part of one shift.
  struct StepSums {
    float weight() const;

    std::int32_t products = 0;
    std::int32_t squares = 0;
    std::int32_t spells = 0;
    bool is_possible = true;
  };

  int part_of_shift(double end_ms) const;

  double block_ms_;
  double spell_ms_;
  int shift_;
  // Of a block in one spell, by its step from the lowest.
  std::vector<float> weights_;
  PerLane<StepSums> sums_{};
};

}  // namespace layercast::inline planner
