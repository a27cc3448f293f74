#include "results/evidence/rulings.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kSegments = 18;

// Of segment 6, if every node died in the first and started again in that one. None has a report
// of any segment.
std::vector<Outcome> outcomes_after_a_start_in(std::uint32_t segment) {
  RunSettings settings{.hosts = 1};
  settings.scenario.segments = kSegments;
  settings.scenario.budget = 10;
  settings.scenario.groups.emplace_back().phones = 1;
  SegmentClaims records{.formats = {kReportFormat}};
  for (const std::uint32_t writer : {0U, kFirstTowerWriter, kFirstTowerWriter + 1}) {
    records.add(Incarnation{.host = writer, .id = 1});
    records.add(
        Incarnation{.host = writer, .id = 2, .first_segment = segment, .previous = {{.id = 1}}});
  }
  const auto nothing = [](std::uint32_t /*segment*/) { return SegmentClaims(); };
  return Rulings(settings, {}, records, nothing).on(6, {}, nothing).hosts.at(0).seats;
}

TEST(Rulings, ATowersStartOnAirShowsThatTheEarlierSegmentsCame) {
  EXPECT_THAT(outcomes_after_a_start_in(10), ElementsAre(Outcome{0, Cause::kOffAir}));
  EXPECT_THAT(outcomes_after_a_start_in(6), IsEmpty());
  EXPECT_THAT(outcomes_after_a_start_in(kSegments), IsEmpty());
}

}  // namespace
}  // namespace layercast
