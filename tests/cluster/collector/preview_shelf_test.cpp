#include "cluster/collector/preview_shelf.h"

#include <gmock/gmock.h>

#include "results/evidence/previews.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class PreviewShelfTest : public testing::Test {
 protected:
  static ReportKey batch(std::uint32_t segment) { return {5, 3, 7, segment}; }
  static Report preview(std::uint32_t segment) { return {key_of_preview(batch(segment)), "x"}; }
  void put(std::uint32_t segment) { shelf.put(3, {5, 7, segment, {'x'}}, now); }

  Instant now{10s};
  Inventory held;
  PreviewShelf shelf{held};
};

TEST_F(PreviewShelfTest, GivesUpThoseWithoutABatchOnceTheirProcessIsSilent) {
  for (const std::uint32_t segment : {0, 1, 2}) put(segment);
  for (int beat = 0; beat < 10; ++beat) {
    shelf.hear(3, {.incarnation = 7}, now += 500ms);
    EXPECT_THAT(shelf.take_those_of_the_silent(now + 500ms), IsEmpty());
  }
  held.add(batch(0));
  shelf.hear(3, {.incarnation = 8}, now += 1s);
  EXPECT_THAT(shelf.take_those_of_the_silent(now), ElementsAre(preview(1), preview(2)));
  EXPECT_THAT(shelf.take_those_of_the_silent(now), IsEmpty());
}

TEST_F(PreviewShelfTest, KeepsOnlyTheLatestIfNoBatchComes) {
  for (std::uint32_t segment = 0; segment < 1000; ++segment) put(segment);
  const std::vector<Report> kept = shelf.take_those_of_the_silent(now + 1s);
  EXPECT_EQ(kept.size(), PreviewShelf::kMostKept);
  EXPECT_EQ(kept.back(), preview(999));
}

}  // namespace
}  // namespace layercast
