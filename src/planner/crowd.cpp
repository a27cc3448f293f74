#include "planner/crowd.h"

#include <algorithm>
#include <cmath>

namespace layercast {

Crowd sample_crowd(const Scenario& scenario) {
  // Fewer paths at large budgets, where each costs more and chance matters less.
  constexpr std::uint32_t kSlotsInAll = 200'000;
  const std::uint32_t blocks = std::clamp(kSlotsInAll / scenario.budget, 4U, 24U);
  Crowd crowd;
  for (const Group& group : scenario.groups) {
    const double share = 1.0 * group.phones / scenario.phones();
    const Sample sample{.round = 1 + group.first_phone,
                        .blocks = static_cast<std::uint32_t>(std::ceil(share * blocks))};
    for (std::uint32_t block = 0; block < sample.blocks; ++block) {
      crowd.push_back(draw_crowd(group.loss, scenario.timing(), sample, block));
      // Corruption takes the same toll of every allocation, so it is left out.
      crowd.back().weight.fill(share / static_cast<double>(sample.blocks * kLanes));
    }
  }
  return crowd;
}

}  // namespace layercast
