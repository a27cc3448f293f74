#include "core/planner/evaluation/certifier.h"

#include <algorithm>
#include <utility>

#include "core/base/random.h"
#include "core/planner/evaluation/fresh_phones.h"
#include "core/planner/evaluation/trace_cover.h"

namespace layercast::inline planner {
namespace {

// Enough to trust the batches' variance.
constexpr std::size_t kLeastBatches = 32;

std::uint64_t key_of(std::span<const PlacedLayer> layers) {
  SampleKey take;
  for (const PlacedLayer& layer : layers) {
    take(layer.allocation.source_packets);
    take(layer.allocation.mode);
    std::uint64_t slots = 0;
    for (const std::uint32_t slot : std::span(layer.slots).first(layer.sources_sent()))
      slots = slots * 0x9e3779b97f4a7c15 + slot;
    take(slots);
    take(layer.slots.size() - layer.sources_sent());
    const LayerCode& code = layer.allocation.code;
    if (code.weight > 0) take((code.globals * 256ULL + code.weight) * 256 + code.copies);
  }
  return take.key;
}

// Rare failures of a trace, whose paths cannot lean, take many more of them. They also cost less.
std::size_t most_batches(const UsedSlots& slots, const PhoneModel& phone, double limit,
                         Effort effort) {
  constexpr double kUsual = 512;
  constexpr double kMost = 32'768;
  constexpr std::size_t kThoroughFactor = 8;
  const double failures_wanted = PhoneChannel(phone, 0).trace ? 8000 : 600;
  const auto wanted =
      static_cast<std::size_t>(std::clamp(failures_wanted / limit / kLanes, kUsual, kMost));
  return batches_for(slots, wanted, kLeastBatches) *
         (effort == Effort::kThorough ? kThoroughFactor : 1);
}

// For the weighted sum of just these phones' failures. The one most in doubt doubles its paths.
Finding certify(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                std::span<const PlacedLayer> layers, double limit, Effort effort, bool tight) {
  constexpr double kRarest = 1e-9;
  Sampling sampling{.rarity = std::clamp(limit, kRarest, 0.5),
                    .batches = tight ? kLeastBatches : 0,
                    .key = key_of(layers),
                    .rows{.xor_one_in = 1}};
  const std::size_t most = most_batches(slots, phones.front().phone, sampling.rarity, effort);
  std::vector<Evaluator> samples;
  std::vector<Odds> found;
  for (const WeightedPhone& phone : phones) {
    ++sampling.key;
    found.push_back(samples.emplace_back(slots, phone.phone, layers, sampling).odds());
  }

  while (true) {
    Finding finding;
    double at_best = 0;
    std::pair<double, std::size_t> doubtful;
    for (std::size_t index = 0; index < phones.size(); ++index) {
      const Odds& odds = found[index];
      const double weight = phones[index].weight;
      finding.estimate += weight * odds.failure;
      finding.bound += weight * odds.bound();
      if (odds.certainty == Certainty::kExact) continue;
      finding.certainty = Certainty::kBound;
      const std::size_t batches = samples[index].batches();
      const double doubt = odds.bound() - (batches > 0 ? odds.failure : 0);
      if (batches > 0)
        at_best += weight * (odds.bound(std::max(1.0 * most / batches, 1.0)) - 2 * odds.error);
      if (batches < most) doubtful = std::max(doubtful, {weight * doubt, index});
    }
    const auto [doubt, index] = doubtful;
    if (finding.bound <= limit || at_best > limit || doubt == 0) return finding;
    samples[index].sample(std::max(2 * samples[index].batches(), kLeastBatches));
    found[index] = samples[index].odds();
  }
}

}  // namespace

Finding certify_worst(const UsedSlots& slots, const PhoneModel& phone,
                      std::span<const PlacedLayer> layers, double limit, Effort effort,
                      bool tight) {
  const std::optional<Finding> proof = prove_on_trace(slots, phone, layers, limit, tight);
  // For XOR rows it is only an estimate, so the promises that bind are also sampled.
  if (proof && (!tight || !has_xor_rows(layers) || proof->bound > limit)) return *proof;
  const FreshPhones fresh = worst_phones(slots, phone, layers, limit, key_of(layers));
  Finding worst{.bound = proof ? proof->bound : 0,
                .certainty = fresh.margin > 1 ? Certainty::kBound : Certainty::kExact};
  for (const PhoneModel& candidate : fresh.phones) {
    const Finding finding = certify(slots, std::array{WeightedPhone{candidate, fresh.margin}},
                                    layers, limit, effort, tight);
    worst = {std::max(worst.estimate, std::min(finding.estimate, 1.0)),
             std::max(worst.bound, std::min(finding.bound, 1.0)),
             std::max(worst.certainty, finding.certainty)};
    if (worst.bound > limit && !tight) break;
  }
  return worst;
}

Finding certify_mean(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                     std::span<const PlacedLayer> layers, double limit, Effort effort) {
  double proven = 0;
  const bool is_proven = std::ranges::all_of(phones, [&](const WeightedPhone& phone) {
    const std::optional<double> mean = mean_on_trace(slots, phone.phone, layers, limit);
    proven += phone.weight * mean.value_or(0);
    return mean.has_value();
  });
  // A sample judges XOR rows more closely.
  if (is_proven && (proven <= limit || !has_xor_rows(layers)))
    return {proven, proven, Certainty::kBound};
  return certify(slots, phones_above_mean(slots, phones, layers, key_of(layers)), layers, limit,
                 effort, false);
}

}  // namespace layercast::inline planner
