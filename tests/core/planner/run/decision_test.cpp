#include "core/planner/run/decision.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/planner/measures.h"
#include "core/planner/scenarios.h"

namespace layercast {
namespace {

Scenario small_crowd() {
  Scenario scenario = one_group({20, 40}, fades(0.2, 80), 200);
  scenario.groups[0].phones = 20;
  scenario.video.streams[0].variation = 0.2;
  return scenario;
}

TEST(Hint, SurvivesAsTextExactly) {
  const Planner planner(small_crowd());
  EXPECT_EQ(Planner(planner.scenario(), planner.hint()).hint(), planner.hint());
}

// Q934. With enough such groups, no promise binds.
TEST(Hint, SurvivesHoweverManyGroupsHaveSlack) {
  bool none_bound = false;
  for (std::uint32_t groups = 1; groups <= 8; ++groups) {
    Scenario scenario = one_group({20, 40}, {}, 200);
    scenario.groups.front().phones = 10;
    scenario.groups.front().target_layer = 1;
    scenario.groups.resize(groups, scenario.groups.front());
    for (std::uint32_t index = 0; index < groups; ++index) {
      scenario.groups[index].name = "block-" + std::to_string(index);
      scenario.groups[index].first_phone = index * scenario.groups[index].phones;
    }
    const Planner planner(scenario);
    EXPECT_EQ(plan_of(Planner(planner.scenario(), planner.hint())), plan_of(planner)) << groups;
    none_bound = none_bound || !nlohmann::json::parse(planner.hint()).contains("binding");
  }
  EXPECT_TRUE(none_bound) << "or else this shows nothing";
}

TEST(Hint, OfAnOlderPlannerIsPassedOver) {
  const Scenario scenario = small_crowd();
  for (const char* text :
       {R"({"format":1,"layers":[],"shared_ends":true,"rates":[]})", R"({"format":2})"}) {
    EXPECT_FALSE(parse_decision(text, Problem(scenario))) << text;
  }
}

TEST(Hint, WithRulesForAnOlderCodeGivesTheSamePacketsInDenseRows) {
  Scenario scenario = small_crowd();
  scenario.coding.scheme = Scheme::kSystematic;
  const Planner dense(scenario);
  nlohmann::json hint = nlohmann::json::parse(dense.hint());
  const nlohmann::json rule{{"unknowns_in_row", 4.7}, {"dense_heard", 6.5}, {"copied_share", 0.45}};
  hint["codes"] = {rule, rule};
  scenario = dense.scenario();
  scenario.coding.scheme = Scheme::kAuto;
  EXPECT_EQ(plan_of(Planner(scenario, hint.dump())), plan_of(dense));
}

TEST(Hint, ThatIsDamagedNewerOrForAnotherScenarioIsRefused) {
  for (const char* text : {"{", R"({"format":3})", R"({"format":4})", R"({"format":4294967299})"})
    EXPECT_THROW(Planner(small_crowd(), text), BadInput) << text;
  EXPECT_THROW(Planner(one_group({20}, fades(0.2, 80), 200), Planner(small_crowd()).hint()),
               BadInput);
}

TEST(Hint, WithAnyValueChangedIsRefusedOrStillGivesWholePlans) {
  using Json = nlohmann::json;
  const Planner planner(small_crowd());
  const Json values = Json::parse(planner.hint()).flatten();
  for (const auto& [path, value] : values.items()) {
    if (path.starts_with("/profile") && !path.ends_with("/0")) continue;
    for (const Json& other : Json::parse(R"([null, "a", -1, 0, 1, 1e-19, 1e19, 60000])")) {
      Json changed = values;
      changed[path] = other;
      std::optional<Planner> joined;
      try {
        joined.emplace(planner.scenario(), changed.unflatten().dump());
      } catch (const BadInput&) {
        continue;
      }
      EXPECT_TRUE(is_consistent(plan_of(*joined))) << path << " = " << other;
    }
  }
}

}  // namespace
}  // namespace layercast
