// The packets whose strips a batch lays side by side: the source packets in order, so that hashing
// reads straight on, and then those repair packets that some phone uses.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/field/strips.h"

namespace layercast::inline coding {

class StripPackets {
 public:
  // By column and by row. Keeps a view of the repair packets.
  void reset(StripShape shape, std::span<const PacketIn> sources,
             std::span<const PacketIn> repairs) {
    shape_ = shape;
    repairs_ = repairs;
    packets_.assign(sources.begin(), sources.end());
    source_places_.assign(sources.size() + 1, kZerosPlace);
    for (std::size_t i = 0; i < sources.size(); ++i) source_places_[i] = shape.of_packet(i);
    repair_places_.assign(repairs.size(), kZerosPlace);
  }

  StripShape shape() const { return shape_; }
  // By column, and then zeros for a gap.
  const std::vector<Place>& sources() const { return source_places_; }

  Place take_repair(std::uint32_t row) {
    if (repair_places_[row] == kZerosPlace) [[unlikely]] {
      repair_places_[row] = shape_.of_packet(packets_.size());
      packets_.push_back(repairs_[row]);
    }
    return repair_places_[row];
  }

  // Once a phone can recover the layer. A source packet that is null is lost to all, so nobody
  // reads its place, and a repair packet fills it.
  std::span<const PacketIn> all() {
    std::ranges::replace(packets_, PacketIn{}, PacketIn{packets_.back()});
    return packets_;
  }

 private:
  StripShape shape_;
  std::span<const PacketIn> repairs_;
  std::vector<PacketIn> packets_;
  std::vector<Place> source_places_;
  std::vector<Place> repair_places_;
};

}  // namespace layercast::inline coding
