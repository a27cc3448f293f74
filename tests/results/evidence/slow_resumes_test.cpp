#include "results/evidence/slow_resumes.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

// Host 0 has batches of segments 0, 1, 10 and 11, which last a second each.
class SlowResumes : public testing::Test {
 protected:
  SlowResumes() {
    settings.scenario.segments = 20;
    settings.scenario.groups = {{.phones = 1}};
    holdings[{0, 1}] = RangeSet({0, 2});
    holdings[{0, 2}] = RangeSet({10, 12});
  }

  std::uint32_t after(const std::vector<Holdup>& starts,
                      std::uint32_t writer = kFirstTowerWriter) const {
    std::vector<Incarnation> records;
    records.reserve(starts.size());
    for (const Holdup& start : starts) {
      records.push_back({.host = writer, .mark = Incarnation::Mark{.holdup = start}});
    }
    return find_slow_resumes(settings, holdings, records)[starts.front().host];
  }

  RunSettings settings{.hosts = 2};
  Holdings holdings;
};

TEST_F(SlowResumes, AStuckStartCountsWhereItsHostHasNoBatch) {
  EXPECT_EQ(after({{0, 3s, 4999ms}}), 2);
  EXPECT_EQ(after({{0, 3s, 4s}, {0, 3s, 5s}}), 3);
  EXPECT_EQ(after({{0, 9s, 13s}}), 2);
  EXPECT_EQ(after({{0, 0s, 2s}}), 0);
  EXPECT_EQ(after({{.from = 3s, .to = 9s, .has_started = true}}), 0) << "that was no start";
}

TEST_F(SlowResumes, OnlyTheWaitBetweenTwoFailuresInOneGapIsTheHostsOwn) {
  EXPECT_EQ(after({{0, 3s, 3s, true}, {0, 8s, 8s, true}}), 6);
  EXPECT_EQ(after({{0, 3s, 4s}, {0, 8s, 9s}}), 2) << "it was killed, and down in between";
  EXPECT_EQ(after({{0, 3s, 3s, true}}), 0);
  EXPECT_EQ(after({{0, 3s, 3s, true}, {0, 15s, 15s, true}}), 0) << "it ran in between";
}

TEST_F(SlowResumes, OnlyATowersWordCountsAndOnlyAgainstAHostWithPhones) {
  EXPECT_EQ(after({{0, 3s, 9s}}, /*writer=*/1), 0);
  EXPECT_EQ(after({{1, 3s, 9s}}), 0);
  EXPECT_EQ(after({{7, 3s, 9s}}), 0);
}

}  // namespace
}  // namespace layercast
