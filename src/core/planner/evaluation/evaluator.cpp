#include "core/planner/evaluation/evaluator.h"

#include <algorithm>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// No plan turns on how such a failure overlaps with the others.
constexpr double kNegligible = 1e-10;

bool is_known(const LayerResult& result) {
  return result.exact && (!result.layer->is_sparse() || *result.exact == 1 ||
                          result.layer->allocation.source_packets == 0);
}

bool matters(const LayerResult& result) {
  return !is_known(result) || *result.exact > kNegligible;
}

}  // namespace

Evaluator::Evaluator(const UsedSlots& slots, const PhoneModel& phone, const Sampling& sampling)
    : slots_(&slots),
      phone_(phone),
      sparse_(sampling.sparse),
      paths_(slots, {PathMix::leaning(phone, sampling.rarity)}, sampling.batches, sampling.key) {}

std::vector<LayerResult> Evaluator::results(std::span<const PlacedLayer> layers) {
  std::vector<LayerResult> results = exact_results(layers);
  sample(results);
  return results;
}

std::vector<LayerResult> Evaluator::exact_results(std::span<const PlacedLayer> layers) const {
  std::vector<LayerResult> results;
  for (const PlacedLayer& layer : layers) {
    const PhoneChannel channel(phone_, layer.allocation.mode);
    const auto blurs = [&](std::uint32_t slot) { return channel.blurs(*slots_, slot); };
    results.push_back({&layer, channel.blur > 0
                                   ? exact_failure(channel, *slots_, layer.without(blurs))
                                   : exact_failure(channel, *slots_, layer)});
  }
  return results;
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
  JointFailure joint(results);
  joint.add(results);
  return {std::min(joint.mean(), union_bound(results)), joint.error() + joint.one_failure(),
          joint.is_exact() ? certainty_of_recursion(results) : Certainty::kSampled};
}

Certainty certainty_of_recursion(std::span<const LayerResult> results) {
  const auto rests_on_law = [](const LayerResult& result) {
    return result.layer->allocation.code.shuffled && result.exact > kSmallChance;
  };
  return std::ranges::any_of(results, rests_on_law) ? Certainty::kBound : Certainty::kExact;
}

double union_bound(std::span<const LayerResult> results) {
  double sum = 0;
  for (const LayerResult& result : results) sum += is_known(result) ? *result.exact : 1;
  return std::min(sum, 1.0);
}

}  // namespace layercast::inline planner
