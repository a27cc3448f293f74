#include "core/planner/joint_odds.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/planner/chance.h"
#include "core/planner/likely_rank.h"
#include "core/planner/rank.h"

namespace layercast::inline planner {
namespace {

// Stands in for a code that has no formula.
LayerCode plain_dense(const LayerCode& code) { return {.field = code.field, .copies = 0}; }

// Paths this close to having too few packets are many times as common as those that do.
bool is_close(std::uint32_t missing, std::uint32_t repair) {
  return missing > 0 && repair < missing + missing / 16 + 2;
}

PerLane<double> plain_dense_failures(const PlacedLayer& layer, const PathBlock& paths) {
  RankOdds& odds = RankOdds::of(plain_dense(layer.allocation.code));
  PerLane<double> failures;
  std::ranges::transform(
      count_heard(paths.heard, layer.slots), failures.begin(),
      [&](std::uint32_t heard) { return odds.failure(layer.allocation.source_packets, heard); });
  return failures;
}

}  // namespace

Leftover::Leftover(const PlacedLayer& layer, const PathBlock& paths)
    : missing(count_heard(paths.heard, layer.source_slots,
                          std::max<std::size_t>(layer.allocation.code.copies, 1))),
      repair(count_heard(paths.heard, layer.repair_slots)) {
  for (std::uint32_t& count : missing) count = layer.allocation.source_packets - count;
}

PerLane<double> Leftover::failures(const LayerCode& code, Outlook outlook) const {
  const auto by = [&](auto& odds) {
    PerLane<double> failures;
    for (std::size_t path = 0; path < kLanes; ++path) {
      failures[path] = odds.failure(missing[path], repair[path]);
    }
    return failures;
  };
  return outlook == Outlook::kSafe ? by(RankOdds::of(code)) : by(LikelyRankOdds::of(code));
}

void JointOdds::Share::add(double whole, double part) {
  wholes += whole;
  parts += part;
  whole_squares += whole * whole;
  products += whole * part;
  part_squares += part * part;
}

// The ratio estimator and its delta-method error. One made-up path that counts in full is added
// to both, which keeps a sample with few failures on the safe side.
Estimate JointOdds::Share::estimate() const {
  if (whole_squares <= 0) return {.failure = 1};
  const double typical = whole_squares / wholes;
  Share padded = *this;
  padded.add(typical, typical);
  const double share = padded.parts / padded.wholes;
  const double scatter =
      padded.part_squares - 2 * share * padded.products + share * share * padded.whole_squares;
  return {share, (std::sqrt(std::max(scatter, 0.0)) + (1 - share) * typical) / padded.wholes};
}

void JointOdds::Mean::add(double value) {
  sum += value;
  step_squares += (value - last) * (value - last);
  last = value;
}

JointOdds::JointOdds(const Seat& seat, std::span<const PlacedLayer> layers, std::size_t fewest,
                     Outlook outlook)
    : seat_(seat),
      layers_(layers),
      fewest_(fewest),
      outlook_(outlook),
      independent_(seat.chain() && seat.chain()->independent()),
      exact_(layers.size()),
      added_(layers.size()) {
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    LayerAllocation allocation = layers[layer].allocation;
    if (!is_exact(layer)) layers_exact_ = false;
    if (!has_exact_odds(allocation.code)) allocation.code = plain_dense(allocation.code);
    if (seat.chain()) exact_[layer] = exact_odds(*seat.chain(), allocation, layers[layer].slots);
  }
  for (std::size_t count = fewest; count <= layers.size(); ++count) {
    Prefix prefix{.likeliest_first = std::vector<std::size_t>(count),
                  .alone = std::vector<Share>(count)};
    std::iota(prefix.likeliest_first.begin(), prefix.likeliest_first.end(), 0);
    std::ranges::stable_sort(prefix.likeliest_first, std::greater{},
                             [&](std::size_t layer) { return exact_[layer].failure; });
    prefixes_.push_back(std::move(prefix));
  }
}

