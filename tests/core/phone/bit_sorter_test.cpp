#include "core/phone/bit_sorter.h"

#include <gtest/gtest.h>

#include "core/channel/slot_bits.h"

namespace layercast {
namespace {

TEST(BitSorter, GivesEachSetItsOwnBitsInTheNewOrder) {
  Random random(Stream::kLosses, {});
  BitSorter sorter;
  for (const std::size_t count : {0, 1, 3, 4, 17, 64, 65, 150}) {
    for (int trial = 0; trial < 8; ++trial) {
      using Words = std::vector<std::uint64_t>;
      const std::uint32_t words = 1 + random.below(6);
      std::vector<std::uint32_t> order(std::size_t{64} * random.below(6));
      std::ranges::generate(order, [&] { return random.below(64 * words); });
      std::vector<Words> from(count, Words(words));
      std::vector<Words> to(count, Words(order.size() / 64));
      std::vector<BitSorter::Set> sets;
      for (std::size_t i = 0; i < count; ++i) {
        std::ranges::generate(from[i], [&] { return random.next(); });
        sets.push_back({from[i], to[i].data()});
      }

      sorter.sort(sets, order);

      for (std::size_t i = 0; i < count; ++i) {
        for (std::size_t bit = 0; bit < order.size(); ++bit)
          ASSERT_EQ(has_slot(to[i], bit), has_slot(from[i], order[bit])) << i << " of " << count;
      }
    }
  }
}

}  // namespace
}  // namespace layercast
