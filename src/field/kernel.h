// GF(256) arithmetic on packets, with one kernel for each instruction set.
#pragma once

#include <string_view>

namespace layercast {

// The kernel in use: the best that the CPU has, or the one that LAYERCAST_KERNEL names. Throws
// BadInput if that names one that is unknown or that the CPU lacks.
std::string_view kernel_name();

}  // namespace layercast
