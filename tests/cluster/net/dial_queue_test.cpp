#include "cluster/net/dial_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "support/test_cluster.h"

namespace layercast {
namespace {

std::ptrdiff_t open_files() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

TEST(DialQueue, BeginsAFewDialsInEachTurnInTheirOrderAndSkipsTheWithdrawn) {
  constexpr std::size_t kDials = 10 * DialQueue::kPerTurn;
  Loop loop;
  DialQueue queue(loop);
  std::vector<std::size_t> begun;
  std::vector<Subscription> entries(kDials + 1);
  for (std::size_t dial = 0; dial <= kDials; ++dial) {
    entries[dial] = queue.enter([&begun, dial] { begun.push_back(dial); });
  }
  entries[kDials - 1].reset();

  std::size_t before = 0;
  const auto all_begun = [&] {
    EXPECT_LE(begun.size() - std::exchange(before, begun.size()), DialQueue::kPerTurn);
    return begun.back() == kDials;
  };
  ASSERT_TRUE(loop.run_until(all_begun, kPatience));
  EXPECT_EQ(begun.size(), kDials);
  EXPECT_TRUE(std::ranges::is_sorted(begun));
}

TEST(DialQueue, KeepsANetworkFromDiallingAllHostsAtOnce) {
  TestCluster cluster(100);
  Network network(cluster.loop, cluster.directory.keys_of(kOperator));
  const std::ptrdiff_t before = open_files();
  std::vector<std::unique_ptr<Link>> links;
  for (const Node& node : cluster.layout().nodes) links.push_back(network.dial(node, "any", {}));
  EXPECT_LE(open_files() - before, DialQueue::kPerTurn);
  // One that still waits is a link like any other that is not open.
  links.back()->keep_alive_sparingly();
  links.back()->drop();
  EXPECT_EQ(links.back()->connected_at(), Instant());
}

}  // namespace
}  // namespace layercast
