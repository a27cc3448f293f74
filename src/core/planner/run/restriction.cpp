#include "core/planner/run/restriction.h"

#include <algorithm>

#include "core/planner/run/smallest_budget.h"

namespace layercast::inline planner {
namespace {

double guess(const Scenario& scenario, const SlotOrder& order) {
  return first_policy(Problem(scenario), order).budget;
}

bool may_match(double guessed, double rival) {
  // What the tables first guess is within this factor of the truth, from one mode to another.
  constexpr double kPlausible = 1.1;
  constexpr double kRounding = 4;
  return guessed <= kPlausible * rival + kRounding;
}

}  // namespace

Scenario Restriction::applied_to(Scenario scenario) const {
  if (worst_phone) scenario.protect = Protect::kWorstPhone;
  if (mode) scenario.coding.modes.assign(scenario.video.layers(), *mode);
  return scenario;
}

std::vector<std::uint8_t> plausible_modes(const Scenario& scenario, const SlotOrder& order) {
  std::vector<double> guesses;
  for (std::size_t mode = 0; mode < scenario.modes.size(); ++mode)
    guesses.push_back(guess(Restriction{.mode = mode}.applied_to(scenario), order));
  std::vector<std::uint8_t> modes;
  for (std::size_t mode = 0; mode < guesses.size(); ++mode) {
    if (may_match(guesses[mode], std::ranges::min(guesses))) modes.push_back(mode);
  }
  return modes;
}

std::vector<Restriction> restrictions_of(const Scenario& scenario, const SlotOrder& order) {
  std::vector<Restriction> found{{}};
  if (scenario.protect == Protect::kGroup) found.push_back({.worst_phone = true});
  if (scenario.modes.size() > 1 && scenario.coding.modes.empty()) {
    for (Restriction each : std::vector(found)) {
      const Scenario with_choice = each.applied_to(scenario);
      const double rival = guess(with_choice, order);
      for (const std::uint8_t mode : plausible_modes(with_choice, order)) {
        each.mode = mode;
        if (may_match(guess(each.applied_to(scenario), order), rival)) found.push_back(each);
      }
    }
  }
  found.erase(found.begin());
  return found;
}

}  // namespace layercast::inline planner
