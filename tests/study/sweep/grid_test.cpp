#include "study/sweep/grid.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace layercast {
namespace {

using testing::ElementsAre;

std::vector<std::string> values_of(const std::string& varied) {
  return Grid({varied}).axes()[0].values;
}

TEST(Grid, ARangeEndsOnItsLastValueDespiteRounding) {
  EXPECT_THAT(values_of("loss=0.1:0.3:0.1"), ElementsAre("0.1", "0.2", "0.3"));
  EXPECT_THAT(values_of("loss=0.3:0:-0.1"), ElementsAre("0.3", "0.2", "0.1", "0"));
  EXPECT_THAT(values_of("budget=50, 100000:125000:10000"),
              ElementsAre("50", "100000", "110000", "120000"));
}

TEST(Grid, ARangeKeepsEveryDigit) {
  EXPECT_THAT(values_of("seed=9007199254740993:9007199254740995:1"),
              ElementsAre("9007199254740993", "9007199254740994", "9007199254740995"));
  EXPECT_THAT(values_of("plan_for=0.99999999991:0.99999999992:0.00000000001"),
              ElementsAre("0.99999999991", "0.99999999992"));
  EXPECT_EQ(values_of("at_s=100:0.1:-0.1").back(), "0.1");
}

TEST(Grid, ListsTablesAndQuotedTextStayWhole) {
  EXPECT_THAT(values_of("k=[0.1,0.2],{p=1,r=2},'a,b:c',plain"),
              ElementsAre("[0.1,0.2]", "{p=1,r=2}", "'a,b:c'", "plain"));
}

TEST(Grid, SeveralKeysGiveEveryCombination) {
  const Grid grid({"seed=1,2,3", "phones=10,20"});
  ASSERT_EQ(grid.points(), 6);
  const ScenarioRequest request = grid.request_at(4, {});
  EXPECT_THAT(request.varied, ElementsAre("seed=2"));
  EXPECT_EQ(request.phones, 20);
  EXPECT_THROW(grid.request_at(4, {.seed = 9}), BadInput);
  EXPECT_THROW(grid.request_at(4, {.phones = 9}), BadInput);
}

TEST(Grid, NonsenseAndEndlessSweepsAreRefused) {
  for (const char* varied : {"budget", "=1", "budget=", "budget=1,,2", "budget=1:5", "budget=1:5:0",
                             "budget=5:1:1", "budget=1:x:1", "budget=1:inf:1", "budget=1:1e9:1"}) {
    EXPECT_THROW(Grid({varied}), BadInput) << varied;
  }
  EXPECT_THROW(Grid({"seed=1", "seed=2"}), BadInput);
  EXPECT_THROW(Grid({"seed=1:200:1", "budget=1:200:1"}), BadInput);
}

}  // namespace
}  // namespace layercast
