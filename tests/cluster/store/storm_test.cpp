#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "cluster/store/store_cluster.h"
#include "core/base/random.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using Member = StoreCluster::Member;

// Strikes at random while two towers propose different plans. Each storm may spoil one disk, since
// a plan is on two.
class Storm {
 public:
  Storm(StoreCluster& store, std::uint64_t seed)
      : store_(store), random_(Stream::kLosses, {seed}) {}

  void rage() {
    const Member spoilable = random_.below(kStores);
    for (int blow = 0; blow < kBlows; ++blow) {
      const Member member = random_.below(kStores);
      store_.is_up(member) ? strike(member) : revive(member, member == spoilable);
      store_.let_pass(1ms * random_.below(kLongestLullMs));
    }
    for (Member member = 0; member < kStores; ++member) {
      if (store_.is_up(member)) heal(member);
    }
    // Until the spoilt member has caught up, some plans are on one disk alone.
    store_.start_all();
  }

 private:
  static constexpr int kBlows = 10;
  static constexpr int kLongestLullMs = 500;

  void strike(Member member) {
    switch (random_.below(6)) {
      case 0:
        return store_.signal_etcd(member, SIGKILL);
      case 1:
        return store_.signal_etcd(member, SIGSTOP);
      case 2:
        return store_.set_cut(member, true);
      case 3:
        return heal(member);
      default:
        store_.crash(member);
        copies_[member].push_back(store_.copy_disk(member));
    }
  }

  void heal(Member member) {
    store_.set_cut(member, false);
    store_.signal_etcd(member, SIGCONT);
  }

  void revive(Member member, bool spoil) {
    if (spoil) {
      const std::size_t copy = random_.below(copies_[member].size() + 1);
      copy < copies_[member].size() ? store_.rewind(member, copies_[member][copy])
                                    : store_.wipe(member);
    }
    store_.start(member);
  }

  StoreCluster& store_;
  Random random_;
  std::array<std::vector<Path>, kStores> copies_;
};

using StormTest = testing::TestWithParam<int>;

TEST_P(StormTest, NoSegmentEverHasTwoPlans) {
  StoreCluster store;
  store.start_all();
  // By segment, the proposer of the plan that the tower was told.
  const auto tower = [&](const std::stop_token& stop, std::uint64_t proposer,
                         std::vector<std::uint64_t>* told) {
    StoreClient client(store.layout(), store.keys());
    while (!stop.stop_requested()) {
      try {
        told->push_back(client.commit(0, proposal(told->size(), proposer), 1s).seed);
        std::this_thread::sleep_for(5ms);
      } catch (const StoreUnreachable&) {
      }
    }
  };
  std::array<std::vector<std::uint64_t>, 2> told;
  {
    const std::jthread first(tower, kFirst, &told.front());
    const std::jthread rival(tower, kRival, &told.back());
    Storm storm(store, GetParam());
    for (int round = 0; round < 3; ++round) storm.rage();
  }

  const std::vector<Plan> stored = store.plans();
  for (const std::vector<std::uint64_t>& proposers : told) {
    ASSERT_GT(proposers.size(), 0);
    ASSERT_GE(stored.size(), proposers.size());
    for (std::uint32_t segment = 0; segment < proposers.size(); ++segment) {
      ASSERT_EQ(stored[segment], proposal(segment, proposers[segment]));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StormTest, testing::Range(0, 4));

}  // namespace
}  // namespace layercast
