// Decodes interleaved groups (code.h). A group of k that lost e packets takes e * k multiply-adds,
// and each unit of shortfall takes K more:
//
//                     group 0     group 1, short by one
//   source packets  [ . x . x ] [ . x ? . ]      x has a local row to stand in for it; ? has none
//   global row      [ a a a a ] [ a a a a ]
//
//   1. On factors alone, find the share of each ? in the x of its group. That turns the global rows
//      into a small dense system in the ?. Invert it.
//   2. Recover each x with one small product, as if the ? were zero.
//   3. Solve for the ?, from what that leaves of the global rows.
//   4. Add their shares to the x.
#pragma once

#include <vector>

#include "core/coding/rows/repair_rows.h"
#include "core/coding/solvers/decode_context.h"

namespace layercast::inline coding {

class GroupDecoder {
 public:
  explicit GroupDecoder(DecodeContext& context) : context_(context) {}

  void decode(RepairRows& rows);

 private:
  // A group that lost packets.
  struct Damage {
    std::uint32_t first;  // Of its source packets.
    std::uint32_t size;
    std::uint32_t first_lost;  // Among the layer's lost packets.
    std::uint32_t lost;
    std::uint32_t covered;  // Local rows stand in for this many, the first of those lost.
  };

  Damage damage_from(std::uint32_t first_lost) const;
  // For the first `count` of the covered packets. Valid until the next call.
  const PacketOut* factors_of(const Damage& group, std::uint32_t count);
  void find_short_groups();
  void invert_globals(RepairRows& rows);
  void make_room();
  void recover_covered(const Damage& group);
  void recover_uncovered(RepairRows& rows);
  void add_shares(const Damage& group);

  DecodeContext& context_;
  Grouping grouping_{0, 1};
  std::vector<Damage> short_groups_;
  std::vector<std::uint32_t> uncovered_;  // Their columns.
  std::span<const PacketOut> recovered_;  // For each lost packet.
  PacketBuffer factors_;
  AlignedBytes zeros_;
  std::vector<PacketIn> zero_packets_;
  std::vector<std::uint32_t> every_column_;
  std::vector<std::uint32_t> columns_;
  std::vector<PacketIn> inputs_;
  std::vector<PacketOut> outputs_;
  std::vector<const std::uint8_t*> chosen_rows_;
};

}  // namespace layercast::inline coding
