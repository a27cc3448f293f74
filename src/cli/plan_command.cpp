#include <fmt/core.h>

#include "cli/command.h"
#include "cli/plan_output.h"
#include "cli/scenario_options.h"

namespace layercast::inline cli {
namespace {

class PlanCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.optional("--segment", asked_.segment,
                     "Show this segment's plan, and not that of the one that needs most");
    options.flag("--compare", asked_.compare,
                 "Add what one stream, equal overhead, simulcast, a plan for independent loss and "
                 "one with no spread need and deliver");
    options.flag("--json", asked_.json, "Print one JSON object");
  }

  ExitStatus run() override {
    const Scenario scenario = scenario_.load();
    if (asked_.segment >= scenario.segments) {
      throw BadInput(fmt::format("--segment must be from 0 to {}, the run's last, not {}",
                                 scenario.segments - 1, *asked_.segment));
    }
    return print_plan(Planner(scenario), asked_) ? ExitStatus::kBudgetTooSmall
                                                 : ExitStatus::kSuccess;
  }

 private:
  ScenarioOptions scenario_;
  PlanOptions asked_;
};

const Registration<PlanCommand> registration(
    "plan", "Show the allocation, the predictions and the smallest budget. Starts nothing");

}  // namespace
}  // namespace layercast::inline cli
