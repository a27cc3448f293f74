// Finds the unknowns that a phone's XOR rows leave free, from as many dense rows.
//
// Each source packet is what the XOR rows made of it, plus its shares (xor_system.h). So a dense
// row, less those packets and the pivots' remainders, is a combination of the free unknowns alone.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/rows/repair_rows.h"
#include "core/coding/solvers/inverter.h"
#include "core/coding/solvers/xor_system.h"

namespace layercast::inline coding {

class FreeUnknowns {
 public:
  FreeUnknowns(const Kernel& kernel, Scratch allowed)
      : kernel_(kernel), allowed_(allowed), inverter_(kernel) {}

  // Takes the first of the dense rows `heard` that will do. The inverter names each by its place
  // there. Keeps views of their coefficients.
  const Inverter& invert(const XorSystem& system, RepairRows& rows,
                         std::span<const std::uint32_t> heard, PacketBuffer& scratch);

  // Once the inverter is complete, the caller adds the place of each source packet and of each
  // inactive unknown's remainder. Then come the chosen rows, as much scratch, and the outputs.
  std::vector<Place>& operands() { return operands_; }

  // The base must be the same for all strips.
  void run(PacketOut base, std::size_t lines);

 private:
  void sort_inactive(const XorSystem& system);
  void spread_shares(const XorSystem& system, PacketBuffer& scratch);
  void multiply(const Product& product) const;

  const Kernel& kernel_;
  Scratch allowed_;
  Inverter inverter_;
  std::vector<std::uint64_t> is_free_;  // A bit for each inactive unknown.
  std::vector<std::uint32_t> pivoted_;  // The others.
  std::vector<Term> terms_;
  PacketBuffer share_factors_;  // For each row heard, its factor for each inactive unknown.
  std::vector<const std::uint8_t*> of_sources_;  // The factors of each chosen row.
  std::vector<const std::uint8_t*> of_inactive_;
  std::vector<std::uint32_t> every_column_;
  std::vector<Place> operands_;
  std::vector<PacketOut> addresses_;  // Of those.
};

}  // namespace layercast::inline coding
