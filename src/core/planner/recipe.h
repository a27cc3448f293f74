// What the slow first search learns on one segment, and every segment starts from.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/base/progress.h"
#include "core/planner/demand.h"
#include "core/planner/schedule.h"

namespace layercast::inline planner {

struct Recipe {
  Shape shape;
  // For each layer, its packets for each source packet at the smallest budget. May be empty.
  std::vector<double> rates;

  bool operator==(const Recipe&) const = default;
};

std::vector<double> rates_of(const Allocation& allocation);

// Searches the order of the slots for the one that needs the smallest budget.
Recipe find_recipe(const Demand& demand, const Progress& progress = no_progress);

// Every number survives the round trip exactly.
std::string serialize(const Recipe& recipe);

// Throws BadInput unless the text is a recipe in a known format.
Recipe parse_recipe(std::string_view text);

}  // namespace layercast::inline planner
