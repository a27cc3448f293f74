#include "cli/verdict.h"

#include <fmt/core.h>

#include <cerrno>
#include <cstdio>

#include "cli/bounded_advice.h"
#include "cli/progress_line.h"
#include "cli/verdict_text.h"
#include "results/export/json.h"
#include "results/export/verdict_json.h"
#include "web/report_page.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

void present_page(const RunDirectory& run, const Verdict& verdict, LiveView* view, Instant limit) {
  Json data = ReportData(run.settings(), Extent::kWholeRun).of(verdict);
  if (data.contains("advice")) {
    if (view != nullptr) view->await_advice(data);
    write_file(run.page_file(), report_page(data));
    data["advice"] = bounded_advice(run, limit);
    if (data["advice"].is_null()) {
      announce(fmt::format(
          "note: the search for advice was given up; `layercast advise {}` takes as long as it "
          "needs",
          run.path().string()));
    }
  }
  if (view != nullptr) view->finish(data);
  write_file(run.page_file(), report_page(data));
}

}  // namespace

ExitStatus present_verdict(const RunDirectory& run, bool json, LiveView* view, Instant limit) {
  const Verdict verdict = compute_verdict(run, Extent::kWholeRun, progress_line());
  const bool has_page = is_writable(run.path());
  if (json) {
    fmt::print("{}\n", json_text(verdict_json(run.settings(), verdict)));
  } else {
    print_verdict(run.settings(), verdict);
    if (has_page) fmt::print("\nCharts: {}\n", run.page_file().string());
  }
  const int failure = std::fflush(stdout) == 0 ? 0 : errno;  // It is told once the page is safe.
  if (has_page) {
    present_page(run, verdict, view, limit);
  } else {
    announce(fmt::format("note: {} is read-only, so no page was written", run.path().string()));
  }
  errno = failure;
  if (failure != 0) throw_errno("cannot write to standard output");
  return verdict.ruling == Ruling::kKept ? ExitStatus::kSuccess : ExitStatus::kNotKept;
}

}  // namespace layercast::inline cli
