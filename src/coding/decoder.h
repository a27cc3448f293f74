// Recovers a layer's lost source packets. Received packets are read where they lie, and only lost
// ones are written.
//
// Dense rows. With e packets lost:
//
//                 known   lost
//   repair 1    [ a a a | b b ]     1. Invert the e by e matrix b, passing over dependent rows.
//   repair 2    [ a a a | b b ]     2. Add a times the known packets to the repair packets.
//                                   3. Multiply those by the inverse.
//
// Sparse rows. The peeler sorts the lost packets into peeled ones and a few inactive ones:
//
//                 known   peeled  inactive
//   step 1      [ . a . | p . . | . ]
//   step 2      [ a . . | p p . | i ]
//   step 3      [ . . a | . p p | . ]
//   spare       [ a . . | p . p | i ]
//
//   1. On coefficients alone, go down the steps to find how each peeled packet depends on the
//      inactive ones. That turns spare rows into a small dense system. Invert it.
//   2. Go down the steps with the packets, as if the inactive ones were zero.
//   3. Solve for the inactive packets, from what that leaves of the spare rows.
//   4. Go down the steps once more, to add in what the inactive packets contribute.
//
// Either way the layer is recovered exactly when its packets have full rank, and exactly e repair
// packets are read.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "coding/inverter.h"
#include "coding/peeler.h"
#include "coding/repair_rows.h"
#include "field/binary_product.h"

namespace layercast {

// What one phone has of one layer.
struct HeardLayer {
  std::span<PacketIn> sources;                 // By column. Null where lost.
  std::span<const std::uint32_t> lost;         // Those columns.
  std::span<const PacketIn> repairs;           // By row. Null where lost.
  std::span<const std::uint32_t> repair_rows;  // The rows that are not null.
  std::size_t lines = 0;                       // Of each packet.
};

struct DecodeWork {
  std::uint32_t rank = 0;       // Source packets included.
  std::uint32_t dependent = 0;  // Repair packets that were tried and told nothing new.
  std::uint32_t inactive = 0;   // Lost packets that needed elimination.
  std::uint64_t multiply_adds = 0;
};

// Keeps nothing from one layer to the next but scratch memory.
class Decoder {
 public:
  explicit Decoder(const Kernel& kernel) : kernel_(kernel), inverter_(kernel), binary_(kernel) {}

  // If the rank is full, points each lost source at its bytes, which last until the next call.
  DecodeWork decode(RepairRows& rows, const HeardLayer& heard);

 private:
  void decode_dense(RepairRows& rows);
  void decode_sparse(const SparseRows& matrix);

  void invert_inactive(const SparseRows& matrix);
  void recover_inactive(const SparseRows& matrix, std::span<const PacketOut> inactive);
  // Fills `shares_`, given these values of the inactive packets. Returns the number of terms.
  std::size_t propagate_inactive(const SparseRows& matrix, std::span<const PacketOut> inactive,
                                 std::size_t lines);

  void finish_inverting();
  void multiply(const Product& product);
  // Writes the sum of `repair` and the row times `packets`, divided by the row's factor in the
  // column `solve_for`. Null packets count as zero. Returns the number of terms.
  std::size_t substitute(std::span<const Coefficient> row, const PacketIn* packets, PacketIn repair,
                         std::uint32_t solve_for, PacketOut output, std::size_t lines);

  const Kernel& kernel_;
  Inverter inverter_;
  Peeler peeler_;
  BinaryMultiplier binary_;

  HeardLayer heard_;
  bool is_binary_ = false;
  DecodeWork work_;

  std::vector<const std::uint8_t*> chosen_factors_;
  std::vector<PacketIn> chosen_repairs_;
  std::vector<std::uint32_t> known_;
  std::vector<PacketIn> shares_;  // By column: what the inactive packets contribute to it.
  std::vector<Term> terms_;
  PacketBuffer recovered_;
  PacketBuffer scratch_;
  PacketBuffer units_;
};

}  // namespace layercast
