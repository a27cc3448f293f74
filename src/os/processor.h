// Which processor this machine has.
#pragma once

#include <string>

#include "core/base/files.h"

namespace layercast::inline os {

// Equal on machines with the same model. Empty if the kernel under `root` does not say.
std::string processor_model(const Path& root = "/");

}  // namespace layercast::inline os
