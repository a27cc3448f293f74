#include "core/planner/audit.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/planner/untuned_scenario.h"

namespace layercast {
namespace {

class Motley : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Motley, ScenarioKeepsAllThatThePlannerClaims) {
  EXPECT_THAT(audit(motley_scenario(GetParam())), ::testing::IsEmpty());
}

// `planner_survey --audit` takes many more.
INSTANTIATE_TEST_SUITE_P(Audit, Motley, ::testing::Range<std::uint64_t>(0, 12));

}  // namespace
}  // namespace layercast
