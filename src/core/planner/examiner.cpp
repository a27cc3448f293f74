#include "core/planner/examiner.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "core/base/portable_math.h"
#include "core/planner/chance.h"
#include "core/planner/rank.h"

namespace layercast::inline planner {
namespace {

// Standard errors for a one-sided confidence of 99.9% over all of a certificate's looks (Pocock).
constexpr double kConfidence = 3.5;
// A doubt below this share of the allowance is not worth any paths.
constexpr double kSmallDoubt = 0.002;
// The search takes the union bound for a promise that even so uses less of its allowance.
constexpr double kFarWithin = 0.2;
constexpr double kLeastElasticity = 0.02;

std::span<const PlacedLayer> layers_of(const Promise& promise, std::span<const PlacedLayer> all) {
  return all.subspan(promise.first, promise.end - promise.first);
}

// The layer's failure if it had `more` packets, of which each path hears its own share.
double failure_with(double more, const LayerAllocation& layer, std::span<const Leftover> leftovers,
                    std::span<const PathBlock> blocks) {
  constexpr double kGoldenStep = 0.6180339887498949;
  RankOdds& odds = RankOdds::of(layer.code);
  double failure = 0;
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    const Leftover& left = leftovers[block];
    double rounding = 0;
    for (std::size_t path = 0; path < kLanes; ++path) {
      const std::uint32_t heard = layer.source_packets - left.missing[path] + left.repair[path];
      rounding += rounding + kGoldenStep < 1 ? kGoldenStep : kGoldenStep - 1;
      const double repair =
          left.repair[path] + more * (heard + 0.5) / (layer.packets + 1) + rounding;
      failure +=
          blocks[block].weight[path] *
          (repair < 0 ? 1 : odds.failure(left.missing[path], static_cast<std::uint32_t>(repair)));
    }
  }
  return failure / static_cast<double>(blocks.size() * kLanes);
}

}  // namespace

double Trial::excess(const PerPromise& allowed) const {
  double worst = std::numeric_limits<double>::lowest();
  for (std::size_t promise = 0; promise < failures.size(); ++promise) {
    worst = std::max(worst, log_hazard(failures[promise].failure) - log_hazard(allowed[promise]));
  }
  return worst;
}

Examiner::Examiner(const Demand& demand, std::uint32_t budget)
    : demand_(demand), budget_(budget), search_paths_(demand.promises.size()) {
  for (const Promise& promise : demand.promises) {
    seats_.emplace_back(*promise.loss, demand.timing_at(budget), promise.placement);
  }
}

std::uint32_t Examiner::blocks_for(std::uint32_t slots_in_all, std::uint32_t fewest,
                                   std::uint32_t most) const {
  return std::clamp(slots_in_all / budget_, fewest, most);
}

