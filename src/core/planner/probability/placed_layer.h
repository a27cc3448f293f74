// A layer with the slots that carry it, sorted for the one counting rule that serves every code.
//
// The source packets fall into pieces, and any `size` of a piece's slots give it back. What a phone
// lacks of that, over all pieces, are the unknowns that its global rows must solve:
//
//   systematic   one piece, with the slots of the source packets
//   plain        one piece, with no slots
//   groups       a piece for each group, with its source packets and local rows
//   copies       a piece for each source packet
//   XOR rows     one piece, with all but the dense rows. That counts for an ideal code alone, and
//                evaluation/xor_paths.h finds what the real one loses.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/coding/plan.h"

namespace layercast::inline planner {

struct PlacedLayer {
  struct Piece {
    std::uint32_t size = 0;
    std::uint32_t end = 0;  // Of its slots in `piece_slots`.
  };

  PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots);

  // Whether it is sent once or not at all, with dense rows, which the recursion follows exactly.
  bool is_dense() const;

  LayerAllocation allocation;
  std::vector<std::uint32_t> slots;
  std::vector<Piece> pieces;
  std::vector<std::uint32_t> piece_slots;
  // The most slots or source packets that a piece has.
  std::uint32_t largest_piece = 0;
  std::vector<std::uint32_t> global_slots;
};

// Slots are counted among those of the schedule that are not idle.
std::vector<PlacedLayer> place(const Allocation& allocation);

}  // namespace layercast::inline planner
