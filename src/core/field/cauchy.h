// The local rows of a group of k source packets, and their inverse in closed form.
//
// Source packet i has the point i of GF(256), and local row j the point k + j. A row's factors are
// those of a Cauchy matrix, scaled so that the first row and the first column are all ones:
//
//   factor(row point x, source point y) = x (k + y) / (k (x + y)),   where + is XOR
//
// Every square part of a Cauchy matrix is regular, so any k packets of a group determine it. For
// lost points L and as many row points X, let
//
//   u(z) = s(z) * product over L of (z + l) / product over X of (z + x),   leaving out zero terms,
//
// with s(y) = k + y for a source and s(x) = k / x for a row. The lost packet a is then the sum,
// over the k packets z at hand, of packet z times u(z) / (u(a) (a + z)). That follows from the
// residues of the rows' rational function adding up to zero, and takes no elimination.
#pragma once

#include <cstdint>
#include <span>

#include "core/base/bytes.h"
#include "core/field/kernel.h"

namespace layercast::inline field {

// Fills `factors`, one for each source packet of the group. row + factors.size() < 256.
void local_row(std::uint32_t row, ByteSpan factors);

// Kernel::invert_cauchy on any CPU.
void invert_cauchy_by_logarithms(std::uint32_t size, std::span<const Substitution> substitutions,
                                 std::span<const PacketOut> factors);

}  // namespace layercast::inline field
