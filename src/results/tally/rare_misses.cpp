#include "results/tally/rare_misses.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/planner/probability/chance.h"
#include "core/planner/probability/rank.h"
#include "results/tally/trace_variance.h"

namespace layercast::inline results {
namespace {

constexpr std::uint32_t kPlansExamined = 4;

// A stored plan is consistent in itself, but may be another run's.
bool fits(const Scenario& scenario, const Allocation& allocation) {
  const std::size_t modes = scenario.mode_count();
  return allocation.schedule.size() == scenario.budget &&
         allocation.layers.size() == scenario.video.layers() &&
         std::ranges::all_of(allocation.layers, [&](const auto& one) { return one.mode < modes; });
}

// The counts of a binomial distribution that are not negligible.
struct Binomial {
  Binomial(std::uint32_t tries, double chance)
      : first(std::min(static_cast<std::uint32_t>((tries + 1) * chance), tries)), chances{1} {
    constexpr double kNegligible = 1e-7;
    for (std::uint32_t count = first; count < tries && chances.back() > kNegligible; ++count) {
      chances.push_back(chances.back() * (tries - count) * chance / ((count + 1) * (1 - chance)));
    }
    for (; first > 0 && chances.front() > kNegligible; --first) {
      chances.insert(chances.begin(),
                     chances.front() * first * (1 - chance) / ((tries - first + 1) * chance));
    }
    const double sum = std::accumulate(chances.begin(), chances.end(), 0.0);
    for (double& each : chances) each /= sum;
  }

  std::uint32_t last() const { return first + chances.size() - 1; }
  double at(std::uint32_t count) const { return chances[count - first]; }

  std::uint32_t first;
  std::vector<double> chances;
};

// The chance of hearing enough packets, but dependent ones.
double rank_failure(const LayerAllocation& layer, double loss) {
  const std::uint32_t sources = std::min(layer.packets, layer.code.copies * layer.source_packets);
  const Binomial missing(layer.source_packets, whole_power(loss, layer.code.copies));
  const Binomial repair(layer.packets - sources, 1 - loss);
  RankOdds& odds = RankOdds::of(layer.code);
  if (odds.failure(missing.last(), repair.first) == 0) return 0;
  double failure = 0;
  for (std::uint32_t lost = missing.first; lost <= missing.last(); ++lost) {
    for (std::uint32_t rows = std::max(repair.first, lost); rows <= repair.last(); ++rows) {
      failure += missing.at(lost) * repair.at(rows) * odds.failure(lost, rows);
    }
  }
  return failure;
}

// The chance that one draw fails two given phones, times the other phones that each is paired with.
// They fail on the same dependency when one phone that heard the packets of both would.
double coefficient_variance(const Group& group, const Allocation& allocation) {
  double both_fail = 0;
  for (const LayerAllocation& layer : std::span(allocation.layers).first(group.target_layer)) {
    // Local rows are never dependent, and the dense rows make up for XOR rows that are.
    if (layer.code.groups > 1 || layer.code.weight > 0) continue;
    const double loss = mean_loss(in_mode(group.loss, layer.mode), group.coverage / 2);
    both_fail += rank_failure(layer, loss * loss);
  }
  both_fail = std::min(both_fail, 1.0);
  return both_fail * (1 - both_fail) * std::max(group.phones * group.coverage - 1, 0.0);
}

}  // namespace

void RareMisses::add(const Plan& plan) {
  if (scenario_.channel_restarts || plan.segment < next_segment_) return;
  if (!fits(scenario_, plan.allocation)) return;
  next_segment_ = plan.segment + divide_up(scenario_.segments, kPlansExamined);
  ++plans_;
  const BlockSampler sampler(scenario_.timeline());
  for (std::size_t index = 0; index < sums_.size(); ++index) {
    const Group& group = scenario_.groups[index];
    sums_[index] += coefficient_variance(group, plan.allocation) +
                    trace_variance(scenario_, group, plan, sampler);
  }
}

}  // namespace layercast::inline results
