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
    options.optional("--segment", segment_,
                     "Show this segment's plan, and not that of the one that needs most");
    options.flag("--compare", compare_,
                 "Add what one stream, equal overhead, simulcast, a plan for independent loss and "
                 "one with no spread need and deliver");
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    const Scenario scenario = scenario_.load();
    if (segment_ >= scenario.segments) {
      throw BadInput(fmt::format("--segment must be from 0 to {}, the run's last, not {}",
                                 scenario.segments - 1, *segment_));
    }
    const Planner planner(scenario);
    const PlanReport report(planner, compare_, segment_);
    report.print(json_);
    return report.refused() ? ExitStatus::kBudgetTooSmall : ExitStatus::kSuccess;
  }

 private:
  ScenarioOptions scenario_;
  std::optional<std::uint32_t> segment_;
  bool compare_ = false;
  bool json_ = false;
};

const Registration<PlanCommand> registration(
    "plan", "Show the allocation, the predictions and the smallest budget. Starts nothing");

}  // namespace
}  // namespace layercast::inline cli
