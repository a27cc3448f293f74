#include "cluster/net/erasure.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace layercast {
namespace {

TEST(Erasure, AnyShardsAsManyAsTheSourcesGiveTheMessageBack) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::string message(1 + random() % 20'000, '\0');
    std::ranges::generate(message, [&] { return static_cast<char>(random()); });
    const Cut cut{message.size(), 1 + random() % std::min<std::size_t>(message.size(), 200)};
    const std::size_t repairs = random() % 56;
    // Other links have asked before, for another cut and for fewer or more repairs.
    ShardedMessage sharded(message);
    sharded.shards(1, 1);
    sharded.shards(cut.sources, random() % 56);
    const ByteView shards = sharded.shards(cut.sources, repairs);

    std::vector<std::size_t> order(cut.sources + repairs);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    Assembly assembly(cut);
    for (const std::size_t index : std::span(order).first(cut.sources)) {
      ASSERT_FALSE(assembly.is_whole());
      assembly.add(index, shards.subspan(index * cut.shard_bytes(), cut.shard_bytes()));
    }
    ASSERT_TRUE(assembly.is_whole());
    ASSERT_TRUE(assembly.message() == message) << "trial " << trial;
  }
}

// Of 41 shards at 1% loss, more than 3 are lost with chance 7.5e-4. Of 42, more than 4 with 6.2e-5.
TEST(Erasure, RepairsAreTheFewestThatLoseOneMessageInTenThousand) {
  EXPECT_EQ(repairs_for(38, 0.01), 4);
  EXPECT_EQ(repairs_for(38, 0), 0);
  EXPECT_EQ(repairs_for(1, 0.2), 5);  // 0.2^6 is the first power below 1e-4.
  EXPECT_EQ(repairs_for(200, 0.5), kMostShards - 200);
}

}  // namespace
}  // namespace layercast
