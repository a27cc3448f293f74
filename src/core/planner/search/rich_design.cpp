#include "core/planner/search/rich_design.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace layercast::inline planner {
namespace {

// A smaller gain in bitrate may be the sample's noise.
constexpr double kLeastGain = 1e-3;

std::size_t top_layer(const Design& design) {
  std::size_t top = design.layers.size();
  while (top > 0 && design.layers[top - 1].rate == 0) --top;
  return top;
}

// The layers that must be sent keep their lean packets, and the others up to `top` share the rest.
// Nothing if that is too little for them.
std::optional<Design> start_for(const Search& search, Goal goal, Design design, std::size_t top) {
  constexpr double kMostTimesUsual = 3;
  const Problem& problem = search.problem();
  std::vector<double> packets = wanted_packets(problem, design);
  std::vector<std::size_t> optional;
  double left = search.slots().size();
  double sources = 0;
  double wanted = 0;
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    const std::uint8_t mode = design.layers[layer].mode;
    if (goal == Goal::kMostBitrate && problem.is_promised(layer)) {
      left -= packets[layer];
    } else if (layer >= top) {
      packets[layer] = 0;
    } else {
      const double usual =
          problem.source_packets(layer, mode) * usual_rate(problem.scenario(), mode);
      packets[layer] = std::clamp(packets[layer], usual, kMostTimesUsual * usual);
      optional.push_back(layer);
      sources += problem.source_packets(layer, mode);
      wanted += packets[layer];
    }
  }
  if (sources > std::max(left, 0.0)) return std::nullopt;
  for (const std::size_t layer : optional) {
    const double least = problem.source_packets(layer, design.layers[layer].mode);
    if (wanted > left && wanted > sources)
      packets[layer] = least + (packets[layer] - least) * (left - sources) / (wanted - sources);
  }
  return with_packets(problem, std::move(design), packets);
}

// What is missed for certain without the layers above `top`.
double worth_above(Search& search, Goal goal, const Evaluation& evaluation, std::size_t top) {
  const Worth worth = search.worth(evaluation, goal);
  double sum = 0;
  for (std::size_t layer = top; layer < worth.size(); ++layer) {
    sum += std::accumulate(worth[layer].begin(), worth[layer].end(), 0.0) /
           static_cast<double>(worth[layer].size());
  }
  return sum;
}

}  // namespace

Evaluation richest_design(Search& search, Goal goal, const Design& lean, const Design& rich) {
  const Problem& problem = search.problem();
  if (!problem.scenario().coding.packets.empty()) {
    Design even = rich;
    for (LayerDesign& layer : even.layers) layer.order = {};
    return search.balance(even, goal);
  }
  std::optional<Evaluation> best;
  for (std::size_t top = problem.layers(); top > 0; --top) {
    if (best && best->cost <= worth_above(search, goal, *best, top)) break;
    const bool is_warm = top == top_layer(rich) && rich != lean && goal == Goal::kMostBitrate;
    const std::optional<Design> start = start_for(search, goal, lean, top);
    if (start) {
      Evaluation tried =
          is_warm ? search.balance(rich, goal, Search::kNarrowTrust) : search.balance(*start, goal);
      if (!best || tried.cost < best->cost) best = std::move(tried);
    }
    if (goal == Goal::kMostBitrate && problem.is_promised(top - 1)) break;
  }
  if (!best) return search.balance(lean, goal);

  // Few packets can fall well or badly on a trace, by more than one slot is worth.
  constexpr std::uint32_t kFewSlots = 300;
  constexpr int kDithers = 3;
  Design shifted = best->design;
  for (int tries = 0; tries < kDithers && problem.is_rough() && search.slots().size() < kFewSlots &&
                      best->cost > kLeastGain;
       ++tries) {
    ++shifted.dither;
    Evaluation tried = search.balance(shifted, goal, Search::kNarrowTrust);
    if (tried.cost < best->cost) best = std::move(tried);
  }
  return *std::move(best);
}

Evaluation with_richest_modes(Search& search, Goal goal, const FirstGuess& guess, Evaluation best) {
  // A mode is tried if it is this near to the present one, in the order of their payloads.
  constexpr std::ptrdiff_t kNeighbours = 2;
  const Problem& problem = search.problem();
  for (bool improved = true; std::exchange(improved, false);) {
    for (std::size_t layer = problem.layers(); layer-- > 0 && best.cost > kLeastGain;) {
      const std::vector<std::uint8_t> modes = problem.modes(layer);
      const auto present = std::ranges::find(modes, best.design.layers[layer].mode);
      for (auto mode = modes.begin(); mode != modes.end(); ++mode) {
        const bool is_possible =
            goal == Goal::kMostOnTarget || std::isfinite(guess.packets[layer][*mode]);
        if (mode == present || std::abs(mode - present) > kNeighbours || !is_possible ||
            best.design.layers[layer].rate == 0)
          continue;
        Evaluation tried =
            search.balance(with_mode(problem, guess, best.design, layer, *mode), goal);
        // A mode that only lowered the risk would make the bitrate fall as the budget grows.
        if (tried.cost >= best.cost - kLeastGain || tried.missed > best.missed) continue;
        best = std::move(tried);
        improved = true;
      }
    }
  }
  return best;
}

}  // namespace layercast::inline planner
