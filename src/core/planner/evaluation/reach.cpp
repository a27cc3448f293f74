#include "core/planner/evaluation/reach.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "core/base/parallel.h"
#include "core/planner/channels/fresh_phones.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

bool is_empty(const PlacedLayer& layer) { return layer.allocation.source_packets == 0; }

std::vector<PlacedLayer> header_layers(std::span<const PlacedLayer> layers) {
  std::map<std::uint8_t, std::vector<std::uint32_t>> by_mode;
  for (const PlacedLayer& layer : layers) {
    for (const std::uint32_t slot : layer.slots) by_mode[layer.allocation.mode].push_back(slot);
  }
  if (by_mode.empty()) by_mode.try_emplace(0);
  std::vector<PlacedLayer> headers;
  for (auto& [mode, slots] : by_mode) {
    std::ranges::sort(slots);
    const auto packets = static_cast<std::uint32_t>(slots.size());
    headers.emplace_back(LayerAllocation{.source_packets = 1, .packets = packets, .mode = mode},
                         std::move(slots));
  }
  return headers;
}

// That the phone hears no packet in any mode.
Odds odds_of_no_header(Evaluator& evaluator, std::span<const PlacedLayer> headers) {
  if (headers.size() == 1) return evaluator.odds(headers);
  LayerResult silent;
  for (const PlacedLayer& layer : headers) {
    silent.batches = evaluator.paths().in_mode(layer.allocation.mode);
    const PathOutcomes paths(silent.batches, layer);
    silent.paths.failure.resize(paths.failure.size(), 1);
    for (std::size_t path = 0; path < paths.failure.size(); ++path)
      silent.paths.failure[path] *= paths.failure[path];
  }
  return {.failure = std::min(silent.mean_of(silent.paths.failure), 1.0),
          .certainty = Certainty::kSampled};
}

// That a phone fails in all of some renditions. Under fades that is the failure of the safest,
// times the share of its failing paths on which the others fail too. So it is never above that
// one's.
class FailureOfAll {
 public:
  FailureOfAll(Evaluator& evaluator, const PhoneModel& phone)
      : evaluator_(evaluator), phone_(phone) {}

  void add(const PlacedLayer& layer) {
    if (layer.allocation.packets < layer.allocation.source_packets) return;
    LayerResult result = std::move(evaluator_.results({&layer, 1}).front());
    const Odds odds = Evaluator::odds_of({&result, 1});
    const double spoiled = chance_spoiled(*phone_.loss, {&layer, 1});
    const double own = either(odds.failure, spoiled);
    certainty_ = std::max(certainty_, odds.certainty);
    if (PhoneChannel(phone_, layer.allocation.mode).is_memoryless()) {
      independent_ *= own;
      return;
    }
    if (!result.is_sampled()) {
      result.batches = evaluator_.paths().in_mode(layer.allocation.mode);
      result.paths = PathOutcomes(result.batches, layer, SparseOdds::kLikely);
    }
    auto& fails = result.paths.failure;
    if (!all_fail_.empty()) certainty_ = Certainty::kSampled;
    all_fail_.resize(fails.size(), 1);
    for (std::size_t path = 0; path < fails.size(); ++path) {
      fails[path] += static_cast<float>(spoiled) * (1 - fails[path]);
      all_fail_[path] *= fails[path];
    }
    if (own <= safest_) {
      safest_ = own;
      safest_on_paths_ = result.mean_of(fails);
    }
    share_ = safest_on_paths_ > 0 ? result.mean_of(all_fail_) / safest_on_paths_ : 1;
  }

  double chance() const { return independent_ * safest_ * share_; }
  Certainty certainty() const { return certainty_; }

 private:
  Evaluator& evaluator_;
  const PhoneModel& phone_;
  std::vector<float> all_fail_;
  double independent_ = 1;
  double safest_ = 1;
  double safest_on_paths_ = 0;
  double share_ = 1;
  Certainty certainty_ = Certainty::kExact;
};

Reach reach_of_renditions(FailureOfAll all, std::span<const PlacedLayer> layers,
                          std::uint32_t top) {
  Reach reach{std::vector(top + 1, 1.0), std::vector(top + 1, Certainty::kExact)};
  double best = 0;
  for (std::size_t layer = layers.size(); layer > 0 && top > 0; --layer) {
    all.add(layers[layer - 1]);
    best = std::max(best, 1 - all.chance());
    if (layer > top) continue;
    reach.chance[layer] = best;
    reach.certainty[layer] = all.certainty();
  }
  reach.square = whole_power(1 - reach.chance.back(), 2);
  return reach;
}

