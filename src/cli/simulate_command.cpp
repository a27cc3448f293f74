#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/refusal.h"
#include "cli/scenario_options.h"
#include "cli/threads_option.h"
#include "cli/verdict.h"
#include "core/base/parallel.h"
#include "core/field/kernel.h"
#include "os/random_id.h"
#include "study/simulation/simulate.h"

namespace layercast::inline cli {
namespace {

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
    use_threads(threads);
    kernel_name();
    RunDirectory::refuse_if_taken(out_);
    const Planner planner(scenario_.load(), planning_progress());
    if (refuse_small_budget(planner, scenario_.request(), json_))
      return ExitStatus::kBudgetTooSmall;

    RunDirectory run = RunDirectory::create(out_, {.id = random_id(),
                                                   .scenario = planner.scenario(),
                                                   .simulated = true,
                                                   .planner_hint = planner.hint()});
    simulate(run, planner, threads, progress_line());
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
