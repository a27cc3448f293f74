#include "results/evidence/format_2/cut_rule.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

TEST(CutRuleOfFormat2, AsksForNoCollectorAndLetsAPauseExcuseSlotsThatNobodySent) {
  const auto judged = [](Excuse excuse, Absence claim, Range sent) {
    std::vector<Batch> batches{{.outcomes = {{1, Cause::kFeed, claim}},
                                .missing_slots = RangeSet({4, 10}),
                                .excuse = excuse}};
    apply_cut_rule(batches, RangeSet(sent), 10);
    return batches[0].outcomes[0];
  };
  EXPECT_EQ(judged(Excuse::kCut, {}, {0, 10}), (Outcome{1, Cause::kFeed, Absence::kCutOff}));
  EXPECT_EQ(judged(Excuse::kCut, {}, {0, 9}), (Outcome{1, Cause::kOffAir}));
  EXPECT_EQ(judged(Excuse::kCutWithRelays, {}, {0, 10}), (Outcome{1, Cause::kFeed}));
  EXPECT_EQ(judged({}, Absence::kPaused, {}), (Outcome{1, Cause::kOffAir, Absence::kPaused}));
}

}  // namespace
}  // namespace layercast
