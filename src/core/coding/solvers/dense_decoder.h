// Decodes with rows in full: dense ones, and the groups of stored runs.
// With e of K packets lost, it takes e * K multiply-adds:
//
//                 known   lost
//   repair 1    [ a a a | b b ]     1. Invert the e by e matrix b, passing over dependent rows.
//   repair 2    [ a a a | b b ]     2. Add a times the known packets to the repair packets.
//                                   3. Multiply those by the inverse.
#pragma once

#include <vector>

#include "core/coding/rows/repair_rows.h"
#include "core/coding/solvers/decode_context.h"

namespace layercast::inline coding {

class DenseDecoder {
 public:
  explicit DenseDecoder(DecodeContext& context) : context_(context) {}

  void decode(RepairRows& rows);

 private:
  void invert(RepairRows& rows);
  const PacketIn* remove_known(RepairRows& rows);

  DecodeContext& context_;
  std::vector<std::uint64_t> lost_bits_;
  std::vector<std::uint32_t> known_;
  std::vector<const std::uint8_t*> chosen_rows_;
  std::vector<PacketIn> chosen_repairs_;
};

}  // namespace layercast::inline coding
