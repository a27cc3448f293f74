// What the slow first search learns of a run, and every segment starts from.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/planner/search/lean_design.h"

namespace layercast::inline planner {

struct WarmStart {
  // Both have the run's spread. The rich one is for the scenario's budget.
  LeanDesign lean;
  Design rich;
  // As from allowed_failures() and risk_curves().
  std::vector<double> allowed;
  std::vector<RiskCurve> risks;
  // As from RunBudget::most_slots().
  std::uint32_t most_slots = 0;
};

// Every number survives the round trip exactly.
std::string serialize(const WarmStart& start);

// Nothing for that of an older planner, which only saved it work. Throws BadInput unless the text
// is that, or a warm start for a scenario like this one.
std::optional<WarmStart> parse_warm_start(std::string_view text, const Scenario& scenario);

}  // namespace layercast::inline planner
