#include <gtest/gtest.h>

#include <cmath>

#include "core/planner/report/advice.h"
#include "core/planner/scenarios.h"
#include "core/planner/untuned_scenario.h"

namespace layercast {
namespace {

// Tries every choice of modes and packets, for an ideal code under independent loss.
class Exhaustive {
 public:
  explicit Exhaustive(const Scenario& scenario) : scenario_(scenario) {}

  bool fits(std::uint32_t budget) const {
    return fits(0, budget, std::vector<double>(scenario_.groups.size(), 1));
  }

 private:
  static double at_least(std::uint32_t wanted, std::uint32_t sent, double loss) {
    double chance = 1;
    double exactly = std::pow(loss, sent);
    for (std::uint32_t heard = 0; heard < wanted; ++heard) {
      chance -= exactly;
      exactly *= (sent - heard) / (heard + 1.0) * (1 - loss) / loss;
    }
    return chance;
  }

  bool fits(std::uint32_t layer, std::uint32_t slots, const std::vector<double>& successes) const {
    if (layer == scenario_.video.layers()) return true;
    for (std::size_t mode = 0; mode < scenario_.modes.size(); ++mode) {
      const std::uint32_t sources =
          divide_up(scenario_.video.sizes[0][layer], scenario_.packet_bytes_in(mode));
      for (std::uint32_t packets = sources; packets <= slots; ++packets) {
        std::vector<double> next = successes;
        for (std::size_t group = 0; group < next.size(); ++group) {
          if (scenario_.groups[group].target_layer <= layer) continue;
          next[group] *=
              at_least(sources, packets, mean_loss(in_mode(scenario_.groups[group].loss, mode), 1));
        }
        if (std::ranges::min(next) >= scenario_.plan_for && fits(layer + 1, slots - packets, next))
          return true;
      }
    }
    return false;
  }

  const Scenario& scenario_;
};

Scenario small_cell(std::uint64_t seed) {
  Scenario scenario = untuned_scenario(seed, 14);
  scenario.budget = 1;
  scenario.video.sizes[0].resize(std::min<std::size_t>(scenario.video.layers(), 3));
  for (Group& group : scenario.groups) {
    group.target_layer = std::min(group.target_layer, scenario.video.layers());
    group.loss = without_bursts(group.loss);
  }
  add_modes(scenario, seed, 4);
  return scenario;
}

TEST(Modes, TheSmallestBudgetIsWithinTwoSlotsOfAnExhaustiveSearch) {
  for (std::uint64_t seed = 0; seed < 25; ++seed) {
    const Scenario scenario = small_cell(seed);
    const std::uint32_t smallest = min_budget(scenario).value();
    EXPECT_TRUE(Exhaustive(scenario).fits(smallest)) << seed;
    EXPECT_FALSE(Exhaustive(scenario).fits(smallest - 3)) << seed;
  }
}

TEST(Modes, TheBaseGoesRobustlyAndTheTopFastInFewerSlotsThanOneModeTakes) {
  const Planner planner(example("../tests/cases/data/three-modes"));
  const Assessment assessment = assess(planner);
  const auto payload = [&](const LayerAllocation& layer) {
    return planner.scenario().packet_bytes_in(layer.mode);
  };
  EXPECT_LT(payload(assessment.limiting.allocation.layers.front()),
            payload(assessment.limiting.allocation.layers.back()));
  EXPECT_LT(1.3 * *assessment.min_budget, best_single_mode(planner)->min_budget);
}

TEST(Modes, ThatTheScenarioNamesAreKept) {
  Scenario scenario = small_cell(3);
  scenario.coding.modes.assign(scenario.video.layers(), 1);
  scenario.budget = 2 * min_budget(scenario).value();
  for (const LayerAllocation& layer : assess(Planner(scenario)).limiting.allocation.layers)
    EXPECT_EQ(layer.mode, 1);
}

}  // namespace
}  // namespace layercast