bool JointOdds::is_exact(std::size_t layer) const {
  const LayerAllocation& allocation = layers_[layer].allocation;
  return allocation.source_packets == 0 || (seat_.chain() && has_exact_odds(allocation.code));
}

double JointOdds::doubt(std::size_t layers) const {
  double sum = 0;
  double most = 0;
  for (std::size_t layer = 0; layer < layers; ++layer) {
    if (!is_exact(layer)) return 1;
    sum += exact_[layer].failure;
    most = std::max(most, exact_[layer].failure);
  }
  return independent_ ? 0 : std::min(sum, 1.0) - most;
}

void JointOdds::add(const PathBlock& paths) {
  real_.resize(layers_.size());
  dense_.resize(layers_.size());
  for (std::size_t layer = 0; layer < layers_.size(); ++layer) {
    const PlacedLayer& placed = layers_[layer];
    const Leftover left(placed, paths);
    real_[layer] = left.failures(placed.allocation.code, outlook_);
    if (is_exact(layer)) {
      dense_[layer] = real_[layer];
      continue;
    }
    if (seat_.chain()) dense_[layer] = plain_dense_failures(placed, paths);
    for (std::size_t path = 0; path < kLanes; ++path) {
      added_[layer] += paths.weight[path] * (real_[layer][path] - dense_[layer][path]);
      if (is_close(left.missing[path], left.repair[path])) {
        heaviest_close_ = std::max(heaviest_close_, paths.weight[path]);
      }
    }
  }
  for (Prefix& prefix : prefixes_) add_to(prefix, paths.weight);
  paths_ += kLanes;
}

void JointOdds::add_to(Prefix& prefix, const PerLane<double>& weight) const {
  // Each path's weight, times its chance of passing the layers so far.
  PerLane<double> passing_dense = weight;
  PerLane<double> passing_real = weight;
  for (const std::size_t layer : prefix.likeliest_first) {
    Share alone = prefix.alone[layer];
    for (std::size_t path = 0; path < kLanes; ++path) {
      const double failure = dense_[layer][path];
      alone.add(weight[path] * failure, passing_dense[path] * failure);
      passing_dense[path] *= 1 - failure;
      passing_real[path] *= 1 - real_[layer][path];
    }
    prefix.alone[layer] = alone;
  }
  if (layers_exact_) return;
  for (std::size_t path = 0; path < kLanes; ++path) {
    prefix.added.add(passing_dense[path] - passing_real[path]);
  }
}

Estimate JointOdds::joint(std::size_t layers) const {
  const Prefix& prefix = prefixes_[layers - fewest_];
  double failure = 0;
  double variance = 0;
  bool all_exact = true;
  for (const std::size_t layer : prefix.likeliest_first) {
    const double own = exact_[layer].failure;
    const Estimate alone =
        independent_ ? Estimate{.failure = 1 - failure} : prefix.alone[layer].estimate();
    failure += own * alone.failure;
    variance += own * own * alone.error * alone.error;
    all_exact = all_exact && is_exact(layer);
  }
  if (!all_exact) {
    // The error allows for one failing path that the sample happened to miss.
    constexpr double kLeastMissed = 0.2;
    const bool seen_whole =
        seat_.trace_packets() && paths_ >= static_cast<double>(*seat_.trace_packets());
    const double missed = std::max(heaviest_close_, seen_whole ? 0 : kLeastMissed);
    failure += prefix.added.sum / paths_;
    variance += (prefix.added.step_squares / 2 + missed * missed) / (paths_ * paths_);
  }
  return {std::clamp(failure, 0.0, 1.0), std::sqrt(variance)};
}

std::optional<double> JointOdds::alone(std::size_t layer) const {
  if (!layers_exact_ || independent_) return std::nullopt;
  return prefixes_.back().alone[layer].estimate().failure;
}

double JointOdds::failure(std::size_t layer) const {
  const double added = is_exact(layer) ? 0 : added_[layer] / paths_;
  return std::clamp(exact_[layer].failure + added, 0.0, 1.0);
}

}  // namespace layercast::inline planner
