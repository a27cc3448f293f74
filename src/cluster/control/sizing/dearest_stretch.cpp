#include "cluster/control/sizing/dearest_stretch.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "os/clock.h"

namespace layercast::inline control {
namespace {

double sum_of(std::span<const double> costs, Range stretch) {
  return std::reduce(costs.begin() + stretch.begin, costs.begin() + stretch.end);
}

// The stretch that leaves the most work waiting at this pace, by Lindley's recursion for a queue.
Range longest_queue(std::span<const double> costs, double pace) {
  Range longest{0, 1};
  double most = -HUGE_VAL;
  double waiting = 0;
  for (std::uint32_t first = 0, segment = 0; segment < costs.size(); ++segment) {
    if (waiting <= 0) std::tie(first, waiting) = std::pair(segment, 0.0);
    waiting += costs[segment] - pace;
    if (waiting > most) std::tie(most, longest) = std::pair(waiting, Range{first, segment + 1});
  }
  return longest;
}

}  // namespace

// Dinkelbach's method for the greatest ratio: each stretch's pace finds one that asks for more.
Range dearest_stretch(std::span<const double> costs, double backlog) {
  const auto pace_of = [&](Range some) { return sum_of(costs, some) / (some.size() + backlog); };
  Range stretch{0, static_cast<std::uint32_t>(costs.size())};
  while (true) {
    const Range next = longest_queue(costs, pace_of(stretch));
    if (pace_of(next) <= pace_of(stretch)) return stretch;
    stretch = next;
  }
}

double pace_against(const Planner& planner, std::uint32_t dearest, std::span<const double> costs,
                    double backlog, const Meter& meter) {
  constexpr std::uint64_t kMostSamples = 12;
  constexpr Duration kPatience = std::chrono::seconds(2);
  constexpr double kWorthATiming = 0.95;
  const Range stretch = dearest_stretch(costs, backlog);
  const double guess = sum_of(costs, stretch) / stretch.size();
  // A backlog that is left at the end of a short run would gain little.
  const double frames = stretch.size() + (stretch.size() < costs.size() ? backlog : 0);
  if (guess * stretch.size() / frames >= kWorthATiming * std::ranges::max(costs)) return 1;

  // The search's dearest was partly so by chance, and a core's speed drifts. So the two take turns.
  const Duration limit = process_cpu_time() + kPatience;
  const std::uint64_t samples = std::min<std::uint64_t>(kMostSamples, stretch.size());
  double guessed = 0;
  double played = 0;
  double peak = 0;
  std::uint64_t turns = 0;
  for (; turns < samples && process_cpu_time() < limit; ++turns) {
    const std::uint32_t segment = stretch.begin + (2 * turns + 1) * stretch.size() / 2 / samples;
    guessed += costs[segment];
    played += cost_of_a_phone(planner, segment, meter);
    peak += cost_of_a_phone(planner, dearest, meter);
  }
  if (guessed == 0 || peak == 0) return 1;
  const double pace = sum_of(costs, stretch) * played / guessed / frames;
  return std::clamp(pace * turns / peak, 1 / (1 + backlog), 1.0);
}

}  // namespace layercast::inline control
