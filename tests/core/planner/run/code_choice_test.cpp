#include "core/planner/run/code_choice.h"

#include <gtest/gtest.h>

#include "core/planner/measures.h"
#include "core/planner/report/assessment.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

TEST(CodeChoice, FindsCheapRowsAtEveryBudgetFromTheSmallestUp) {
  Scenario scenario = one_group({40, 120}, fades(0.2, 60), 400);
  scenario.packet_bytes = 1000;
  scenario.video.sizes = {{40'000, 120'000}};
  const std::uint32_t smallest = min_budget(scenario).value();
  for (scenario.budget = smallest; scenario.budget < smallest + 5; ++scenario.budget) {
    Scenario dense = scenario;
    dense.coding.scheme = Scheme::kSystematic;
    const Assessment plain = assess(Planner(dense));
    const Assessment cheap = assess(Planner(scenario));
    ASSERT_TRUE(cheap.feasible) << scenario.budget;
    EXPECT_LT(work_of(cheap), work_of(plain) / 3) << scenario.budget;
    EXPECT_GT(cheap.mean_kbps, (1 - kBitrateTolerance) * plain.mean_kbps) << scenario.budget;
  }
}

TEST(CodeChoice, CostsNoMoreBitrateWhereSizesVary) {
  for (const auto& [budget, variation] : {std::pair{440, 0.2}, {460, 0.1}}) {
    Scenario scenario = example("bad-day", {"segments=100", "shed_peaks=true"});
    scenario.budget = budget;
    scenario.video.variation = variation;
    Scenario dense = scenario;
    dense.coding.scheme = Scheme::kSystematic;
    EXPECT_GT(assess(Planner(scenario)).mean_kbps,
              (1 - kBitrateTolerance) * assess(Planner(dense)).mean_kbps)
        << scenario.budget;
  }
}

TEST(CodeChoice, SendsCopiesWhereSlotsAbound) {
  const Assessment assessment = assess(Planner(example("kestrel-arena")));
  const LayerAllocation& top = assessment.limiting.allocation.layers.back();
  EXPECT_GT(top.code.weight, 0);
  EXPECT_GT(top.code.copies, 1);
}

}  // namespace
}  // namespace layercast