void add_to(Reach& sum, const Reach& part, double weight) {
  sum.square += weight * part.square;
  sum.chance.resize(part.chance.size());
  sum.certainty.resize(part.chance.size(), Certainty::kExact);
  for (std::size_t layer = 0; layer < part.chance.size(); ++layer) {
    sum.chance[layer] = std::min(sum.chance[layer] + weight * part.chance[layer], 1.0);
    sum.certainty[layer] = std::max(sum.certainty[layer], part.certainty[layer]);
  }
}

Reach mean_over(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                const auto& reach_of) {
  std::vector<Reach> each(phones.size());
  in_parallel(each.size(), threads_for(slots.size()),
              [&](std::size_t index) { each[index] = reach_of(index); });
  Reach mean;
  for (std::size_t index = 0; index < each.size(); ++index)
    add_to(mean, each[index], phones[index].weight);
  return mean;
}

Reach over_phases(const UsedSlots& slots, const ReachOfPhone& reach_of, const PhoneModel& phone,
                  const Sampling& sampling) {
  constexpr std::size_t kForTraces = 8;
  constexpr double kPhasesInAll = 48;
  const Phases phases = phases_of(
      slots, phone, static_cast<std::size_t>(std::ceil(kPhasesInAll * phone.phases)), sampling.key);
  Sampling scaled = sampling;
  // Without a recursion it takes more paths, and those of a trace cost least.
  constexpr std::size_t kMostOfOthers = 32;
  if (PhoneChannel(phone, 0).is_only_sampled()) scaled.batches *= kForTraces;
  if (PhoneChannel(phone, 0).sampled) scaled.batches = std::min(scaled.batches, kMostOfOthers);
  scaled.batches = batches_for(slots, scaled.batches / phases.phones.size(), 2);
  scaled.rarity = std::max(scaled.rarity, kSmallChance);
  Reach mean = mean_over(slots, phases.phones, [&](std::size_t index) {
    Sampling its = scaled;
    its.key += index << 32;
    return reach_of(phases.phones[index].phone, its);
  });
  if (!phases.are_all) std::ranges::fill(mean.certainty, Certainty::kSampled);
  return mean;
}

// It refers to the broadcast.
ReachOfPhone reach_in(const Broadcast& broadcast, std::uint32_t top) {
  return [&broadcast, top](const PhoneModel& phone, const Sampling& sampling) {
    // Headers come in any slot.
    const std::size_t asked = !broadcast.headers.empty() ? 0
                              : broadcast.are_renditions ? broadcast.layers.size()
                                                         : top;
    Evaluator evaluator(broadcast.slots, phone, sampling, std::span(broadcast.layers).first(asked));
    return reach_by(evaluator, broadcast, phone, top);
  };
}

// The mean chance between two phones, where the logarithm of the hazard runs straight.
Reach between(const Reach& one, const Reach& other) {
  constexpr int kSteps = 16;
  constexpr double kRounding = 1e-9;
  Reach mean = one;
  for (std::size_t layer = 0; layer < one.chance.size(); ++layer) {
    mean.certainty[layer] = std::max(one.certainty[layer], other.certainty[layer]);
    if (one.chance[layer] == other.chance[layer]) continue;
    if (std::abs(one.chance[layer] - other.chance[layer]) > kRounding)
      mean.certainty[layer] = Certainty::kSampled;
    const double from = log_hazard(1 - one.chance[layer]);
    const double to = log_hazard(1 - other.chance[layer]);
    mean.chance[layer] = 1;
    double square = 0;
    for (int step = 0; step < kSteps; ++step) {
      const double failure = failure_for(from + (to - from) * (step + 0.5) / kSteps);
      mean.chance[layer] -= failure / kSteps;
      square += failure * failure / kSteps;
    }
    if (layer + 1 == one.chance.size()) mean.square = square;
  }
  return mean;
}

struct Point {
  double placement;
  Reach reach;
};

