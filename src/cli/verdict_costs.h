// The parts of a verdict's text that say what each event and each fault cost. Each prints nothing
// if there was none.
#pragma once

#include "results/verdict/verdict.h"

namespace layercast::inline cli {

void print_events(const Scenario& scenario, const Totals& totals);
void print_streams(const Scenario& scenario, const Verdict& verdict);
void print_faults(const Scenario& scenario, const Verdict& verdict);

}  // namespace layercast::inline cli
