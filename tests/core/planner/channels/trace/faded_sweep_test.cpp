// The sample at each offset, against the recursion for just the slots that the trace leaves.
#include "core/planner/channels/trace/faded_sweep.h"

#include <gtest/gtest.h>

#include <array>

#include "core/planner/channels/chain/recursion.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

// Two layers take turns. The trace has a period of 37 packets, and a seam unless it has 111.
TEST(FadedSweep, LiesBetweenTheWorseLayerAndTheirSumAtEveryOffset) {
  for (const std::size_t packets : {111, 130, 300}) {
    std::vector<std::uint8_t> lost(packets);
    for (std::size_t packet = 0; packet < packets; ++packet)
      lost[packet] = packet % 37 < 9 || packet % 37 == 20;
    const auto trace = std::make_shared<const LossTrace>(lost);
    LossModel loss{TraceReplay{{trace}, 20}};
    loss.cell_fades = {0.3, 50};
    Scenario scenario = one_group({20, 12}, loss, 100);
    scenario.spread_ms = 0;
    const UsedSlots slots = UsedSlots::evenly(scenario.timeline(), 100);
    std::array<std::vector<std::uint32_t>, 2> turns;
    for (std::uint32_t slot = 0; slot < slots.size(); ++slot) turns[slot % 2].push_back(slot);
    const std::array layers{PlacedLayer({20, 50}, turns[0]), PlacedLayer({12, 50}, turns[1])};

    const PhoneModel phone{&loss};
    const TraceLoop loop(*trace, 20);
    FadedSweep sweep(slots, phone, loop, 0.01, packets);
    ASSERT_TRUE(sweep.is_affordable());
    const std::vector<FailingOffsets> failing = sweep.failing(layers);
    PhoneChannel fades(phone, 0);
    fades.trace = nullptr;
    // Slots are half a packet apart, so at these offsets none is near an edge.
    for (double offset = 0.26; offset < loop.lost.size(); offset += 0.5) {
      double worse = 0;
      double sum = 0;
      for (const PlacedLayer& layer : layers) {
        const PlacedLayer left = layer.without([&](std::uint32_t slot) {
          return lost[static_cast<std::size_t>(offset + slots.ms[slot] / 20) % packets] != 0;
        });
        const double failure = exact_failure(fades, slots, left).value();
        worse = std::max(worse, failure);
        sum += failure;
      }
      const auto found = std::ranges::upper_bound(
          failing, static_cast<TracePlace>(offset * kTracePacket), {}, &FailingOffsets::end);
      ASSERT_NE(found, failing.end());
      EXPECT_GE(sweep.bound_in_pass(found->failure), worse) << packets << " " << offset;
      EXPECT_LE(found->failure, sweep.bound_in_pass(sum)) << packets << " " << offset;
    }
  }
}

}  // namespace
}  // namespace layercast