// How much of some layer's mean failure may lie hidden between a point and the next.
double doubt_after(std::span<const Point> points, std::size_t index, const Reach& mean,
                   double slight) {
  // An error in a larger failure would show in the printed share.
  constexpr double kLargeFailure = 0.1;
  double doubt = 0;
  for (std::size_t layer = 0; layer < mean.chance.size(); ++layer) {
    const double step = points[index].reach.chance[layer] - points[index + 1].reach.chance[layer];
    doubt =
        std::max(doubt, std::abs(step) / std::min(1 - mean.chance[layer] + slight, kLargeFailure));
  }
  return doubt * (points[index + 1].placement - points[index].placement);
}

// Whether the top layer's mean is on one side of this chance, whichever end each stretch takes.
bool is_decided(std::span<const Point> points, double chance) {
  double least = 0;
  double most = 0;
  for (std::size_t index = 0; index + 1 < points.size(); ++index) {
    const double width = points[index + 1].placement - points[index].placement;
    const auto [low, high] =
        std::minmax(points[index].reach.chance.back(), points[index + 1].reach.chance.back());
    least += width * low;
    most += width * high;
  }
  return least >= chance || most < chance;
}

}  // namespace

PlacedSegment::PlacedSegment(const Allocation& allocation) : layers(place(allocation)) {
  if (std::ranges::any_of(layers, is_empty)) headers = header_layers(layers);
}

Broadcast::Broadcast(UsedSlots used, const Allocation& allocation, std::optional<Ladder> ladder)
    : PlacedSegment(allocation),
      slots(std::move(used)),
      are_renditions(ladder && ladder->renditions) {
  if (!ladder) return;
  layers.erase(layers.begin() + ladder->end, layers.end());
  layers.erase(layers.begin(), layers.begin() + ladder->first);
}

Broadcast::Broadcast(const Timeline& timeline, const Allocation& allocation,
                     std::optional<Ladder> ladder)
    : Broadcast(UsedSlots(), allocation, ladder) {
  for (std::uint32_t slot = 0; slot < allocation.schedule.size(); ++slot) {
    if (allocation.schedule[slot] > 0) slots.add(timeline, slot);
  }
}

std::span<const PlacedLayer> PlacedSegment::needed_in(std::size_t first, std::size_t end,
                                                      const LossModel& loss) const {
  const auto wanted = std::span(layers).first(end).subspan(first);
  if (wanted.empty() || !std::ranges::all_of(wanted, is_empty)) return wanted;
  const auto all_lost = [&](const PlacedLayer& layer) {
    return whole_power(packet_loss(in_mode(loss, layer.allocation.mode), 1), layer.slots.size());
  };
  return {std::ranges::min_element(headers, {}, all_lost), 1};
}

std::span<const PlacedLayer> needed_by(const Promise& promise, const PlacedSegment& segment) {
  return segment.needed_in(promise.first, promise.end, *promise.phones.front().phone.loss);
}

bool PlacedSegment::has_other_headers(std::span<const PlacedLayer> needed) const {
  return headers.size() > 1 && std::ranges::any_of(headers, [&](const PlacedLayer& one) {
           return &one == needed.data();
         });
}

double Reach::variance_over_phones() const {
  return std::max(square - whole_power(1 - chance.back(), 2), 0.0);
}

double Reach::mean_kbps(const Scenario& scenario, const Group& group,
                        const LayerSizes& sizes) const {
  const Ladder ladder = scenario.ladder_of(group);
  std::vector<double> gains(sizes.begin() + ladder.first, sizes.begin() + ladder.end);
  if (ladder.renditions) std::adjacent_difference(gains.begin(), gains.end(), gains.begin());
  return std::inner_product(gains.begin(), gains.end(), chance.begin() + 1, 0.0) * 8 /
         scenario.segment_ms;
}

Precision Precision::for_groups_of(const Scenario& scenario, std::size_t batches) {
  constexpr std::size_t kFewGroups = 8;
  constexpr std::size_t kLeastPoints = 4;
  constexpr std::size_t kMostPoints = 24;
  batches =
      std::max<std::size_t>(batches * kFewGroups / std::max(scenario.groups.size(), kFewGroups), 2);
  return {{.rarity = std::min(1 - scenario.plan_for, 0.01),
           .batches = batches,
           .sparse = SparseOdds::kLikely},
          std::min(kLeastPoints + batches / 2, kMostPoints)};
}

