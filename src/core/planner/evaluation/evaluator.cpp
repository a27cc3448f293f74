#include "core/planner/evaluation/evaluator.h"

#include <algorithm>
#include <cmath>

#include "core/planner/probability/estimate.h"

namespace layercast::inline planner {
namespace {

// No plan turns on how such a failure overlaps with the others.
constexpr double kNegligible = 1e-10;

bool is_known(const LayerResult& result) {
  return result.exact && (!result.layer->is_sparse() || *result.exact == 1 ||
                          result.layer->allocation.source_packets == 0);
}

bool matters(const LayerResult& result) { return !is_known(result) || *result.exact > kNegligible; }

}  // namespace

Evaluator::Evaluator(const UsedSlots& slots, const PhoneModel& phone, const Sampling& sampling,
                     std::span<const PlacedLayer> asked)
    : slots_(&slots),
      phone_(phone),
      sparse_(sampling.sparse),
      paths_(slots, {PathMix::leaning(phone, sampling.rarity, asked)}, sampling.batches,
             sampling.key) {}

std::vector<LayerResult> Evaluator::results(std::span<const PlacedLayer> layers) {
  std::vector<LayerResult> results = exact_results(layers);
  sample(results);
  return results;
}

std::vector<LayerResult> Evaluator::exact_results(std::span<const PlacedLayer> layers) const {
  std::vector<LayerResult> results;
  for (const PlacedLayer& layer : layers) results.push_back({&layer});
  solve(results);
  return results;
}

void Evaluator::solve(std::span<LayerResult> results) const {
  for (LayerResult& result : results) {
    const PlacedLayer& layer = *result.layer;
    const PhoneChannel channel(phone_, layer.allocation.mode);
    const auto blurs = [&](std::uint32_t slot) { return channel.blurs(*slots_, slot); };
    result.exact = channel.blur > 0 ? exact_failure(channel, *slots_, layer.without(blurs))
                                    : exact_failure(channel, *slots_, layer);
  }
}

void Evaluator::sample(std::span<LayerResult> results) {
  const bool is_alone = std::ranges::count_if(results, matters) == 1;
  for (LayerResult& result : results) {
    const std::uint8_t mode = result.layer->allocation.mode;
    if (!matters(result) || (is_known(result) && (is_alone || *result.exact == 1 ||
                                                  PhoneChannel(phone_, mode).is_memoryless()))) {
      continue;
    }
    result.batches = paths_.in_mode(mode);
    result.paths = PathOutcomes(result.batches, *result.layer, sparse_);
  }
}

Odds Evaluator::odds_of(std::span<const LayerResult> results) {
  const JointFailure joint(results);
  std::size_t batches = 0;
  for (const LayerResult& result : results) batches = std::max(batches, result.batches.size());
  Rounds rounds(batches);
  double one_failure = 0;
  for (std::size_t batch = 0; batch < batches; ++batch) {
    const auto [correction, nearest_weight] = joint.on_batch(results, batch);
    rounds.add(batch, correction / batches);
    one_failure += nearest_weight / batches / batches / kLanes;
  }
  const Estimate found = rounds.estimate(one_failure);
  return {std::min(std::max(joint.guess() + found.mean, joint.least()), union_bound(results)),
          std::sqrt(found.variance) + one_failure, certainty_of(results)};
}

Certainty certainty_of(std::span<const LayerResult> results) {
  if (std::ranges::any_of(results, &LayerResult::is_sampled)) return Certainty::kSampled;
  const auto rests_on_law = [](const LayerResult& result) {
    return result.layer->allocation.has_count_law() && result.exact > kSmallChance;
  };
  return std::ranges::any_of(results, rests_on_law) ? Certainty::kBound : Certainty::kExact;
}

double union_bound(std::span<const LayerResult> results) {
  double sum = 0;
  for (const LayerResult& result : results) sum += is_known(result) ? *result.exact : 1;
  return std::min(sum, 1.0);
}

}  // namespace layercast::inline planner
