#include "core/planner/evaluation/joint_failure.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace layercast::inline planner {

double LayerResult::mean_of(std::span<const float> values) const {
  double sum = 0;
  for (std::size_t batch = 0; batch < batches.size(); ++batch) {
    sum += dot(batches[batch].weight, values.subspan(batch * kLanes, kLanes));
  }
  return sum / static_cast<double>(values.size());
}

JointFailure::JointFailure(std::span<const LayerResult> pilot) : unique_(pilot.size()) {
  std::vector<std::pair<double, std::size_t>> ranked;
  for (std::size_t index = 0; index < pilot.size(); ++index) {
    const LayerResult& layer = pilot[index];
    if (layer.is_sampled()) {
      ranked.emplace_back(layer.exact ? -*layer.exact : -layer.mean_of(layer.paths.failure), index);
    } else {
      unsampled_ = either(unsampled_, *layer.exact);
    }
  }
  if (ranked.empty()) return;
  std::ranges::sort(ranked);

  std::vector<float> earlier_decode(pilot[ranked.front().second].paths.failure.size(), 1);
  std::vector<float> alone(earlier_decode.size());
  for (const auto& [order, index] : ranked) {
    const LayerResult& layer = pilot[index];
    const std::span<const float> control = layer.paths.control();
    for (std::size_t path = 0; path < alone.size(); ++path) {
      alone[path] = control[path] * earlier_decode[path];
      earlier_decode[path] *= 1 - layer.paths.failure[path];
    }
    if (!layer.exact) continue;
    const double sampled = layer.mean_of(control);
    unique_[index] = sampled > 0 ? static_cast<float>(layer.mean_of(alone) / sampled) : 1;
    guess_ += unique_[index] * *layer.exact;
    least_ = std::max(least_, *layer.exact);
  }
}

JointFailure::OnBatch JointFailure::on_batch(std::span<const LayerResult> layers,
                                             std::size_t batch) const {
  const auto sampled = std::ranges::find_if(layers, &LayerResult::is_sampled);
  if (sampled == layers.end()) return {};
  PerLane<float> fails{};
  PerLane<float> is_nearest;
  in_widest_vectors([&](auto /*width*/) {
    PerLane<float> guessed{};
    PerLane<std::int32_t> least_spare;
    least_spare.fill(std::numeric_limits<std::int32_t>::max());
    for (std::size_t index = 0; index < layers.size(); ++index) {
      if (!layers[index].is_sampled()) continue;
      const PathOutcomes& paths = layers[index].paths;
      const float unique = unique_.empty() ? 0 : unique_[index];
      const float* const failure = &paths.failure[batch * kLanes];
      const float* const control = &paths.control()[batch * kLanes];
      const std::int32_t* const spare = &paths.spare[batch * kLanes];
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        fails[lane] += failure[lane] * (1 - fails[lane]);
        guessed[lane] += unique * control[lane];
        least_spare[lane] = std::min(least_spare[lane], spare[lane]);
      }
    }
    std::int32_t nearest = least_spare.front();
    for (const std::int32_t spare : least_spare) nearest = std::min(nearest, spare);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      fails[lane] -= guessed[lane];
      is_nearest[lane] = least_spare[lane] <= std::max(nearest, 0) ? 1 : 0;
    }
  });
  const PerLane<float>& weights = sampled->batches[batch].weight;
  return {(1 - unsampled_) * dot(weights, fails) / kLanes,
          dot(weights, is_nearest) / dot(is_nearest, is_nearest)};
}

}  // namespace layercast::inline planner
