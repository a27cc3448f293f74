#include <fmt/core.h>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/refusal.h"
#include "cli/scenario_options.h"
#include "cli/threads_option.h"
#include "cli/verdict.h"
#include "core/field/kernel.h"
#include "core/planner/report/smaller_crowd.h"
#include "os/random_id.h"
#include "study/simulation/simulate.h"

namespace layercast::inline cli {
namespace {

// Some minutes of a core, against a second or so for the search.
constexpr std::uint64_t kOutcomesOfALongRun = 10'000'000;

void suggest_smaller_crowd(const Planner& planner) {
  const std::uint64_t phones = planner.scenario().phones();
  if (phones * planner.scenario().segments < kOutcomesOfALongRun) return;
  const std::optional<std::uint32_t> crowd = smaller_crowd(planner);
  if (!crowd) return;
  print_notes({fmt::format(
      "a smaller crowd, --phones {}, would give the same verdict for 1/{} of the work, with wider "
      "intervals: "
      "each group's chance of missing its promise would change by less than 1 in 10,000.",
      *crowd, phones / *crowd)});
}

class SimulateCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.required("--out", out_, "A new directory for the outcomes and the report");
    threads_.declare(options);
    options.flag("--json", json_, "Print the verdict as one JSON object");
  }

  ExitStatus run() override {
    // Whatever can be refused is refused before the directory is taken.
    const std::uint32_t threads = threads_.count();
    kernel_name();
    RunDirectory::refuse_if_taken(out_);
    const Planner planner(scenario_.load());
    if (refuse_small_budget(planner, json_)) return ExitStatus::kBudgetTooSmall;

    suggest_smaller_crowd(planner);
    RunDirectory run = RunDirectory::create(out_, {.id = random_id(),
                                                   .scenario = planner.scenario(),
                                                   .simulated = true,
                                                   .planner_hint = planner.hint()});
    simulate(run, planner, threads, progress_line(TimeLeft::kShown));
    return present_verdict(run, json_);
  }

 private:
  ScenarioOptions scenario_;
  Path out_;
  ThreadsOption threads_;
  bool json_ = false;
};

const Registration<SimulateCommand> kSimulate(
    "simulate", "Play every phone with no cluster or clock, as fast as the CPU goes");

}  // namespace
}  // namespace layercast::inline cli
