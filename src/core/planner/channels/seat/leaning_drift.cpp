#include "core/planner/channels/seat/leaning_drift.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/portable_math.h"

namespace layercast::inline planner {
namespace {

// In steps. The last shift goes about as far as the rarity, less what fading is likely to do.
int shift_for(const Propagation& propagation, double rarity) {
  constexpr double kFadingAsVariance = 4;
  constexpr double kReach = 0.8;
  const double variance = propagation.drift().deviation_db * propagation.drift().deviation_db;
  const double share = propagation.fading() ? variance / (variance + kFadingAsVariance) : 1;
  const double deviations = std::sqrt(-2 * kReach * share * portable_log(rarity));
  return 1 +
         static_cast<int>(SlowDrift::kStepsInDeviation * deviations / (LeaningDrift::kShifts - 1));
}

}  // namespace

// The truth's chance of the steps over the mixture's (Veach's balance heuristic).
float LeaningDrift::StepSums::weight() const {
  constexpr double kVariance = SlowDrift::kStepsInDeviation * SlowDrift::kStepsInDeviation;
  double likelihoods = 1;
  for (int times = 1; times < kShifts; ++times)
    likelihoods += portable_exp(-times * (products + times * squares / 2.0) / kVariance);
  return static_cast<float>(kShifts / likelihoods);
}

LeaningDrift::LeaningDrift(const SeatLink& link, double block_ms, double rarity)
    : block_ms_(block_ms),
      spell_ms_(link.spell_ms()),
      shift_(shift_for(link.propagation(), rarity)) {
  for (int step = -SlowDrift::kMostSteps; step <= SlowDrift::kMostSteps; ++step)
    weights_.push_back(StepSums{step * shift_, shift_ * shift_}.weight());
}

// The squares of a block's parts add up to that of the shift.
int LeaningDrift::part_of_shift(double end_ms) const {
  const double length = std::min(end_ms, block_ms_) - std::max(end_ms - spell_ms_, 0.0);
  if (length >= block_ms_) return shift_;
  const double first = end_ms - std::floor(end_ms / spell_ms_) * spell_ms_;
  const double whole = std::floor((block_ms_ - first) / spell_ms_);
  const double last = block_ms_ - first - whole * spell_ms_;
  const double squares = first * first + whole * spell_ms_ * spell_ms_ + last * last;
  return static_cast<int>(shift_ * length / std::sqrt(squares));
}

int LeaningDrift::lower(int step, std::size_t lane, double end_ms) {
  const int part = part_of_shift(end_ms);
  step -= static_cast<int>(lane % kShifts) * part;
  StepSums& sums = sums_[lane];
  sums.products += step * part;
  sums.squares += part * part;
  ++sums.spells;
  sums.is_possible &= step >= -SlowDrift::kMostSteps;
  return std::max(step, -SlowDrift::kMostSteps);
}

void LeaningDrift::weigh(PerLane<float>& weights) {
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const StepSums sums = std::exchange(sums_[lane], {});
    if (!sums.is_possible) {
      weights[lane] = 0;
    } else if (sums.spells == 1 && sums.squares == shift_ * shift_) {
      weights[lane] *= weights_[sums.products / shift_ + SlowDrift::kMostSteps];
    } else {
      weights[lane] *= sums.weight();
    }
  }
}

}  // namespace layercast::inline planner