// A trace's paths cannot lean towards failure, so it takes more of them, up to a few for each place
// at which a segment can begin.
Sample Examiner::search_sample(std::size_t promise) const {
  constexpr std::size_t kPathsPerTracePacket = 8;
  const std::optional<std::size_t> packets = seats_[promise].trace_packets();
  if (!packets) return {.blocks = blocks_for(20'000, 2, 8)};
  const std::uint32_t useful = 4 + kPathsPerTracePacket * *packets / kLanes;
  return {.blocks = blocks_for(100'000, 4, std::min(useful, 32U))};
}

const std::vector<PathBlock>& Examiner::search_paths(std::size_t promise) {
  std::vector<PathBlock>& paths = search_paths_[promise];
  const Sample sample = search_sample(promise);
  while (paths.size() < sample.blocks) paths.push_back(seats_[promise].draw(sample, paths.size()));
  return paths;
}

JointOdds Examiner::search_odds(std::size_t promise, std::span<const PlacedLayer> layers) {
  const double allowed = demand_.promises[promise].allowed;
  JointOdds odds(seats_[promise], layers, layers.size());
  if (!odds.layers_exact() || (odds.doubt(layers.size()) > kSmallDoubt * allowed &&
                               odds.joint(layers.size()).failure > kFarWithin * allowed)) {
    for (const PathBlock& paths : search_paths(promise)) odds.add(paths);
  }
  return odds;
}

Estimate Examiner::estimate(std::size_t promise, std::span<const PlacedLayer> layers) {
  const std::span wanted = layers_of(demand_.promises[promise], layers);
  return search_odds(promise, wanted).joint(wanted.size());
}

Trial Examiner::examine(Allocation allocation) {
  const std::vector<PlacedLayer> placed = place(allocation);
  LocalModel model(allocation.layers);
  std::vector<Estimate> failures;
  for (std::size_t index = 0; index < seats_.size(); ++index) {
    const Promise& promise = demand_.promises[index];
    const std::span layers = layers_of(promise, placed);
    const JointOdds odds = search_odds(index, layers);
    failures.push_back(odds.joint(layers.size()));

    std::vector<LayerCurve> curves;
    for (std::size_t layer = 0; layer < layers.size(); ++layer) {
      if (layers[layer].allocation.source_packets == 0) continue;
      curves.push_back(odds.is_exact(layer)
                           ? exact_curve(index, layers[layer], odds.exact(layer))
                           : sampled_curve(index, layers[layer], odds.failure(layer)));
      curves.back().layer = promise.first + layer;
      curves.back().alone = odds.alone(layer);
    }
    model.add_promise({curves, failures.back().failure});
  }
  return {std::move(allocation), std::move(failures), std::move(model)};
}

LayerCurve Examiner::exact_curve(std::size_t promise, const PlacedLayer& layer,
                                 const ExactOdds& odds) const {
  constexpr double kMostGain = 0.999;
  const double packets = layer.allocation.packets;
  const double now = log_hazard(odds.failure);
  double elasticity = 0;
  if (odds.failure > kLeastChance && odds.failure < 1 - kLeastChance) {
    const double with_one_more = odds.failure - std::min(odds.gain, kMostGain * odds.failure);
    elasticity = (now - log_hazard(with_one_more)) / portable_log(1 + 1 / packets);
  } else {
    // Too sure to tell: aim at the packets with which half of the phones would succeed.
    const double even = (layer.allocation.source_packets - 0.5) /
                        std::max(1 - seats_[promise].mean_loss(), kLeastChance);
    elasticity = now / portable_log(even / packets);
  }
  return {.log_hazard = now,
          .elasticity = elasticity > kLeastElasticity ? elasticity : kLeastElasticity};
}

// A secant, widened until it spans a clear change in failure and reaches across the allowance.
LayerCurve Examiner::sampled_curve(std::size_t promise, const PlacedLayer& layer, double failure) {
  constexpr double kClearChange = 0.5;
  constexpr double kLeastSeen = 0.05;
  const std::vector<PathBlock>& blocks = search_paths(promise);
  std::vector<Leftover> leftovers;
  leftovers.reserve(blocks.size());
  for (const PathBlock& paths : blocks) leftovers.emplace_back(layer, paths);

  const double allowed = demand_.promises[promise].allowed;
  const auto seen = [&](double chance) {
    return log_hazard(std::max(chance, kLeastSeen * allowed));
  };
  const double start = seen(failure_with(0, layer.allocation, leftovers, blocks));
  const double way = log_hazard(allowed) - start;
  const double wanted = std::max(std::abs(way), kClearChange);
  const double packets = layer.allocation.packets;
  // Losses scatter as the root of the packets.
  double more = -std::copysign(std::min(wanted * std::sqrt(packets), packets) / 4, way);
  double change = 0;
  for (;; more *= 2) {
    change = seen(failure_with(more, layer.allocation, leftovers, blocks)) - start;
    if (std::abs(change) >= wanted || std::abs(more) * 2 >= packets) break;
  }
  return {.log_hazard = seen(failure),
          .elasticity = std::max(-change / portable_log(1 + more / packets), kLeastElasticity)};
}

Certificate Examiner::certify(const Allocation& allocation) {
  ++certificates_;
  const std::vector<PlacedLayer> placed = place(allocation);
  Certificate certificate;
  for (std::size_t index = 0; index < seats_.size(); ++index) {
    const Promise& promise = demand_.promises[index];
    certificate.findings.push_back(certify_promise(index, layers_of(promise, placed)));
    if (certificate.findings.back().failure > promise.allowed) certificate.kept = false;
  }
  return certificate;
}

// Doubles the paths until the bound is within the allowance, or has no prospect of getting there.
Finding Examiner::certify_promise(std::size_t promise, std::span<const PlacedLayer> layers) {
  constexpr std::uint32_t kMostLooks = 6;
  const double allowed = demand_.promises[promise].allowed;
  const std::size_t count = layers.size();
  JointOdds odds(seats_[promise], layers, count);
  if (odds.doubt(count) == 0) return {odds.joint(count).failure, Certainty::kExact};
  const double proven = odds.layers_exact() ? odds.joint(count).failure : 1;
  if (odds.doubt(count) <= kSmallDoubt * allowed) return {proven, Certainty::kBound};

  const std::uint32_t most_blocks = blocks_for(440'000, 32, 256);
  std::uint32_t drawn = 0;
  for (std::uint32_t look = 0;; ++look) {
    const Sample sample{Stream::kPlanCertificate, certificates_ * kMostLooks + look,
                        drawn == 0 ? search_sample(promise).blocks : drawn};
    for (std::uint32_t block = 0; block < sample.blocks; ++block) {
      odds.add(seats_[promise].draw(sample, block));
    }
    drawn += sample.blocks;

    const Estimate now = odds.joint(count);
    const double bound = std::min(proven, now.failure + kConfidence * now.error);
    if (bound <= allowed || 2 * drawn > most_blocks || look + 1 == kMostLooks) {
      return {bound, Certainty::kBound};
    }
    const double prospect =
        now.failure + kConfidence * now.error * std::sqrt(1.0 * drawn / most_blocks);
    if (prospect - 2 * now.error > allowed) {
      return {std::min(proven, prospect), Certainty::kSampled};
    }
  }
}

}  // namespace layercast::inline planner
