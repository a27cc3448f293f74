// Checks the shuffled code's w and P against the proven bound, on a finer grid than the tests can
// afford. It fails if the bound is above the law anywhere.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "core/base/parallel.h"
#include "core/coding/shuffled_bound.h"
#include "core/scenario/limits.h"

namespace layercast {
namespace {

// Each K and each N - K is this share above the last. It also has both sides of each step of a
// small w, where the rule is tightest.
std::vector<LayerAllocation> grid(double step, bool sturdy) {
  constexpr std::uint32_t kSmallWeight = 40;
  const auto next = [&](std::uint32_t count) -> std::uint32_t { return count * (1 + step) + 1; };
  std::vector<LayerAllocation> layers;
  for (std::uint32_t k = 0; k < kMaxLayerPackets;) {
    k = std::min(next(k), kMaxLayerPackets);
    const auto weight = [&](std::uint32_t n) {
      return std::min(ShuffledCode::of({k, n}, sturdy).value_or(ShuffledCode()).weight,
                      kSmallWeight);
    };
    for (std::uint32_t n = k + 1, due = n; n <= kMaxBudget; ++n) {
      if (n != due && weight(n - 1) == weight(n + 1)) continue;
      if (n == due) due = k + next(n - k);
      if (const auto code = ShuffledCode::of({k, n}, sturdy)) layers.push_back({k, n, *code});
    }
  }
  return layers;
}

int run(int argc, char** argv) {
  double step = 0.03;
  unsigned threads = 8;
  bool sturdy = false;
  CLI::App app("Checks the shuffled code's rule against its bound");
  app.add_option("--step", step)->check(CLI::Range(0.0, 1.0));
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_flag("--sturdy", sturdy);
  CLI11_PARSE(app, argc, argv);

  const std::vector<LayerAllocation> layers = grid(step, sturdy);
  std::vector<double> ratios(layers.size());
  in_parallel(layers.size(), threads,
              [&](std::size_t i) { ratios[i] = bound_over_law(layers[i]); });
  const auto worst = std::ranges::max_element(ratios);
  const LayerAllocation& layer = layers[worst - ratios.begin()];
  fmt::print("{} layers. The bound is at most {:.3f} of the law, at {} in {}.\n", layers.size(),
             *worst, layer.source_packets, layer.packets);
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
