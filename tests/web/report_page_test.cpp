#include "web/report_page.h"

#include "support/verdict_test.h"

namespace layercast {
namespace {

using ReportPage = VerdictTest;

TEST_F(ReportPage, AnInterruptedRunIsAsLongAsItsReports) {
  begin(two_hosts(8, 40));
  batches.resize(std::size_t{2} * 30);
  run->directory().write_log({.was_cut_short = true});
  ReportData report(run->directory().settings(), Extent::kWholeRun);
  EXPECT_EQ(report.of(verdict())["segments_cut_short"], 10);
}

}  // namespace
}  // namespace layercast
