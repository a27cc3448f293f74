#pragma once

#include "core/field/kernel.h"

namespace layercast::inline field {

// Kernel::invert_cauchy, 64 points at a time. The CPU must be able to run the GFNI kernel.
void invert_cauchy_with_gfni(std::uint32_t size, std::span<const Substitution> substitutions,
                             std::span<const PacketOut> factors);

}  // namespace layercast::inline field
