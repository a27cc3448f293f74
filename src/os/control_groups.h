// A process's control groups, in either version. `root` holds the kernel's `proc` and `sys`.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "core/base/files.h"

namespace layercast::inline os {

// The directories of its control group and of all above it, from the top. Version 1 has a hierarchy
// for each controller, and version 2 a single one, whose controller is "".
std::vector<Path> control_groups(const Path& root, const std::string& controller,
                                 const std::string& process = "self");

// Whether a debugger has stopped it, or its control group is frozen. Its parent hears of neither.
bool is_held(pid_t process, const Path& root = "/");

}  // namespace layercast::inline os
