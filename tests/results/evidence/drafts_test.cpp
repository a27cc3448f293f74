#include "results/evidence/drafts.h"

#include <gmock/gmock.h>

#include "results/outcomes/outcome_reader.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

using testing::ElementsAre;

constexpr Outcome kWhole{2, Cause::kNone};
constexpr Outcome kLost{0, Cause::kLoss};
constexpr Outcome kPaused{0, Cause::kMissed, Absence::kPaused};

TEST(Drafts, LeaveOnlyThePhonesInDoubtThatWereNotDone) {
  std::vector<Batch> batches{
      {.outcomes = {kWhole, kLost, kPaused, {1, Cause::kMissed}}, .is_draft = true}};
  settle_drafts(batches);
  EXPECT_THAT(batches.at(0).outcomes,
              ElementsAre(kWhole, kLost, kPaused, Outcome{1, Cause::kInDoubt}));
  EXPECT_EQ(batches[0].doubt, Doubt::kUnsealed);
}

TEST(Drafts, GiveWayToTheirBatchesWithoutAConflict) {
  StoredRun run;
  Batch batch = run.flawless_batches().at(0);
  const std::vector<Outcome> sealed = batch.outcomes;
  std::vector<Report> reports{seal(batch)};
  batch.is_draft = true;
  batch.outcomes.at(0) = {};
  reports.push_back(seal(batch));
  run.store(reports);

  OutcomeReader reader(run.directory());
  EXPECT_EQ(reader.read(batch.segment).hosts[batch.host].seats, sealed);
  EXPECT_TRUE(reader.damage().conflicting_segments.empty());
}

}  // namespace
}  // namespace layercast
