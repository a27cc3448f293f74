#include "core/planner/video/ladder.h"

#include <algorithm>

#include "core/planner/report/alternatives.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/cap.h"
#include "core/scenario/layer_limit.h"

namespace layercast::inline planner {
namespace {

constexpr std::int64_t kParts = 400;

// With the others in proportion, and each in the largest mode that it may have.
std::uint32_t most_bytes_of_largest(const Scenario& steady) {
  const Problem problem(steady);
  const LayerSizes& sizes = steady.video.sizes.front();
  std::uint64_t most = ~0U;
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    if (sizes[layer] == 0) continue;
    const std::uint64_t own = most_layer_bytes(steady, problem.modes(layer).back());
    most = std::min(most, own * std::ranges::max(sizes) / sizes[layer]);
  }
  return most;
}

}  // namespace

Scenario at_mean_sizes(Scenario scenario) {
  Video& video = scenario.video;
  video.capped = false;
  video.cap.reset();
  const LayerSizes mean = Problem(scenario).mean_sizes();
  video.sizes.assign(1, mean);
  for (VideoStream& stream : video.streams) {
    stream.variation = 0;
    stream.files.clear();
  }
  video.hashes.clear();
  return scenario;
}

std::optional<std::uint8_t> mode_at_its_limit(const Scenario& steady) {
  // Wider than the search's grain.
  constexpr double kNear = 1.01;
  const LayerSizes& sizes = steady.video.sizes.front();
  const Problem problem(steady);
  const bool is_largest = std::ranges::max(sizes) >= most_bytes_of_largest(steady);
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    for (const std::uint8_t mode : problem.modes(layer)) {
      if (kNear * sizes[layer] <= static_cast<double>(most_layer_bytes(steady, mode))) continue;
      if (is_largest || kNear * min_budget(steady).value_or(steady.budget) < steady.budget)
        return mode;
    }
  }
  return std::nullopt;
}

// It searches the bytes of the largest layer, from the most that the limits allow.
std::optional<LayerSizes> highest_ladder(const Scenario& scenario) {
  Scenario steady = at_mean_sizes(scenario);
  const LayerSizes mean = steady.video.sizes.front();
  const std::int64_t now = std::ranges::max(mean);
  if (now == 0) return std::nullopt;
  const std::int64_t most = most_bytes_of_largest(steady);

  const std::optional<std::uint32_t> needed = min_budget(steady);
  const std::int64_t guess = std::min(most, now * steady.budget / needed.value_or(steady.budget));
  const auto fits_without = [&](std::int64_t bytes) {
    steady.video.sizes.front() = with_largest_layer(mean, most - bytes);
    return fits(steady);
  };
  // The search's grain must not take away from a video that fits as it is.
  const std::int64_t least = now <= most && fits_without(most - now) ? now : 1;
  const std::optional<std::uint32_t> cut =
      first_enough(most - guess, 0, most - least, fits_without, 1 + guess / kParts);
  if (!cut) return std::nullopt;
  return with_largest_layer(mean, most - *cut);
}

}  // namespace layercast::inline planner
