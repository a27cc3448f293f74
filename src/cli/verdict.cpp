#include "cli/verdict.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/progress_line.h"
#include "cli/verdict_text.h"
#include "results/verdict_json.h"

namespace layercast {

ExitStatus present_verdict(const RunDirectory& run, bool json) {
  const Verdict verdict = judge(run, Extent::kWholeRun, progress_line());
  if (json) {
    fmt::print("{}\n", verdict_json(run.settings(), verdict)
                           .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    print_verdict(run.settings(), verdict);
  }
  return verdict.ruling == Ruling::kKept ? ExitStatus::kSuccess : ExitStatus::kNotKept;
}

}  // namespace layercast
