#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/scenarios.h"
#include "core/planner/video/cap_choice.h"
#include "core/scenario/cap.h"

namespace layercast {
namespace {

TEST(CapEstimate, AnyMixOfLayersThatFillsTheCapHasACertificate) {
  Scenario scenario = one_group({20, 40, 80}, independent(0.1), 220);
  scenario.groups.push_back(scenario.groups[0]);
  scenario.groups[1].first_phone = scenario.groups[0].phones;
  scenario.groups[1].loss = independent(0.5);
  scenario.groups[1].target_layer = 1;
  const Planner planner(scenario);
  const Cap cap = cap_of(planner).value();
  Cap higher = cap;
  higher.slots += cap.slots / 5;
  Random random(Stream::kLayerSizes, {1});
  for (int trial = 0; trial < 12; ++trial) {
    LayerSizes sizes(3);
    for (std::uint32_t& bytes : sizes) bytes = 1 + 1e7 * random.uniform() * (trial < 3 ? 0 : 1);
    sizes[trial % 3] += 1'000'000;
    EXPECT_TRUE(planner.memory().certified_alone(cut_to_cap(cap, sizes))) << trial;
    EXPECT_FALSE(planner.memory().certified_alone(cut_to_cap(higher, sizes))) << trial;
  }
}

}  // namespace
}  // namespace layercast
