#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "core/planner/report/assessment.h"
#include "os/clock.h"
#include "results/export/json.h"
#include "results/storage/run_directory.h"
#include "web/report_advice.h"

namespace layercast::inline cli {
namespace {

using namespace std::chrono_literals;

// The CPU time of a bounded search: so many times that of planning the run, within these limits.
constexpr int kMostPlans = 15;
constexpr Duration kLeastTime = 20s;
constexpr Duration kMostTime = 120s;

// The kernel kills this process there.
void limit_cpu_time(Duration time) {
  const rlim_t seconds = std::chrono::ceil<std::chrono::seconds>(time).count();
  const rlimit limit{seconds, seconds};
  setrlimit(RLIMIT_CPU, &limit);  // It fails only if the limit is lower already.
}

class AdviseCommand : public Command {
  void declare(Options& options) override {
    options.required("DIR", directory_, "The --out of a simulate or a run");
    options.flag("--bounded", bounded_, "Be killed after as much work as a page's advice gets");
  }

  ExitStatus run() override {
    const Scenario scenario = RunDirectory::open(directory_).settings().scenario;
    if (bounded_) {
      limit_cpu_time(kMostTime);
      assess(Planner(scenario));
      limit_cpu_time(std::clamp(kMostPlans * process_cpu_time(), kLeastTime, kMostTime));
    }
    // A page reads the last line of both streams, and shows its own progress.
    const std::jthread heartbeat = bounded_ ? std::jthread() : planning_heartbeat();
    fmt::print("{}\n", json_text(advice_json(scenario)));
    return ExitStatus::kSuccess;
  }

  Path directory_;
  // Off, since whoever calls this wants the answer that a page gave up on. Pages turn it on: it
  // spares them minutes of search (journal/bugs/L15-advice-holds-verdict.md).
  bool bounded_ = false;
};

const Registration<AdviseCommand> kAdvise("advise",
                                          "Finish the search for the advice of a run's page");

}  // namespace
}  // namespace layercast::inline cli
