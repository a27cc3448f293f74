// Decodes with sparse rows, in about one multiply-add for each of their entries. The peeler sorts
// the lost packets into peeled ones and a few inactive ones:
//
//                 known   peeled  inactive
//   step 1      [ . a . | p . . | . ]
//   step 2      [ a . . | p p . | i ]
//   step 3      [ . . a | . p p | . ]
//   spare       [ a . . | p . p | i ]
//
//   1. On coefficients alone, go down the steps to find the inactive packets' share in each peeled
//      one. That turns the spare rows into a small dense system. Invert it.
//   2. Go down the steps with the packets, as if the inactive ones were zero.
//   3. Solve for the inactive packets, from what that leaves of the spare rows.
//   4. Go down the steps once more, to add in their shares.
#pragma once

#include <vector>

#include "core/coding/solvers/decode_context.h"
#include "core/coding/solvers/peeler.h"

namespace layercast::inline coding {

class SparseDecoder {
 public:
  explicit SparseDecoder(DecodeContext& context) : context_(context) {}

  void decode(const SparseRows& matrix);

 private:
  void invert_inactive();
  void recover_peeled(std::span<const PacketOut> peeled);
  void recover_inactive(std::span<const PacketOut> inactive);
  void add_shares(std::span<const PacketOut> peeled, std::span<const PacketOut> inactive);

  // Fills `shares_`, given these values of the inactive packets. Returns its multiply-adds.
  std::size_t find_shares(std::span<const PacketOut> inactive, std::size_t lines);

  // Solves the step's row for its column, given the row's right side and the other columns'
  // packets. Null counts as zero. Returns its multiply-adds.
  std::size_t solve(Peeler::Step step, PacketIn right_side, const PacketIn* packets,
                    PacketOut output, std::size_t lines);

  DecodeContext& context_;
  const SparseRows* matrix_ = nullptr;
  Peeler peeler_;
  std::vector<PacketIn> shares_;  // By column.
  std::vector<Term> terms_;
};

}  // namespace layercast::inline coding