double Precision::slight_failure() const {
  constexpr double kShareOfAllowed = 0.002;
  constexpr double kMost = 1e-5;
  return std::clamp(kShareOfAllowed * sampling.rarity, kLeastChance, kMost);
}

Reach reach_by(Evaluator& evaluator, const Broadcast& broadcast, const PhoneModel& phone,
               std::uint32_t top) {
  const std::span<const PlacedLayer> layers = broadcast.layers;
  if (broadcast.are_renditions) return reach_of_renditions({evaluator, phone}, layers, top);
  const std::vector<LayerResult> results = evaluator.results(layers.first(top));
  Reach reach{{1}, {Certainty::kExact}};
  for (std::uint32_t layer = 1; layer <= top; ++layer) {
    const Odds odds = std::ranges::all_of(layers.first(layer), is_empty)
                          ? odds_of_no_header(evaluator, broadcast.headers)
                          : Evaluator::odds_of(std::span(results).first(layer));
    const double spoiled = chance_spoiled(*phone.loss, layers.first(layer));
    reach.chance.push_back(std::min(1 - either(odds.failure, spoiled), reach.chance.back()));
    reach.certainty.push_back(odds.certainty);
  }
  reach.square = whole_power(1 - reach.chance.back(), 2);
  return reach;
}

Reach reach_at(const Broadcast& broadcast, const PhoneModel& phone, std::uint32_t top,
               const Sampling& sampling) {
  return over_phases(broadcast.slots, reach_in(broadcast, top), phone, sampling);
}

Reach reach_over(const Broadcast& broadcast, const LossModel& loss, double from, double to,
                 std::uint32_t top, const Precision& precision) {
  return reach_over(broadcast.slots, reach_in(broadcast, top), loss, from, to, precision);
}

Reach reach_over(const UsedSlots& slots, const ReachOfPhone& reach_of, const LossModel& loss,
                 double from, double to, const Precision& precision) {
  constexpr double kEnoughDoubt = 0.08;
  constexpr std::size_t kMostPoints = 48;
  Sampling sampling = precision.sampling;
  Reach mean;
  if (const std::vector<WeightedPhone> kinds = kinds_of_phone(loss, from, to); !kinds.empty()) {
    sampling.batches =
        std::max<std::size_t>(sampling.batches * precision.points / 2 / kinds.size(), 1);
    return mean_over(slots, kinds, [&](std::size_t index) {
      Sampling its = sampling;
      its.key += index + 1;
      return over_phases(slots, reach_of, kinds[index].phone, its);
    });
  }

  // Halves the stretch that is most in doubt.
  const auto point_at = [&](double along, std::size_t number) {
    Sampling its = sampling;
    its.key += number + 1;
    return Point{along, over_phases(slots, reach_of, {&loss, from + along * (to - from)}, its)};
  };
  const double slight = precision.slight_failure();
  std::vector<Point> points(3);
  in_parallel(points.size(), threads_for(slots.size()),
              [&](std::size_t index) { points[index] = point_at(index / 2.0, index); });
  while (true) {
    mean = {};
    for (std::size_t index = 0; index + 1 < points.size(); ++index) {
      add_to(mean, between(points[index].reach, points[index + 1].reach),
             points[index + 1].placement - points[index].placement);
    }
    std::size_t widest = 0;
    for (std::size_t index = 1; index + 1 < points.size(); ++index) {
      if (doubt_after(points, index, mean, slight) > doubt_after(points, widest, mean, slight))
        widest = index;
    }
    if (doubt_after(points, widest, mean, slight) < kEnoughDoubt) break;
    if (precision.decides && is_decided(points, *precision.decides)) break;
    if (points.size() >= kMostPoints) {
      std::fill(mean.certainty.begin() + 1, mean.certainty.end(), Certainty::kSampled);
      break;
    }
    points.insert(
        points.begin() + widest + 1,
        point_at((points[widest].placement + points[widest + 1].placement) / 2, points.size()));
  }
  return mean;
}

double chance_spoiled(const LossModel& loss, std::span<const PlacedLayer> layers) {
  std::uint64_t sources = 0;
  for (const PlacedLayer& layer : layers) sources += layer.allocation.source_packets;
  return any_of(loss.corrupt, sources);
}

}  // namespace layercast::inline planner
