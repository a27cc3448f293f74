#include "cli/command.h"
#include "cli/plan_output.h"
#include "cli/scenario_options.h"

namespace layercast::inline cli {
namespace {

class PlanCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.flag("--compare", compare_,
                 "Add what one stream, equal overhead, simulcast, a plan for independent loss and "
                 "one with no spread need and deliver");
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    const Planner planner(scenario_.load());
    const PlanReport report(planner, compare_);
    report.print(json_);
    return report.refused() ? ExitStatus::kBudgetTooSmall : ExitStatus::kSuccess;
  }

 private:
  ScenarioOptions scenario_;
  bool compare_ = false;
  bool json_ = false;
};

const Registration<PlanCommand> registration(
    "plan", "Show the allocation, the predictions and the smallest budget. Starts nothing");

}  // namespace
}  // namespace layercast::inline cli
