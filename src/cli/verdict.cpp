#include "cli/verdict.h"

#include <fmt/core.h>

#include "cli/progress_line.h"
#include "cli/verdict_text.h"
#include "results/export/json.h"
#include "results/export/verdict_json.h"
#include "web/report_page.h"

namespace layercast::inline cli {

ExitStatus present_verdict(const RunDirectory& run, bool json, LiveView* view) {
  const Verdict verdict = compute_verdict(run, Extent::kWholeRun, progress_line());
  if (json) {
    fmt::print("{}\n", json_text(verdict_json(run.settings(), verdict)));
  } else {
    print_verdict(run.settings(), verdict);
  }
  const nlohmann::ordered_json data = ReportData(run.settings(), Extent::kWholeRun).of(verdict);
  if (view != nullptr) view->finish(data);
  if (is_writable(run.path())) {
    write_file(run.page_file(), report_page(data));
    if (!json) fmt::print("\nCharts: {}\n", run.page_file().string());
  } else {
    fmt::print(stderr, "note: {} is read-only, so no page was written\n", run.path().string());
  }
  return verdict.ruling == Ruling::kKept ? ExitStatus::kSuccess : ExitStatus::kNotKept;
}

}  // namespace layercast::inline cli
