// The bound from a count of packets, against the recursion for just the slots that are left.
#include "core/planner/channels/trace/thinned_odds.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"
#include "core/planner/channels/chain/recursion.h"
#include "core/planner/probability/chance.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

UsedSlots even_slots(std::uint32_t count) {
  return UsedSlots::evenly(Timeline(FrameTiming{count, 1000}, Spread{}, 1000), count);
}

TEST(ThinnedOdds, HoldWhicheverSlotsATraceTakes) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(Stream::kLosses, {seed});
    LossModel loss{.cell_fades = SharedFades{0.4 * random.uniform(), 5 + 100 * random.uniform()}};
    if (seed % 3 == 0) loss.group_fades = {0.1, 40};
    if (seed % 4 == 0) loss.extra = {0.1, 0.1};
    const UsedSlots slots = even_slots(40 + random.below(160));
    std::vector<std::uint32_t> own(slots.size());
    std::iota(own.begin(), own.end(), 0);
    std::erase_if(own,
                  [&](std::uint32_t /*slot*/) { return seed % 2 == 0 && random.below(4) == 0; });
    const auto packets = static_cast<std::uint32_t>(own.size());
    const PlacedLayer layer({1 + random.below(packets / 2), packets}, own);

    // A stretch at one end leaves the others closest together.
    const std::uint32_t stretch = random.below(slots.size() / 2);
    const std::uint32_t period = 2 + random.below(20);
    const PlacedLayer left =
        layer.without([&](std::uint32_t slot) { return slot < stretch || slot % period == 1; });
    const PhoneChannel channel({&loss}, 0);
    const double bound =
        ThinnedOdds(slots, channel, layer)
            .failure_without(static_cast<std::int32_t>(packets - left.slots.size()));
    // The counts are good to four digits.
    EXPECT_GE(1.001 * bound + kLeastChance, exact_failure(channel, slots, left).value()) << seed;
  }
}

// V233
TEST(ThinnedOdds, AreCloseWhereWhatIsLeftLiesTogether) {
  constexpr std::uint32_t kTaken = 30;
  const LossModel loss{.cell_fades = SharedFades{0.2, 20}};
  const UsedSlots slots = even_slots(100);
  std::vector<std::uint32_t> all(slots.size());
  std::iota(all.begin(), all.end(), 0);
  const PlacedLayer layer({25, slots.size()}, all);
  const PhoneChannel channel({&loss}, 0);
  const PlacedLayer left = layer.without([](std::uint32_t slot) { return slot < kTaken; });
  EXPECT_LT(ThinnedOdds(slots, channel, layer).failure_without(kTaken),
            4 * exact_failure(channel, slots, left).value());
}

}  // namespace
}  // namespace layercast
