#pragma once

#include "results/verdict/verdict.h"

namespace layercast::inline cli {

// For people, on standard output.
void print_verdict(const RunSettings& settings, const Verdict& verdict);

}  // namespace layercast::inline cli
