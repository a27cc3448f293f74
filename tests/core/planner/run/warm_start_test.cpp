#include "core/planner/run/warm_start.h"

#include <gtest/gtest.h>

#include "core/base/error.h"
#include "core/planner/planner.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

Scenario small_crowd() {
  Scenario scenario = one_group({20, 40}, fades(0.2, 80), 200);
  scenario.groups[0].phones = 20;
  return scenario;
}

TEST(WarmStart, SurvivesAsTextExactly) {
  const std::string text = Planner(small_crowd()).hint();
  const WarmStart start = parse_warm_start(text, small_crowd()).value();
  EXPECT_FALSE(start.risks.front().empty());
  EXPECT_EQ(serialize(start), text);
}

TEST(WarmStart, OfAnOlderPlannerIsPassedOver) {
  EXPECT_FALSE(
      parse_warm_start(R"({"format":1,"layers":[],"shared_ends":true,"rates":[]})", small_crowd()));
}

TEST(WarmStart, ThatIsDamagedNewerOrForAnotherScenarioIsRefused) {
  for (const char* text : {"{", R"({"format":2})", R"({"format":3})", R"({"format":4294967298})"}) {
    EXPECT_THROW(parse_warm_start(text, small_crowd()), BadInput) << text;
  }
  EXPECT_THROW(
      parse_warm_start(Planner(small_crowd()).hint(), one_group({20}, fades(0.2, 80), 200)),
      BadInput);
}

}  // namespace
}  // namespace layercast
