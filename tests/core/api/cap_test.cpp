#include <gtest/gtest.h>

#include <cmath>
#include <stdexcept>

#include "core/api/small_broadcast.h"

namespace layercast {
namespace {

using Sizes = std::vector<std::uint32_t>;

TEST(EncoderCap, UnforeseenSizesAreCutUntilTheyCanBeSent) {
  const BroadcastPlan plan = small_plan({"video.capped=true"});
  const EncoderCap cap = plan.cap().value();
  EXPECT_EQ(plan.cut_to_fit(plan.layer_bytes(0)).value(), plan.layer_bytes(0));
  const PacketEncoder encoder(plan, {1});
  for (const Sizes& sizes : {Sizes{90'000, 10, 10}, Sizes{5000, 0, 50'000}}) {
    const Sizes cut = plan.cut_to_fit(sizes).value();
    std::vector<Bytes> layers;
    double slots = 0;
    for (const std::uint32_t bytes : cut) {
      const std::size_t layer = layers.size();
      slots += cap.slots_per_packet[layer] * std::ceil(1.0 * bytes / cap.packet_bytes[layer]);
      layers.emplace_back(bytes);
    }
    EXPECT_LE(slots, cap.slots);
    EXPECT_GT(slots, 0.7 * cap.slots);
    EXPECT_EQ(encoder.encode_segment(0, layers).layers_sent, 3U);
  }
}

TEST(EncoderCap, AnyPlanHasOneAndCutsOnlyASizeForEachLayer) {
  const BroadcastPlan plan = small_plan();
  EXPECT_LE(plan.cap().value().slots, plan.budget());
  EXPECT_GT(plan.cap().value().slots, 0.7 * plan.budget());
  EXPECT_THROW(plan.cut_to_fit({100}), std::invalid_argument);
}

}  // namespace
}  // namespace layercast
