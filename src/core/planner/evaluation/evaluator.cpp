#include "core/planner/evaluation/evaluator.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

double sum_of(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

// The mean weight of the paths that fail, or else of those that come nearest to it.
double nearest_weight(const PathBatch& batch, std::span<const PathOutcomes> layers) {
  PerLane<std::int32_t> spare = layers.front().spare;
  for (const PathOutcomes& layer : layers)
    std::ranges::transform(spare, layer.spare, spare.begin(), std::ranges::min);
  const std::int32_t nearest = std::max(std::ranges::min(spare), 0);
  PerLane<float> is_nearest;
  for (std::size_t lane = 0; lane < kLanes; ++lane)
    is_nearest[lane] = spare[lane] <= nearest ? 1 : 0;
  return dot(batch.weight, is_nearest) / dot(is_nearest, is_nearest);
}

}  // namespace

double Odds::bound(double growth) const {
  return std::min(most,
                  failure + confidence_margin(error / std::sqrt(growth), one_failure / growth));
}

Evaluator::Evaluator(const UsedSlots& slots, const PhoneModel& phone,
                     std::span<const PlacedLayer> layers, const Sampling& sampling)
    : layers_(layers),
      rows_(sampling.rows),
      paths_(slots, {PathMix::leaning(phone, sampling.rarity)}, 1, sampling.key),
      any_(layers.size() + 1) {
  // No plan turns on how such a failure overlaps with the others.
  constexpr double kNegligible = 1e-10;
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    const PhoneChannel channel(phone, layers[layer].allocation.mode);
    const std::optional<double> exact =
        exact_.emplace_back(exact_failure(channel, slots, layers[layer]));
    if (!is_known(layer) || (*exact > kNegligible && *exact < 1 && !channel.is_memoryless()))
      terms_.push_back({.layer = layer, .alone = std::vector<double>(any_.size())});
  }
  std::ranges::stable_sort(terms_, std::greater(),
                           [&](const Term& term) { return exact_[term.layer].value_or(1); });
  sample(sampling.batches);
}

bool Evaluator::is_known(std::size_t layer) const {
  return exact_[layer] && (layers_[layer].is_dense() || exact_[layer] == 1 ||
                           layers_[layer].allocation.source_packets == 0);
}

void Evaluator::sample(std::size_t batches) {
  if (terms_.empty() || (terms_.size() == 1 && is_known(terms_.front().layer))) return;
  while (this->batches() < batches) add_batch();
}

void Evaluator::add_batch() {
  paths_.renew();
  const PathBatch* batch = nullptr;
  std::vector<PathOutcomes> outcomes;
  outcomes.reserve(terms_.size());
  for (Term& term : terms_) {
    batch = &paths_.in_mode(layers_[term.layer].allocation.mode).front();
    outcomes.emplace_back(*batch, layers_[term.layer], rows_);
    term.controls.push_back(dot(batch->weight, outcomes.back().control) / kLanes);
  }
  double heaviest = nearest_weight(*batch, outcomes);
  for (const PathOutcomes& layer : outcomes) heaviest = std::max(heaviest, layer.decoded_weight);
  one_failure_ += heaviest / kLanes;

  for (std::size_t count = 0; count < any_.size(); ++count) {
    PerLane<float> decodes = batch->weight;
    double& any = any_[count].emplace_back();
    for (std::size_t term = 0; term < terms_.size(); ++term) {
      if (terms_[term].layer >= count) continue;
      terms_[term].alone[count] += dot(decodes, outcomes[term].control) / kLanes;
      any += dot(decodes, outcomes[term].failure) / kLanes;
      for (std::size_t lane = 0; lane < kLanes; ++lane)
        decodes[lane] *= 1 - outcomes[term].failure[lane];
    }
  }
}

Odds Evaluator::odds(std::size_t count) const {
  double most = 0;
  double apart = 0;  // Of the layers that fail independently of all others.
  double least = 0;
  double expected = 0;
  std::size_t terms = 0;
  bool are_known = true;
  std::vector<double> corrections = any_[count];
  for (std::size_t layer = 0; layer < count; ++layer) {
    most = std::min(most + (is_known(layer) ? *exact_[layer] : 1), 1.0);
    const auto term = std::ranges::find(terms_, layer, &Term::layer);
    if (term == terms_.end()) {
      apart = either(apart, *exact_[layer]);
      continue;
    }
    ++terms;
    are_known &= is_known(layer);
    if (!exact_[layer]) continue;
    const double sampled = sum_of(term->controls);
    const double unique = sampled > 0 ? term->alone[count] / sampled : 1;
    least = std::max(least, *exact_[layer]);
    expected += unique * *exact_[layer];
    for (std::size_t batch = 0; batch < batches(); ++batch)
      corrections[batch] -= unique * term->controls[batch];
  }
  if ((terms <= 1 && are_known) || apart == 1) return {either(apart, least), either(apart, least)};
  if (batches() == 0) return {.failure = most, .most = most, .certainty = Certainty::kBound};

  const auto taken = static_cast<double>(batches());
  const double correction = sum_of(corrections) / taken;
  double squares = 0;
  for (const double its : corrections) squares += (its - correction) * (its - correction);
  return {std::min(either(apart, std::clamp(expected + correction, least, 1.0)), most), most,
          std::sqrt(squares / std::max(taken - 1, 1.0) / taken), one_failure_ / taken / taken,
          Certainty::kSampled};
}

}  // namespace layercast::inline planner
