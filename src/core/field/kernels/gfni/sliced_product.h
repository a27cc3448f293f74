// Large products with GFNI, in 27 instructions where the plain way takes 64.
//
// GFNI applies an 8 by 8 matrix of bits to every byte. The plain way spends that on one factor. But
// a byte is a polynomial of 8 bits, and Karatsuba's method multiplies two of those with 27 products
// of single bits, each of a sum of one polynomial's bits and the same sum of the other's. That
// holds for matrices of polynomials too. So, for 8 inputs and 8 outputs at a time:
//
//   1. Slice the inputs into 8 planes. A byte of plane b has bit b of all 8 inputs.
//   2. Slice the 64 factors likewise, into 8 matrices of bits.
//   3. For each of Karatsuba's 27 sums, multiply that sum of matrices by that sum of planes.
//   4. Add the 27 results up into the outputs' 8 planes, and slice those back into bytes.
//
// Step 1 serves all outputs and step 4 all inputs, so step 3 is most of a large product. Factors
// of 0 and 1 have only one matrix, which multiplies each plane by itself: 8 instructions for 64.
#pragma once

#include "core/field/kernel.h"
#include "core/field/kernels/summands.h"

namespace layercast::inline field {

template <typename Method>
struct SlicedProduct {
  // How many of the outputs it pays to slice. The plain way is faster for the rest.
  static std::size_t outputs_worth_slicing(const Product& product);

  // The CPU must be able to run the GFNI kernel.
  static void multiply(const Product& product);
};

}  // namespace layercast::inline field
