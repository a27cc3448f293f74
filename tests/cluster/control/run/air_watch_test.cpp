#include "cluster/control/run/air_watch.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Segments of a second, with ten slots each.
class AirWatchTest : public testing::Test {
 protected:
  static constexpr RunId kRun = 7;

  void tower(std::uint32_t index, Range sent, SlotNumber next_slot, const char* hindrance = "") {
    towers[index] = {.node = {RoleKind::kTower, index},
                     .reachable = true,
                     .status = {.run = kRun, .airing = {RangeSet(sent), next_slot, hindrance}}};
  }

  std::vector<NodeState> towers{kTowers};
  AirWatch air{{.id = kRun, .scenario = {.segments = 100, .budget = 10}}};
};

TEST_F(AirWatchTest, SaysNothingWhileEitherTowerSendsEachSlot) {
  tower(0, {0, 35}, 90, "is slow");
  tower(1, {35, 90}, 90, "was down");
  EXPECT_THAT(air.look(towers, 7s), IsEmpty());
}

TEST_F(AirWatchTest, TellsOfAGapOnceWithEachTowersReasonAndOfItsEnd) {
  tower(0, {0, 30}, 45, "is slow");
  tower(1, {0, 10}, 10);
  towers[1].reachable = false;
  EXPECT_THAT(air.look(towers, 4s),
              ElementsAre("Off air from segment 3: tower-1 is slow; tower-2 is out of reach."));
  tower(0, {50, 60}, 70);
  EXPECT_THAT(air.look(towers, 7s), IsEmpty());
  tower(0, {70, 200}, 200);
  EXPECT_THAT(air.look(towers, 18s), ElementsAre("On air again from segment 7."));
}

TEST_F(AirWatchTest, DoesNotWaitForTheEndOfASpreadBlockBeforeItTellsOfTheNext) {
  AirWatch spread{
      {.id = kRun,
       .scenario = {.segments = 9, .deadline_ms = 4000, .budget = 10, .spread_ms = 3000}}};
  tower(0, {0, 40}, 50, "is slow");
  tower(1, {0, 40}, 50, "is slow");
  EXPECT_THAT(spread.look(towers, 5500ms),
              ElementsAre(testing::StartsWith("Off air from segment 4:")));
}

TEST_F(AirWatchTest, NorForSlotsOfItThatMayYetBeSent) {
  AirWatch spread{
      {.id = kRun,
       .scenario = {.segments = 20, .deadline_ms = 4000, .budget = 10, .spread_ms = 3000}}};
  tower(0, {0, 39}, 39);
  tower(1, {0, 39}, 39);
  EXPECT_THAT(spread.look(towers, 4s), IsEmpty());
  EXPECT_THAT(spread.look(towers, 5s),
              ElementsAre(testing::StartsWith("Perhaps off air from segment 4:")));
  tower(0, {50, 200}, 200);
  EXPECT_THAT(spread.look(towers, 19s), ElementsAre("On air again from segment 5."));
}

TEST_F(AirWatchTest, IsUnsureWithoutATowersWordAboutThisRun) {
  tower(0, {0, 20}, 20);
  tower(1, {0, 900}, 900);
  towers[1].status.run = kRun - 1;
  EXPECT_THAT(air.look(towers, 4s),
              ElementsAre(testing::StartsWith("Perhaps off air from segment 2:")));
}

}  // namespace
}  // namespace layercast
