// Checks what the planner claims of a scenario against itself and against phones that really
// decode.
#pragma once

#include <string>
#include <vector>

#include "core/scenario/scenario.h"

namespace layercast {

// What is wrong at its smallest budget and around it. Nothing if all is well.
std::vector<std::string> audit(Scenario scenario);

}  // namespace layercast
