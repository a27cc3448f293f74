#pragma once

#include "results/verdict/verdict.h"

namespace layercast::inline results {

// Fills in the verdict's ruling, reasons and notes from the rest of it.
void rule(const RunSettings& settings, Verdict& verdict);

}  // namespace layercast::inline results
