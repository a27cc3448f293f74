#include "cli/verdict.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/progress_line.h"
#include "cli/verdict_text.h"
#include "results/verdict_json.h"
#include "web/report_page.h"

namespace layercast {

ExitStatus present_verdict(const RunDirectory& run, bool json) {
  const Verdict verdict = judge(run, Extent::kWholeRun, progress_line());
  if (json) {
    fmt::print("{}\n", verdict_json(run.settings(), verdict)
                           .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    print_verdict(run.settings(), verdict);
  }
  write_file(run.page_file(), report_page(report_data(run.settings(), verdict, Extent::kWholeRun)));
  if (!json) fmt::print("\nCharts: {}\n", run.page_file().string());
  return verdict.ruling == Ruling::kKept ? ExitStatus::kSuccess : ExitStatus::kNotKept;
}

}  // namespace layercast
