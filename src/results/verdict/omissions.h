// What a scenario has, and its verdict does not speak for.
#pragma once

#include "results/verdict/verdict.h"

namespace layercast::inline results {

// Fills in the verdict's `untried`, and adds a note for each thing that its figures leave out.
void add_omissions(const RunSettings& settings, Verdict& verdict);

}  // namespace layercast::inline results
