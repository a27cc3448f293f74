#include "cli/command.h"
#include "cli/plan_output.h"
#include "cli/progress_line.h"
#include "cli/scenario_options.h"

namespace layercast {
namespace {

class PlanCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    const Planner planner(scenario_.load());
    const PlanReport report{planner.scenario(), assess(planner, progress_line())};
    print_plan(report, json_);
    return is_refused(report.scenario, report.assessment) ? ExitStatus::kBudgetTooSmall
                                                          : ExitStatus::kSuccess;
  }

 private:
  ScenarioOptions scenario_;
  bool json_ = false;
};

const Registration<PlanCommand> registration(
    "plan", "Show the allocation, the predictions and the smallest budget. Starts nothing");

}  // namespace
}  // namespace layercast
