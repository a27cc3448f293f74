#include "cluster/control/sizing/dearest_stretch.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "core/base/random.h"
#include "core/scenario/load.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

double pace_of(const std::vector<double>& costs, Range stretch, double backlog) {
  return std::reduce(costs.begin() + stretch.begin, costs.begin() + stretch.end) /
         (stretch.size() + backlog);
}

TEST(DearestStretch, NoOtherAsksForMore) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(Stream::kPlanSearch, {seed});
    std::vector<double> costs(1 + random.below(40));
    for (double& cost : costs) cost = random.below(3) * random.uniform();
    const double backlog = 5 * random.uniform();
    const double pace = pace_of(costs, dearest_stretch(costs, backlog), backlog);
    for (std::uint32_t end = 1; end <= costs.size(); ++end) {
      for (std::uint32_t begin = 0; begin < end; ++begin)
        ASSERT_LE(pace_of(costs, {begin, end}, backlog), pace + 1e-9) << seed;
    }
  }
}

// A phone's cost is here the size of its one layer.
double share_with_peak_of(std::uint32_t segments, double guessed_peak) {
  const TemporaryDirectory folder;
  std::string sizes = "layer1\n";
  std::vector<double> guesses;
  for (std::uint32_t row = 0; row < 20; ++row) {
    const bool is_peak = row < segments;
    sizes += is_peak ? "39900\n" : "9900\n";
    guesses.push_back(is_peak ? guessed_peak : 10);
  }
  write_file(folder / "sizes.csv", sizes);
  write_file(folder / "cell.toml", R"(budget = 60
packet_bytes = 1000
spread_ms = 0
video.sizes = "sizes.csv"
group = [{name = "all", phones = 4, target_layer = 1, loss = 0}])");
  const Planner planner(load_scenario({.file = folder / "cell.toml"}).scenario);
  const auto meter = [](Phones& tuned, std::span<const std::uint32_t> phones) {
    return 1.0 * phones.size() * tuned.explain(phones[0]).layers[0].rank;
  };
  return pace_against(planner, 0, guesses, 1, meter);
}

TEST(DearestStretch, ABacklogAbsorbsALonePeakButNotALastingOne) {
  EXPECT_DOUBLE_EQ(share_with_peak_of(1, 40), 0.5);
  EXPECT_DOUBLE_EQ(share_with_peak_of(9, 40), 0.9);
  EXPECT_EQ(share_with_peak_of(20, 40), 1);
}

TEST(DearestStretch, AWrongGuessOfThePeaksCostDoesNotChangeThePace) {
  EXPECT_DOUBLE_EQ(share_with_peak_of(9, 25), 0.9);
  EXPECT_DOUBLE_EQ(share_with_peak_of(9, 400), 0.9);
}

}  // namespace
}  // namespace layercast
