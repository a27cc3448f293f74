#include "results/export/export.h"

#include <gtest/gtest.h>

#include "results/export/csv.h"
#include "support/stored_run.h"

namespace layercast {
namespace {

TEST(Export, HasARowForEachOutcomeAndNoneForAnUnreportedOne) {
  RunSettings settings = two_hosts(4, 2);
  settings.scenario.groups[1].name = "far, far";
  StoredRun run(settings);
  run.store({run.batch(0, 0), run.batch(1, 0, kBaseOnly),
             run.batch(1, 1, {0, Cause::kMissed, Absence::kPaused})});

  std::string csv;
  EXPECT_EQ(export_outcomes(run.directory(), [&](std::string_view text) { csv += text; }), 2U);
  EXPECT_EQ(csv,
            "segment,phone,group,layer,cause,absent\n"
            "0,0,near,2,none,\n"
            "0,1,near,1,loss,\n"
            "0,2,\"far, far\",2,none,\n"
            "0,3,\"far, far\",1,loss,\n"
            "1,1,near,0,missed,paused\n"
            "1,3,\"far, far\",0,missed,paused\n");
}

TEST(Export, CanListEveryReportAfterTheOneThatCounts) {
  StoredRun run(two_hosts(4, 1));
  Batch stale = run.batch(0, 0);
  stale.incarnation = 2;
  stale.outcomes = {{0, Cause::kMissed}, {0, Cause::kMissed, Absence::kDown}};
  Batch draft = run.batch(1, 0, kNoLayer);
  draft.is_draft = true;
  run.store({run.batch(0, 0), stale, run.batch(1, 0), draft});

  std::string csv;
  export_outcomes(
      run.directory(), [&](std::string_view text) { csv += text; }, ExportDetail::kAllReports);
  EXPECT_EQ(csv,
            "segment,phone,group,layer,cause,absent,host,counted\n"
            "0,0,near,0,missed,,host-1,yes\n"
            "0,0,near,2,none,,host-1,no\n"
            "0,1,near,2,none,,host-2,yes\n"
            "0,1,near,0,loss,,host-2,no\n"
            "0,2,far,2,none,,host-1,yes\n"
            "0,2,far,0,missed,down,host-1,no\n"
            "0,3,far,2,none,,host-2,yes\n"
            "0,3,far,0,loss,,host-2,no\n");
}

TEST(CsvText, StaysTextInASpreadsheet) {
  EXPECT_EQ(csv_text("tribüne-süd"), "tribüne-süd");
  EXPECT_EQ(csv_text("=1+1"), "'=1+1");
  EXPECT_EQ(csv_text(" @SUM(A1)"), "' @SUM(A1)");
  EXPECT_EQ(csv_text("-2;\"x\""), "\"'-2;\"\"x\"\"\"");
}

}  // namespace
}  // namespace layercast
