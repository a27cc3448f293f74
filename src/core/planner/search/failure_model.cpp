#include "core/planner/search/failure_model.h"

#include <algorithm>
#include <array>

#include "core/planner/probability/chance.h"
#include "core/planner/search/bisection.h"

namespace layercast::inline planner {

double soft_maximum(std::span<const double> values, double sharpness) {
  constexpr double kNegligible = -30;
  const double largest = std::ranges::max(values);
  double sum = 0;
  for (const double value : values) {
    const double exponent = sharpness * (value - largest);
    if (exponent > kNegligible) sum += exponent == 0 ? 1 : portable_exp(exponent);
  }
  return sum == 1 ? largest : largest + portable_log(sum) / sharpness;
}

FailureModel::FailureModel(std::size_t first, std::span<const Sensitivity> layers, double failure) {
  constexpr double kHighestOrder = 12;
  constexpr int kHalvings = 8;
  std::vector<double> hazards;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    if (layers[index].failure == 0) continue;
    terms_.push_back({first + index, log_hazard(layers[index].failure), layers[index].decay});
    hazards.push_back(terms_.back().log_hazard);
  }
  if (terms_.empty()) return;
  const double joint = std::max(log_hazard(failure), std::ranges::max(hazards));
  order_ = largest_for_which(1, kHighestOrder, kHalvings,
                             [&](double order) { return soft_maximum(hazards, order) > joint; });

  // The copula alone would give a layer the share (hazard / joint)^m of the slope. The measured
  // share is believed while it moves the layer's line by no more than a nat or so.
  for (std::size_t index = 0; index < terms_.size(); ++index) {
    const double log_share = hazards[index] - joint;
    const double pivotal = std::max(layers[terms_[index].layer - first].pivotal, kSmallChance);
    const double correction = portable_log(pivotal) + (1 - order_) * log_share;
    hazards[index] += std::clamp(correction, -1.0, 1.5 * order_ - 1) / order_;
  }
  const double excess = soft_maximum(hazards, order_) - joint;
  for (std::size_t index = 0; index < terms_.size(); ++index) {
    terms_[index].log_hazard = hazards[index] - excess;
  }
}

double FailureModel::failure(std::span<const double> more) const {
  constexpr double kLikely = -3;
  if (terms_.empty()) return 0;
  std::array<double, kMaxLayers> hazards;
  for (std::size_t index = 0; index < terms_.size(); ++index) {
    hazards[index] = terms_[index].log_hazard - terms_[index].decay * more[terms_[index].layer];
  }
  // The hazard itself stands in for a high chance, whose slope would vanish just where it is
  // needed.
  const double joint = soft_maximum(std::span(hazards).first(terms_.size()), order_);
  return joint < kLikely ? failure_for(joint)
                         : failure_for(kLikely) * portable_exp(std::min(joint - kLikely, 100.0));
}

}  // namespace layercast::inline planner
