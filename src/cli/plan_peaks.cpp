#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cli/plan_output.h"
#include "cli/table.h"
#include "results/verdict/shedding.h"
#include "results/verdict/words.h"

namespace layercast::inline cli {
namespace {

constexpr std::size_t kColumns = 72;
constexpr int kRows = 8;

// A bar is as high as the neediest of its segments. The budget is the top of one of the rows.
void print_need_chart(std::span<const std::uint32_t> needs, std::uint32_t budget) {
  const std::size_t stride = divide_up(needs.size(), kColumns);
  std::vector<double> bars(divide_up(needs.size(), stride));
  for (std::size_t segment = 0; segment < needs.size(); ++segment)
    bars[segment / stride] = std::max<double>(bars[segment / stride], needs[segment]);
  const double most = std::max<double>(std::ranges::max(bars), budget);
  const int budget_row = std::max(1, static_cast<int>(kRows * (budget / most)));
  const double below = 1.0 * budget / budget_row;
  const double above = (most - budget) / std::max(kRows - budget_row, 1);
  const auto top_of = [&](int row) {
    return budget + (row - budget_row) * (row > budget_row ? above : below);
  };

  fmt::print(
      "Slots that {} would need by itself. Those over the budget are !.\n",
      stride == 1 ? "each segment" : fmt::format("the neediest of each {} segments", stride));
  for (int row = kRows; row > 0; --row) {
    const char full = row > budget_row ? '!' : '#';
    const char empty = row == budget_row ? '-' : ' ';
    std::string line;
    for (const double bar : bars) line += bar > top_of(row - 1) ? full : empty;
    line.erase(line.find_last_not_of(' ') + 1);
    fmt::print("{:>9} |{}{}\n", with_commas(std::llround(top_of(row))), line,
               row == budget_row ? " budget" : "");
  }
  fmt::print("{:>9}  0{:>{}}\n\n", "segment", fmt::format(" {}", needs.size() - 1),
             std::max<std::size_t>(bars.size() - 1, 1));
}

void print_shed_targets(const Scenario& scenario, std::span<const Shedding> shed) {
  std::vector<Row> rows{{"Target shed for", "When", "Segments", "Longest in a row"}};
  for (std::size_t index = 0; index < shed.size(); ++index) {
    if (shed[index].stretches.empty()) continue;
    rows.push_back({scenario.groups[index].name, describe(shed[index]),
                    with_commas(shed[index].segments()), with_commas(shed[index].longest())});
  }
  if (rows.size() > 1) {
    print_table(rows, 2);
  } else {
    fmt::print("No target is shed.\n");
  }
}

}  // namespace

void print_peaks(const PlanReport& report) {
  std::vector<std::uint32_t> needs = report.peaks.needs;
  for (std::uint32_t& need : needs) need = report.scenario.stated(need);
  print_need_chart(needs, report.scenario.stated_budget());
  print_shed_targets(report.scenario, report.peaks.shed);
  if (report.peaks.guard) {
    fmt::print(
        "A {} is sent only while the worst phone of each lower target fails at most about "
        "{:.2g}% in that segment.\n",
        report.scenario.video.noun(), 100 * *report.peaks.guard);
  }
  fmt::print("\n");
}

}  // namespace layercast::inline cli
