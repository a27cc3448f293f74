#pragma once

#include <string>

#include "core/base/files.h"

namespace layercast::inline os {

// Finds one of Layercast's helper programs: beside this one, in ../libexec/layercast, in the
// parent directory (where a test finds them), or on PATH. Throws MachineFailure if it is missing.
Path find_program(const std::string& name);

Path this_program();

}  // namespace layercast::inline os
