#include "core/planner/probability/bad_draw.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "core/coding/code_record.h"
#include "core/coding/codes/rank_odds.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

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

}  // namespace

double failure_if_lost(const LayerAllocation& layer, std::uint32_t lost) {
  const double by_law =
      layer.failure_by_count(std::int64_t{layer.packets} - lost - layer.source_packets);
  const std::uint32_t dense = record_of(layer.code).globals;
  return lost > dense ? by_law : std::min(by_law, RankOdds::of({}).failure(lost, dense));
}

double chance_of_bad_draw(const LayerAllocation& layer, double loss) {
  if (layer.has_count_law()) {
    const Binomial losses(layer.packets, loss);
    const std::uint32_t most = std::min(losses.last(), layer.packets - layer.source_packets);
    double failure = 0;
    for (std::uint32_t lost = losses.first; lost <= most; ++lost)
      failure += losses.at(lost) * failure_if_lost(layer, lost);
    return failure;
  }
  const RandomCode code = layer.as_random();
  const std::uint32_t sources = std::min(layer.packets, code.copies * layer.source_packets);
  const Binomial missing(layer.source_packets, whole_power(loss, code.copies));
  const Binomial repair(layer.packets - sources, 1 - loss);
  RankOdds& odds = RankOdds::of(code);
  if (odds.failure(missing.last(), repair.first) == 0) return 0;
  double failure = 0;
  for (std::uint32_t lost = missing.first; lost <= missing.last(); ++lost) {
    for (std::uint32_t rows = std::max(repair.first, lost); rows <= repair.last(); ++rows) {
      failure += missing.at(lost) * repair.at(rows) * odds.failure(lost, rows);
    }
  }
  return failure;
}

}  // namespace layercast::inline planner
