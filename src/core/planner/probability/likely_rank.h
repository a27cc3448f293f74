// The bound for sparse rows is what a promise rests on, but where failure is common it overstates
// it by several points. A prediction takes these odds instead, found by eliminating random rows.
#pragma once

#include <cstdint>

#include "core/coding/code.h"

namespace layercast::inline planner {

// Of `rows` in a sparse code on so many unknowns. It is the bound where that is small and so tight,
// or where the matrix is too large to try often.
double likely_failure(const LayerCode& code, std::uint32_t unknowns, std::uint32_t rows);

}  // namespace layercast::inline planner
