#pragma once

#include <string>

#include "core/base/files.h"

namespace layercast::inline os {

// Finds one of Layercast's helper programs: beside this one, in ../libexec/layercast, in the
// parent directory (where a test finds them), or on PATH. Throws MachineFailure if it is missing.
Path find_program(const std::string& name);

// Where this program was started from. Another file may have taken its place since.
Path this_program();

// Runs as this very program, also once its file has been replaced or removed.
inline constexpr const char* kThisImage = "/proc/self/exe";

}  // namespace layercast::inline os
