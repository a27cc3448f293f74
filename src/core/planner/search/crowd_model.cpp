#include "core/planner/search/crowd_model.h"

#include <algorithm>
#include <cmath>

#include "core/base/portable_math.h"

namespace layercast::inline planner {

CrowdModel::CrowdModel(Crowd& crowd, std::span<const PlacedLayer> layers, const Worth& worth,
                       std::span<const double> least, std::span<const double> most) {
  constexpr float kSettled = 1e-5F;
  const std::vector<PathOutcomes> outcomes = crowd.outcomes(layers);
  const std::size_t paths = outcomes.front().spare.size();
  for (std::size_t index = 0; index < layers.size(); ++index) {
    const PathOutcomes& outcome = outcomes[index];
    Layer& layer = layers_.emplace_back(Layer{layers[index].allocation,
                                              {outcome.spare.begin(), outcome.spare.end()},
                                              crowd.heard_share(layers[index].allocation.mode),
                                              outcome.failure,
                                              std::vector<float>(paths)});
    for (std::size_t path = 0; path < paths; ++path) {
      layer.singular[path] = layer.spare[path] < 0 ? 0 : layer.singular[path];
      layer.worth[path] = worth[index][path / kWordLanes];
    }
  }
  paths_ = static_cast<double>(paths);

  find_worth(least);
  const std::vector<float> at_least = got_;
  find_worth(most);
  std::vector<std::uint32_t> open;
  for (std::uint32_t path = 0; path < paths; ++path) {
    if (got_[path] - at_least[path] > kSettled) {
      open.push_back(path);
    } else {
      settled_ += got_[path];
    }
  }
  for (Layer& layer : layers_) layer.keep_only(open);
}

void CrowdModel::Layer::keep_only(std::span<const std::uint32_t> paths) {
  for (std::vector<float>* values : {&spare, &heard_share, &singular, &worth}) {
    for (std::size_t kept = 0; kept < paths.size(); ++kept)
      (*values)[kept] = (*values)[paths[kept]];
    values->resize(paths.size());
  }
  successes.clear();
}

// What a path then has to spare is taken as uniform, with the mean and variance of a binomial.
std::vector<float> CrowdModel::Layer::success_with(double packets) const {
  // So many packets' worth of belief goes to the share that a path heard of all slots.
  constexpr float kPrior = 32;
  std::vector<float> success(spare.size(), packets < allocation.source_packets ? 0 : 1);
  if (packets < allocation.source_packets || allocation.source_packets == 0) return success;
  const auto sources = static_cast<float>(allocation.source_packets);
  const auto more = static_cast<float>(packets - allocation.packets);
  const float prior = more >= 0 ? kPrior : 0;
  const float per_packet = 1 / (allocation.packets + prior);
  const auto draws = static_cast<float>(more >= 0 ? more : -more * packets / allocation.packets);
  const auto singular_factor = static_cast<float>(
      allocation.code.density < 1 ? portable_exp(std::min(-more * allocation.code.density, 20.0))
                                  : 1);
  in_widest_vectors([&](auto /*width*/) {
    for (std::size_t path = 0; path < success.size(); ++path) {
      const float share = (spare[path] + sources + prior * heard_share[path]) * per_packet;
      const float width = std::sqrt(1 + 12 * draws * share * std::max(1 - share, 0.0F));
      const float enough = 0.5F + (spare[path] + more * share + 0.5F) / width;
      success[path] = std::min(std::max(enough, 0.0F), 1.0F) *
                      std::max(1 - singular[path] * singular_factor, 0.0F);
    }
  });
  return success;
}

void CrowdModel::find_worth(std::span<const double> packets) {
  got_.assign(layers_.front().spare.size(), 0);
  for (std::size_t index = layers_.size(); index-- > 0;) {
    Layer& layer = layers_[index];
    const auto [known, is_new] = layer.successes.try_emplace(packets[index]);
    if (is_new) known->second = layer.success_with(packets[index]);
    const std::vector<float>& success = known->second;
    in_widest_vectors([&](auto /*width*/) {
      for (std::size_t path = 0; path < got_.size(); ++path) {
        got_[path] = success[path] * (layer.worth[path] + got_[path]);
      }
    });
  }
}

double CrowdModel::missed(std::span<const double> packets) {
  find_worth(packets);
  ones_.resize(got_.size(), 1);
  return 1 - (settled_ + dot(got_, ones_)) / paths_;
}

}  // namespace layercast::inline planner
