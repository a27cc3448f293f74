#include "web/report_predictions.h"

#include <gtest/gtest.h>

#include "core/planner/report/assessment.h"

namespace layercast {
namespace {

RunSettings planned_run(const std::vector<LayerSizes>& sizes) {
  const Planner planner({.segments = 4,
                         .budget = 100,
                         .video{.sizes = sizes},
                         .groups{{.name = "all", .phones = 10, .target_layer = 2}}});
  return {.scenario = planner.scenario(), .planner_hint = planner.hint()};
}

TEST(RunPredictions, GiveNeedsAndTheRunsHeadroomOnlyWhereSizesVary) {
  const RunSettings varying = planned_run({{4000, 9000}, {8000, 30'000}});
  const RunPredictions found = predict_run(varying).value();
  EXPECT_EQ(found.peaks["min_budget"], min_budget(varying.scenario).value());
  ASSERT_EQ(found.peaks["needs"].size(), 4);
  EXPECT_LT(found.peaks["needs"][0]["most"], found.peaks["peak_budget"]);
  EXPECT_EQ(found.peaks["needs"][1]["most"], found.peaks["peak_budget"]);
  EXPECT_EQ(found.groups.size(), 1);

  const RunPredictions steady = predict_run(planned_run({{4000, 9000}})).value();
  EXPECT_FALSE(steady.peaks.contains("needs"));
  EXPECT_TRUE(steady.groups.empty());
}

TEST(RunPredictions, AreLeftOutWhereTheyWouldTakeASearch) {
  RunSettings settings = planned_run({{4000, 9000}});
  for (const char* hint : {"", R"({"format":2})", R"({"format":3})", R"({"format":99})", "{"}) {
    settings.planner_hint = hint;
    EXPECT_FALSE(predict_run(settings)) << hint;
  }
}

}  // namespace
}  // namespace layercast
