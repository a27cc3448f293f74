#include <fmt/core.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/plan_output.h"
#include "cli/progress_line.h"
#include "cli/scenario_options.h"

namespace layercast::inline cli {
namespace {

// It is easy to take --seats for the file of seats to read, and that must not be lost.
void check_seats_file(const Path& file, const Scenario& scenario) {
  const auto has_seats = [](const Group& group) { return group.loss.radio.has_value(); };
  if (std::ranges::none_of(scenario.groups, has_seats))
    throw BadInput("--seats needs a group with sinr_db");
  std::error_code unknown;
  if (!std::filesystem::exists(file, unknown)) return;
  if (std::filesystem::is_regular_file(file, unknown)) {
    const std::string held = read_file(file);
    if (held.empty() || held.starts_with(kSeatsHeadings)) return;
  }
  throw BadInput("--seats would replace " + file.string() + ", which it did not write");
}

class PlanCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.optional("--segment", asked_.segment,
                     "Show this segment's plan, and not that of the one that needs most");
    options.flag("--compare", asked_.compare,
                 "Add what one stream, equal overhead, simulcast, a plan for independent loss, "
                 "one with no spread, block FEC and unicast need and deliver");
    options.optional("--seats", seats_,
                     "Write a CSV file with each seat's SINR, and the highest layer that it keeps");
    options.flag("--json", asked_.json, "Print one JSON object");
  }

  ExitStatus run() override {
    const Scenario scenario = scenario_.load();
    if (asked_.segment >= scenario.segments) {
      throw BadInput(fmt::format("--segment must be from 0 to {}, the run's last, not {}",
                                 scenario.segments - 1, *asked_.segment));
    }
    if (seats_) check_seats_file(*seats_, scenario);
    const std::jthread heartbeat = planning_heartbeat();
    const Planner planner(scenario, progress_line());
    if (print_plan(planner, scenario_.request(), asked_)) return ExitStatus::kBudgetTooSmall;
    if (seats_) write_file(*seats_, seats_csv(planner));
    return ExitStatus::kSuccess;
  }

 private:
  ScenarioOptions scenario_;
  PlanOptions asked_;
  std::optional<Path> seats_;
};

const Registration<PlanCommand> registration(
    "plan", "Show the allocation, the predictions and the smallest budget. Starts nothing");

}  // namespace
}  // namespace layercast::inline cli
