// The quick part of peeling, which is all that most phones need. It takes a band of 64 rows at a
// time, and finds those with one unknown in a few operations on words.
#pragma once

#include <cstdint>
#include <span>

#include "core/coding/rows/xor_matrix.h"
#include "core/coding/solvers/heard_rows.h"

namespace layercast::inline coding {

// Writes a step for each unknown that it peels, and gives the others, in the memory of `unknowns`.
// It stops once a pass gains little. `steps` must have room for all.
std::span<std::uint32_t> peel_bands(const XorMatrix& matrix, const HeardRows& heard,
                                    std::span<std::uint32_t> unknowns, XorEntry* steps);

}  // namespace layercast::inline coding
