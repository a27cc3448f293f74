#include "results/verdict/missing_results.h"

#include <gmock/gmock.h>

#include "support/verdict_test.h"

namespace layercast {
namespace {

using testing::ElementsAre;

class MissingResults : public VerdictTest {
 protected:
  void SetUp() override { begin(two_hosts(8, 40)); }

  double start_s(std::uint32_t segment) {
    return to_seconds(run->directory().settings().scenario.start_of(segment));
  }
  std::vector<bool> lacking() {
    return faults_lacking_results(run->directory().settings().scenario, verdict());
  }
};

TEST_F(MissingResults, HideTheCostOfAFaultThatAnInterruptOvertook) {
  batches.resize(std::size_t{2} * 30);
  run->directory().write_log({.events = {{start_s(1), "tower-1", "kill", start_s(1)},
                                         {start_s(3), "store-1", "unreachable", 0},
                                         {start_s(4), "tower-2", "kill", start_s(30)},
                                         {start_s(31), "tower-1", "kill", start_s(1)}},
                              .was_cut_short = true});
  EXPECT_THAT(lacking(), ElementsAre(false, true, true, true));
  EXPECT_EQ(missing_end(verdict()), RangeSet({30, 40}));
}

TEST_F(MissingResults, OfOneHostHideOnlyTheFaultsOfTheirTime) {
  batches.erase(batches.begin() + std::ptrdiff_t{2} * 5);
  run->directory().write_log({.events = {{start_s(5), "tower-1", "kill", start_s(1)},
                                         {start_s(30), "tower-1", "kill", start_s(1)}}});
  EXPECT_THAT(lacking(), ElementsAre(true, false));
  EXPECT_TRUE(missing_end(verdict()).empty());
}

}  // namespace
}  // namespace layercast
