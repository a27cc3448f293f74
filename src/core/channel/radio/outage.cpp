#include "core/channel/radio/outage.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace layercast::inline channel {
namespace {

// The counts of Poisson's law that are not negligible, worked out from the likeliest.
struct Poisson {
  explicit Poisson(double mean) {
    const int likeliest = static_cast<int>(mean);
    const int reach = mean > 0 ? static_cast<int>(9 * std::sqrt(mean)) + 12 : 0;
    first = std::max(likeliest - reach, 0);
    chances.assign(likeliest + reach + 1 - first, 1);
    for (int count = likeliest; count > first; --count)
      chances[count - 1 - first] = chances[count - first] * count / mean;
    for (int count = likeliest; count < likeliest + reach; ++count)
      chances[count + 1 - first] = chances[count - first] * mean / (count + 1);
    const double all = std::accumulate(chances.begin(), chances.end(), 0.0);
    for (double& chance : chances) chance /= all;
  }

  int first = 0;
  std::vector<double> chances;
};

// Of `count` equal branches, in units of one's scatter. Their power is the time of the point
// count + J of a Poisson process, where J has Poisson's law with the mean `sight`.
double of_equal_branches(int count, double sight, double level) {
  if (std::sqrt(level) > std::sqrt(sight + count) + 7) return 1;
  const Poisson more(sight);
  const Poisson points(level);
  double sum = 0;
  double needs_no_more = 0;
  std::size_t next = 0;
  for (int number = points.first; const double chance : points.chances) {
    for (; next < more.chances.size() && count + more.first + static_cast<int>(next) <= number;
         ++next)
      needs_no_more += more.chances[next];
    sum += chance * needs_no_more;
    ++number;
  }
  return std::min(sum, 1.0);
}

}  // namespace

double outage(const Branches& branches, double level) {
  constexpr int kSteps = 32;
  constexpr double kFarInTail = 30;
  const double first = branches.first_scatter;
  const double other = branches.other_scatter;
  const auto of_first = [&](int count, double below) {
    return of_equal_branches(count, branches.sight / first, below / first);
  };
  if (branches.count == 1 || other == 0) return of_first(1, level);
  if (first == other) return of_first(branches.count, level);

  // The others' sum has a gamma law, whose stretches are finest where it is densest.
  const double most = std::min(level / other, kFarInTail);
  double sum = 0;
  double before = 0;
  for (int step = 1; step <= kSteps; ++step) {
    const auto power_at = [&](double steps) { return most * steps * steps / (kSteps * kSteps); };
    const double so_far = of_equal_branches(branches.count - 1, 0, power_at(step));
    sum += (so_far - std::exchange(before, so_far)) *
           of_first(1, level - other * power_at(step - 0.5));
  }
  return sum;
}

}  // namespace layercast::inline channel
