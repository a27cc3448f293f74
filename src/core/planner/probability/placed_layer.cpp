#include "core/planner/probability/placed_layer.h"

#include <algorithm>
#include <utility>

namespace layercast::inline planner {

PlacedLayer::PlacedLayer(const LayerAllocation& layer, std::vector<std::uint32_t> its_slots)
    : allocation(layer), slots(std::move(its_slots)) {
  const bool repeats = layer.code.weight == 0 && layer.code.copies > 1 && layer.source_packets > 0;
  const Grouping grouping =
      repeats ? Grouping(layer.source_packets, layer.source_packets) : layer.grouping();
  pieces.resize(grouping.groups());
  std::vector<std::pair<std::uint32_t, std::uint32_t>> members;  // Piece and slot.
  members.reserve(slots.size());
  for (std::uint32_t number = 0; number < slots.size(); ++number) {
    const PacketRole role = layer.role_of(number);
    if (role.kind == PacketKind::kGlobal) {
      global_slots.push_back(slots[number]);
    } else {
      members.emplace_back(repeats ? role.index : role.group, slots[number]);
      ++pieces[members.back().first].end;
    }
  }

  // A counting sort, in which each piece's end runs up from its beginning.
  std::uint32_t begin = 0;
  for (std::uint32_t piece = 0; piece < pieces.size(); ++piece) {
    pieces[piece].size = grouping.size(piece);
    largest_piece = std::max({largest_piece, pieces[piece].size, pieces[piece].end});
    begin += std::exchange(pieces[piece].end, begin);
  }
  piece_slots.resize(members.size());
  for (const auto& [piece, slot] : members) piece_slots[pieces[piece].end++] = slot;
}

bool PlacedLayer::is_dense() const {
  return allocation.code.weight == 0 && allocation.code.groups == 1 &&
         allocation.code.copies <= 1 && allocation.code.density == 1;
}

std::vector<PlacedLayer> place(const Allocation& allocation) {
  std::vector<std::vector<std::uint32_t>> slots(allocation.layers.size());
  std::uint32_t used = 0;
  for (const std::uint8_t layer : allocation.schedule) {
    if (layer > 0) slots[layer - 1].push_back(used++);
  }
  std::vector<PlacedLayer> layers;
  layers.reserve(slots.size());
  for (const LayerAllocation& layer : allocation.layers) {
    layers.emplace_back(layer, std::move(slots[layers.size()]));
  }
  return layers;
}

}  // namespace layercast::inline planner
