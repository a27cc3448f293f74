#include "results/format/outcome_code.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

TEST(OutcomeCode, EightMoreCausesChangeNoStoredByte) {
  EXPECT_EQ(code_of({0, Cause::kNone}), 0);
  EXPECT_EQ(code_of({2, Cause::kLoss}), 15);
  EXPECT_EQ(code_of({16, Cause::kOffAir}), 118);
  for (std::uint8_t cause = 0; cause < 15; ++cause) {
    for (std::uint8_t layer = 0; layer <= kMaxLayers; ++layer) {
      const Outcome outcome{layer, static_cast<Cause>(cause)};
      EXPECT_EQ(outcome_of(code_of(outcome)), outcome);
      EXPECT_EQ(code_of(outcome) < kOutcomeCodes, cause < kCauses);
    }
  }
}

}  // namespace
}  // namespace layercast
