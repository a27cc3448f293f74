#include "core/planner/evaluation/fresh_phones.h"

#include <algorithm>
#include <cmath>

#include "core/base/random.h"
#include "core/planner/evaluation/evaluator.h"
#include "core/planner/evaluation/trace_cover.h"

namespace layercast::inline planner {
namespace {

constexpr double kBand = 1.1;

double fresh_share(std::uint64_t key) { return Random(Stream::kPlanCertificate, {key}).uniform(); }

// It only ranks. Layers with no exact failure are sampled, on the same coins for every phone.
double failure_to_rank_by(const UsedSlots& slots, const PhoneModel& phone,
                          std::span<const PlacedLayer> layers) {
  Evaluator evaluator(slots, phone, {.batches = 2});
  double sum = 0;
  for (const LayerResult& result : evaluator.exact_results(layers)) {
    if (!result.exact) return evaluator.odds(layers).failure;
    sum += result.exact->failure;
  }
  return sum;
}

// The worst first, each with the weight of its band. A few are all kept.
Phases bands_of_phases(const UsedSlots& slots, const PhoneModel& phone,
                       std::span<const PlacedLayer> layers, std::uint64_t key) {
  // A recursion costs about the square of the slots. This ranks every phase of 640.
  constexpr double kWork = 640.0 * 640 * 640;
  constexpr double kFew = 72;
  // What lies so far below the worst adds nothing to a mean.
  constexpr double kNegligibleShare = 1e-3;
  const double affordable = std::max(kWork / slots.size() / (slots.size() + 1), kFew / 3);
  Phases phases = phases_of(
      slots, phone, static_cast<std::size_t>(std::min(affordable, kWork) * phone.phases), key);
  if (phases.are_all && phases.phones.size() <= kFew * phone.phases) return phases;

  std::vector<std::pair<double, std::size_t>> ranked;
  for (const WeightedPhone& each : phases.phones)
    ranked.emplace_back(failure_to_rank_by(slots, each.phone, layers), ranked.size());
  std::ranges::sort(ranked, std::greater());
  Phases bands{.are_all = false};
  double top = 0;
  for (const auto& [failure, index] : ranked) {
    if (bands.phones.empty() ||
        (failure * kBand < top && top > kNegligibleShare * ranked.front().first)) {
      bands.phones.push_back({phases.phones[index].phone, 0});
      top = failure;
    }
    bands.phones.back().weight += phases.phones[index].weight;
  }
  return bands;
}

}  // namespace

Phases phases_of(const UsedSlots& slots, const PhoneModel& phone, std::size_t most,
                 std::uint64_t key) {
  // Phases nearer than this differ only by rounding.
  constexpr double kRounding = 1e-8;
  const std::optional<TwoStateChain> chain = chain_of(phone.loss->process, phone.placement);
  if (!chain || chain->clock != TwoStateChain::Clock::kSteps || phone.phases == 0)
    return {{{phone}}};

  // From the first phase, those at which a slot moves on to the next step.
  const double first = phone.phase - phone.phases / 2;
  std::vector<double> edges{0, phone.phases};
  for (std::uint32_t slot = 0; slot < slots.size(); ++slot) {
    const double steps = steps_from_middle(slots, slot, chain->step_ms) + first;
    edges.push_back(std::min(std::ceil(steps) - steps, phone.phases));
  }
  std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), edges.end(),
                          [](double kept, double next) { return next - kept < kRounding; }),
              edges.end());

  Phases phases{.are_all = edges.size() - 1 <= most};
  const auto add = [&](double phase, double weight) {
    phases.phones.push_back({phone, weight});
    phases.phones.back().phone.phase = first + phase;
    phases.phones.back().phone.phases = 0;
  };
  for (std::size_t index = 0; index < std::min(edges.size() - 1, most); ++index) {
    if (phases.are_all) {
      add((edges[index] + edges[index + 1]) / 2, (edges[index + 1] - edges[index]) / edges.back());
    } else {
      add((index + fresh_share(key)) / most * phone.phases, 1.0 / most);
    }
  }
  return phases;
}

FreshPhones worst_phones(const UsedSlots& slots, const PhoneModel& phone,
                         std::span<const PlacedLayer> layers, double limit, std::uint64_t key,
                         bool sizes_vary) {
  // Down to half of the worst sum, since layers overlap more at one phase than at another.
  constexpr std::size_t kMostBands = 8;
  Phases phases = bands_of_phases(slots, phone, layers, key);
  if (!phases.are_all) {
    phases.phones.resize(std::min(phases.phones.size(), kMostBands));
    phases.phones.push_back({phone});
  }
  if (phone.placements > 0) {
    phases.are_all = false;
    phases.phones.push_back({phone});
    phases.phones.back().phone.placement =
        std::max(phone.placement - fresh_share(key) * phone.placements, 0.0);
  }

  const std::vector<KeptOffset> offsets =
      worst_offsets(slots, phone, layers, limit, fresh_share(key), sizes_vary);
  FreshPhones fresh{.margin = phases.are_all && offsets.empty() ? 1 : kBand};
  for (const WeightedPhone& each : phases.phones) {
    fresh.phones.push_back(each.phone);
    fresh.phones.back().offsets = offsets;
  }
  return fresh;
}

std::vector<WeightedPhone> phones_above_mean(const UsedSlots& slots,
                                             std::span<const WeightedPhone> phones,
                                             std::span<const PlacedLayer> layers,
                                             std::uint64_t key) {
  std::vector<WeightedPhone> fresh;
  for (const WeightedPhone& phone : phones) {
    for (const WeightedPhone& band : bands_of_phases(slots, phone.phone, layers, key).phones)
      fresh.push_back({band.phone, phone.weight * band.weight});
  }
  return fresh;
}

}  // namespace layercast::inline planner
