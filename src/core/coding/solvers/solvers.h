// The ways of solving for lost packets, among which a code's rows choose.
#pragma once

#include "core/coding/solvers/dense_decoder.h"
#include "core/coding/solvers/sparse_decoder.h"
#include "core/coding/solvers/xor_decoder.h"

namespace layercast::inline coding {

struct Solvers {
  Solvers(const Kernel& kernel, Scratch scratch) : context(kernel, scratch) {}

  DecodeContext context;
  DenseDecoder dense{context};
  SparseDecoder sparse{context};
  XorDecoder xor_rows{context};
};

}  // namespace layercast::inline coding
