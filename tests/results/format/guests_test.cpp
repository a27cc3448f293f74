#include "results/format/guests.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "results/format/report.h"

namespace layercast {
namespace {

TEST(Guests, MustEachHaveOneOutcomeOfAWholeBlockAndOneListForTheirHome) {
  const Guests sound{1, RangeSet({0, 1}), {{0, Cause::kMissed}}};
  EXPECT_NO_THROW(unseal(seal(Batch{.guests = {sound}})));
  for (const std::vector<Guests>& guests :
       {std::vector{Guests{1, RangeSet({0, 2}), sound.outcomes}},
        std::vector{Guests{1, sound.places, {{0, Cause::kFeed}}}}, std::vector{sound, sound}}) {
    EXPECT_THROW(unseal(seal(Batch{.guests = guests})), BadInput);
  }
}

}  // namespace
}  // namespace layercast
