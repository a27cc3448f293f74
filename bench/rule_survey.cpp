// Checks the shuffled code's w and P against the proven bound, on a finer grid than the tests can
// afford. It fails if the bound is above the law anywhere.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "core/base/parallel.h"
#include "core/base/random.h"
#include "core/coding/codes/shuffled_rule.h"
#include "core/coding/shuffled_bound.h"
#include "core/scenario/limits.h"

namespace layercast {
namespace {

// Beyond it, heavier rows hardly change the law or P.
constexpr double kNextToNothing = 0.00055;

// K, N - K and w rise by this share, or by 1. Beyond 20 K, N rises ten times as fast. Each line of
// the grid starts at a place of its own, so another seed checks other layers.
std::vector<LayerAllocation> grid(double step, std::uint32_t least, std::uint32_t most,
                                  std::uint64_t seed) {
  Random random(Stream::kPlanSearch, {seed});
  const auto next = [&](std::uint32_t count, double share) -> std::uint32_t {
    return count * (1 + 2 * share * random.uniform()) + 1;
  };
  std::vector<LayerAllocation> layers;
  for (std::uint32_t k = least; k <= most; k = k == most ? k + 1 : std::min(next(k, step), most)) {
    for (std::uint32_t n = k + 1; n <= kMaxBudget;
         n = k + next(n - k, n < 20 * k ? step : 10 * step)) {
      const std::optional<ShuffledCode> lightest = ShuffledCode::of({k, n}, kMostWaste);
      for (std::uint32_t w = lightest ? lightest->weight : k; w <= k / 2; w = next(w, step)) {
        const std::optional<ShuffledCode> code = code_of_weight({k, n}, w);
        if (code) layers.push_back({k, n, *code});
        if (code && code->waste < kNextToNothing) break;
      }
    }
  }
  return layers;
}

int run(int argc, char** argv) {
  double step = 0.1;
  std::uint32_t least = 1;
  std::uint32_t most = kMaxLayerPackets;
  std::uint64_t seed = 1;
  unsigned threads = 8;
  CLI::App app("Checks the shuffled code's rule against its bound");
  app.add_option("--step", step, "0 for every K and N")->check(CLI::Range(0.0, 1.0));
  app.add_option("--from", least, "The least K")->check(CLI::Range(1U, kMaxLayerPackets));
  app.add_option("--to", most, "The largest K")->check(CLI::Range(1U, kMaxLayerPackets));
  app.add_option("--seed", seed);
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const std::vector<LayerAllocation> layers = grid(step, least, most, seed);
  if (layers.empty()) throw std::runtime_error("no such layer has XOR rows");
  std::vector<double> ratios(layers.size());
  in_parallel(layers.size(), threads,
              [&](std::size_t i) { ratios[i] = bound_over_law(layers[i]); });
  const auto worst = std::ranges::max_element(ratios);
  const LayerAllocation& layer = layers[worst - ratios.begin()];
  fmt::print("{} layers. The bound is at most {:.3f} of the law, at {} in {} with w = {}.\n",
             layers.size(), *worst, layer.source_packets, layer.packets,
             std::get<ShuffledCode>(layer.code).weight);
  return *worst <= 1 ? 0 : 1;
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  return layercast::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
