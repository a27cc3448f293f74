#include "core/planner/evaluation/joint_failure.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {

double LayerResult::mean_of(std::span<const float> values) const {
  double sum = 0;
  for (std::size_t batch = 0; batch < batches.size(); ++batch) {
    sum += dot(batches[batch].weight, values.subspan(batch * kLanes, kLanes));
  }
  return sum / static_cast<double>(values.size());
}

JointFailure::JointFailure(std::span<const LayerResult> pilot) {
  for (std::size_t index = 0; index < pilot.size(); ++index) {
    const LayerResult& layer = pilot[index];
    if (!layer.is_sampled()) {
      unsampled_ = either(unsampled_, *layer.exact);
    } else {
      terms_.push_back(
          {index, layer.exact ? *layer.exact : layer.mean_of(layer.paths.failure)});
    }
  }
  std::ranges::stable_sort(terms_, std::greater(), &Term::failure);
  if (terms_.empty()) return;

  std::vector<float> earlier_decode(pilot[terms_.front().layer].paths.failure.size(), 1);
  std::vector<float> alone(earlier_decode.size());
  for (Term& term : terms_) {
    const LayerResult& layer = pilot[term.layer];
    const std::span<const float> control = layer.paths.control();
    for (std::size_t path = 0; path < alone.size(); ++path) {
      alone[path] = control[path] * earlier_decode[path];
      earlier_decode[path] *= 1 - layer.paths.failure[path];
    }
    if (!layer.exact) continue;
    const double sampled = layer.mean_of(control);
    term.unique = sampled > 0 ? static_cast<float>(layer.mean_of(alone) / sampled) : 1;
    guess_ += term.unique * term.failure;
    least_ = std::max(least_, term.failure);
  }
}

void JointFailure::add(std::span<const LayerResult> layers) {
  if (is_exact()) return;
  const std::span<const PathBatch> batches = layers[terms_.front().layer].batches;
  for (std::size_t batch = 0; batch < batches.size(); ++batch, ++batches_) {
    PerLane<float> fails{};
    PerLane<float> guessed{};
    PerLane<std::int32_t> least_spare;
    least_spare.fill(std::numeric_limits<std::int32_t>::max());
    for (const Term& term : terms_) {
      const PathOutcomes& paths = layers[term.layer].paths;
      const float* const failure = &paths.failure[batch * kLanes];
      const float* const control = &paths.control()[batch * kLanes];
      const std::int32_t* const spare = &paths.spare[batch * kLanes];
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        fails[lane] += failure[lane] * (1 - fails[lane]);
        guessed[lane] += term.unique * control[lane];
        least_spare[lane] = std::min(least_spare[lane], spare[lane]);
      }
    }

    std::int32_t nearest = least_spare.front();
    for (const std::int32_t spare : least_spare) nearest = std::min(nearest, spare);
    PerLane<float> is_nearest;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      fails[lane] -= guessed[lane];
      is_nearest[lane] = least_spare[lane] <= std::max(nearest, 0) ? 1 : 0;
    }
    const double correction = dot(batches[batch].weight, fails) / kLanes;
    sum_ += correction;
    sum_of_squares_ += correction * correction;
    nearest_weight_ += dot(batches[batch].weight, is_nearest) / dot(is_nearest, is_nearest);
  }
}

double JointFailure::mean() const {
  const double sampled = batches_ > 0 ? guess_ + sum_ / static_cast<double>(batches_) : guess_;
  return either(unsampled_, std::clamp(sampled, least_, 1.0));
}

double JointFailure::error() const {
  if (batches_ < 2) return 0;
  const auto count = static_cast<double>(batches_);
  return std::sqrt(std::max(sum_of_squares_ - sum_ * sum_ / count, 0.0) / (count - 1) / count);
}

double JointFailure::one_failure() const {
  const auto count = static_cast<double>(batches_);
  return batches_ > 0 ? nearest_weight_ / count / (count * kLanes) : 0;
}

}  // namespace layercast::inline planner
