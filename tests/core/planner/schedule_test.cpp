#include "core/planner/schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/base/error.h"
#include "core/planner/recipe.h"

namespace layercast {
namespace {

using ::testing::ElementsAre;

const std::vector<LayerAllocation> two_layers{{.source_packets = 2}, {.source_packets = 4}};

TEST(Schedule, SpreadsEachLayerAndTheIdleSlotsEvenly) {
  EXPECT_THAT(allocate(two_layers, Packets{2, 6}, {}, 9).schedule,
              ElementsAre(2, 1, 2, 2, 0, 2, 1, 2, 2));
}

TEST(Schedule, PutsLowerLayersOutermostAtTheEnds) {
  const Shape shape{.layers{{.ends = 1}, {.ends = 0.25}}};
  EXPECT_THAT(allocate(two_layers, Packets{5, 6}, shape, 11).schedule,
              ElementsAre(1, 1, 2, 2, 2, 1, 2, 2, 2, 1, 1));
}

TEST(Schedule, KeepsARunTogether) {
  const Shape shape{.layers{{.run = 1}}};
  EXPECT_THAT(allocate(two_layers, Packets{4, 4}, shape, 8).schedule,
              ElementsAre(2, 1, 1, 2, 2, 1, 1, 2));
}

TEST(Schedule, StretchingKeepsEveryPacketInItsOrder) {
  const Allocation longer = stretched(allocate(two_layers, Packets{2, 2}, {}, 4), 6, 0);
  EXPECT_THAT(longer.schedule, ElementsAre(1, 1, 2, 1, 1, 2));
  EXPECT_THAT(packets_of(longer.layers), ElementsAre(4, 2));
}

TEST(Recipe, SurvivesAsTextExactly) {
  const Recipe recipe{{.layers{{0.1, 1.0 / 3}, {}}, .shared_ends = true}, {436.0 / 38, 1}};
  EXPECT_EQ(parse_recipe(serialize(recipe)), recipe);
}

TEST(Recipe, DamagedOrNewerTextIsRefused) {
  EXPECT_THROW(parse_recipe("{"), BadInput);
  EXPECT_THROW(parse_recipe(R"({"format":2})"), BadInput);
  EXPECT_THROW(parse_recipe(R"({"format":4294967297,"layers":[],"shared_ends":true,"rates":[]})"),
               BadInput);
  EXPECT_THROW(parse_recipe(R"({"format":1,"layers":[],"shared_ends":true,"rates":[-1]})"),
               BadInput);
}

}  // namespace
}  // namespace layercast
