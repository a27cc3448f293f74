// The fast path of GF(2) without GFNI: a Product whose factors are all 0 or 1, by additions alone.
#pragma once

#include "core/field/kernel.h"

namespace layercast::inline field {

// Takes a few rows at a time, and sorts the inputs by the pattern of their factors in those rows.
// Each input is then read once, into the sum of its pattern, and each output is the sum of the
// patterns that have its bit: the method of the Four Russians, transposed.
void multiply_by_patterns(const Product& product, decltype(Kernel::add) add);

}  // namespace layercast::inline field
