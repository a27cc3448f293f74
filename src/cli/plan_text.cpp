#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

#include "cli/plan_output.h"
#include "cli/table.h"
#include "core/planner/demand.h"
#include "core/planner/risk.h"
#include "core/scenario/source.h"
#include "results/verdict/words.h"

namespace layercast::inline cli {
namespace {

std::string rounded(double number) { return with_commas(std::llround(number)); }

std::string slots_text(const PlanReport& report, std::optional<std::uint32_t> slots) {
  if (!slots) return "more than any budget";
  return fmt::format("{} ({} kbit/s with headers)", counted(*slots, "slot"),
                     rounded(report.air_kbps(*slots)));
}

std::string chance_text(double chance, Certainty certainty) {
  return fmt::format("{} {:7}", percent(chance), name_of(certainty));
}

std::string code_text(const LayerCode& code) {
  const std::string source = code.copies == 0   ? "plain"
                             : code.copies == 1 ? "systematic"
                                                : fmt::format("source x{}", code.copies);
  return fmt::format("{}, {}, GF({})", source,
                     code.density == 1 ? "dense" : fmt::format("density {}", code.density),
                     static_cast<int>(code.field));
}

std::string needs_text(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  if (assessment.limiting_group.empty()) return "No group is promised anything.\n";
  const bool sizes_vary = different_segments(scenario) > 1;
  return fmt::format("Smallest budget: {} for {}, set by {}{}.\nWithout the margin: {} for {}.\n",
                     slots_text(report, assessment.min_budget), exact_percent(scenario.plan_for),
                     assessment.limiting_group,
                     sizes_vary ? fmt::format(" in segment {}", assessment.limiting_segment) : "",
                     slots_text(report, assessment.min_budget_at_promise),
                     exact_percent(scenario.promise));
}

// Why no budget is enough.
std::string obstacle_text(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const Demand demand(scenario, layer_sizes(scenario, report.assessment.limiting_segment),
                      scenario.plan_for);
  for (const Promise& promise : demand.promises) {
    if (promise.allowed > 0) continue;
    return fmt::format("Corrupted packets alone spoil {} of the segments of {}.\n",
                       percent(promise.spoiled), scenario.groups[promise.group].name);
  }
  return fmt::format(
      "Even {} are too few. Where one fade can outlast a segment, only longer segments help.\n",
      counted(demand.largest_budget, "slot"));
}

std::vector<std::string> remedies(const PlanReport& report, const Alternatives& alternatives) {
  const Scenario& scenario = report.scenario;
  const Assessment& assessment = report.assessment;
  std::vector<std::string> lines;
  if (assessment.min_budget) lines.push_back(fmt::format("budget = {}", *assessment.min_budget));
  if (assessment.min_budget_at_promise.value_or(~0U) <= scenario.budget) {
    lines.push_back(
        fmt::format("plan_for = {}, which leaves no margin for bad luck", scenario.promise));
  }
  if (alternatives.video_share) {
    lines.push_back(
        fmt::format("every layer at {:.0f}% of its bitrate", 100 * *alternatives.video_share));
  }
  if (alternatives.limiting_target) {
    lines.push_back(fmt::format("target_layer = {} for {}", *alternatives.limiting_target,
                                assessment.limiting_group));
  }
  if (alternatives.top_target) {
    lines.push_back(fmt::format("no target_layer above {}", *alternatives.top_target));
  }
  if (alternatives.coverage) {
    lines.push_back(fmt::format("coverage = {} for every group", *alternatives.coverage));
  }
  return lines;
}

void print_layers(const Assessment& assessment) {
  std::vector<Row> rows{{"Layer", "Code", "Source packets", "Packets", "Mean multiply-adds"}};
  for (const LayerAllocation& layer : assessment.allocation.layers) {
    rows.push_back({std::to_string(rows.size()), code_text(layer.code),
                    with_commas(layer.source_packets), with_commas(layer.packets),
                    rounded(assessment.mean_multiply_adds[rows.size() - 1])});
  }
  print_table(rows, 2);
}

void print_prediction(const Scenario& scenario, const Prediction& prediction) {
  constexpr double kLeastRiskShown = kAcceptedRisk / 1e5;
  std::vector<Row> rows{
      {"Group", "Phones", "Target", "Worst phone        ", "Mean phone        ", "Mean kbit/s"}};
  for (const Group& group : scenario.groups) {
    const GroupPrediction& odds = prediction.groups[rows.size() - 1];
    const std::string judged =
        group.coverage < 1 ? fmt::format(" (best {})", exact_percent(group.coverage)) : "";
    rows.push_back({group.name + judged, with_commas(group.phones),
                    std::to_string(group.target_layer),
                    chance_text(odds.worst_success, odds.worst_certainty),
                    chance_text(odds.mean_success, odds.mean_certainty), rounded(odds.mean_kbps)});
  }
  print_table(rows);
  fmt::print("\nMean bitrate: {} kbit/s. Risk that a run of {} misses a promise: {}.\n",
             rounded(prediction.mean_kbps), counted(scenario.segments, "segment"),
             prediction.risk < kLeastRiskShown ? fmt::format("below {:.0g}", kLeastRiskShown)
                                               : fmt::format("{:.2g}", prediction.risk));
}

void print_comparison(const PlanReport& report) {
  std::vector<Row> rows{{"Approach", "Smallest budget", "Mean kbit/s", "Worst phone on target"}};
  for (const Comparison& row : report.comparison) {
    rows.push_back({row.name, row.min_budget ? with_commas(*row.min_budget) : "none",
                    rounded(row.mean_kbps), percent(row.worst_success)});
  }
  fmt::print("\n");
  print_table(rows);
  fmt::print(
      "\nThe last two columns are for {} on the true channels. One stream is cut to what fits.\n"
      "The independent-loss plan only believes that its budget is enough.\n",
      counted(report.scenario.budget, "slot"));
}

std::string headline(const PlanReport& report) {
  const Scenario& scenario = report.scenario;
  const std::string budget = slots_text(report, scenario.budget);
  if (scenario.coding.packets.empty()) {
    return fmt::format("{}: a budget of {} is {}.\n", scenario.name, budget,
                       report.assessment.feasible ? "enough" : "too small");
  }
  return fmt::format("{}: your own packets in {} {} {} for every group.\n", scenario.name, budget,
                     report.assessment.feasible ? "reach" : "do not reach",
                     exact_percent(scenario.plan_for));
}

}  // namespace

std::string budget_text(const PlanReport& report) {
  std::string text = headline(report) + needs_text(report);
  if (!report.alternatives) return text;
  if (!report.assessment.min_budget) text += obstacle_text(report);
  if (const std::vector<std::string> lines = remedies(report, *report.alternatives);
      !lines.empty()) {
    text += fmt::format("\nAny one of these would fit:\n  {}\n", fmt::join(lines, "\n  "));
  }
  if (report.refused()) text += "\nNothing is sent. --best-effort goes ahead all the same.\n";
  return text;
}

void print_plan_text(const PlanReport& report) {
  const Assessment& assessment = report.assessment;
  fmt::print("{}\n", budget_text(report));
  print_layers(assessment);
  fmt::print("\n{}", assessment.with_bursts ? "If losses were independent:\n" : "");
  print_prediction(report.scenario, {assessment.groups, assessment.mean_kbps, assessment.risk});
  if (assessment.with_bursts) {
    fmt::print("\nWith the bursts that the phones will see:\n");
    print_prediction(report.scenario, *assessment.with_bursts);
  }
  if (!report.comparison.empty()) print_comparison(report);
}

}  // namespace layercast::inline cli
