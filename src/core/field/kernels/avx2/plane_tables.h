// Large products with AVX2, by XOR alone (after Albrecht, "The M4RIE library", 2012).
//
// Each packet is sliced into its 8 bit planes, which turns the product into Karatsuba's 27 products
// over GF(2), each on an eighth of the bytes. Those go by the method of the Four Russians: a table
// has all 16 sums of 4 inputs, and 4 bits of a row pick one. A multiply-add then costs 27/32 of
// an XOR of two packets, where byte shuffles cost four times as much.
#pragma once

#include "core/field/kernel.h"

namespace layercast::inline field {

// Whether the product is large enough to pay for the slicing and the tables.
bool is_worth_plane_tables(const Product& product);

// The CPU must have AVX2.
void multiply_by_plane_tables(const Product& product);

}  // namespace layercast::inline field
