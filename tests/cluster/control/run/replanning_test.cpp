#include "cluster/control/run/replanning.h"

#include <gmock/gmock.h>

#include "support/stored_run.h"

namespace layercast {
namespace {

// Q304.
TEST(PlansHeard, IncludeOneThatOnlyATowerRecorded) {
  StoredRun run;
  const RunId id = run.directory().settings().id;
  const PlanDigest sent = digest(run.plan(2));
  run.store({seal(SendRecord{.run = id, .incarnation = 1, .segment = 2, .plan = sent}),
             seal(SendRecord{.run = id, .incarnation = 1, .segment = 3})});
  const ReportStore reports(run.directory().outcomes_file(), ReportStore::Access::kReadOnly);
  EXPECT_THAT(plans_heard(reports, id, 2), testing::ElementsAre(sent));
  EXPECT_THAT(plans_heard(reports, id, 3), testing::IsEmpty());
}

}  // namespace
}  // namespace layercast
