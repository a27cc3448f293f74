// What a verdict cannot say, because outcomes never arrived.
#pragma once

#include <vector>

#include "results/verdict/verdict.h"

namespace layercast::inline results {

// The last segments of a run that was cut short, as far as any host's outcomes of them are missing.
RangeSet missing_end(const Verdict& verdict);

// For each fault of the log, whether outcomes that it could have harmed are missing. Its cost is
// then only a lower bound, and having none does not mean that it cost nothing.
std::vector<bool> faults_lacking_results(const Scenario& scenario, const Verdict& verdict);

}  // namespace layercast::inline results
