// The packets whose strips a batch lays side by side: the source packets in order, so that hashing
// reads straight on, and then those repair packets that some phone uses.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/field/strips.h"

namespace layercast::inline coding {

// A packet that one phone heard with other bytes than the rest.
struct OwnPacket {
  bool is_repair;
  std::uint32_t index;  // Its row, or its column.
  PacketIn payload;
};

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
  std::size_t count() const { return packets_.size(); }
  // By column, and then zeros for a gap.
  const std::vector<Place>& sources() const { return source_places_; }

  Place take_repair(std::uint32_t row) {
    if (repair_places_[row] == kZerosPlace) [[unlikely]] {
      repair_places_[row] = shape_.of_packet(packets_.size());
      packets_.push_back(repairs_[row]);
    }
    return repair_places_[row];
  }

  // Where the shared packet lies, or kZerosPlace if no phone has taken it.
  Place place_of(const OwnPacket& packet) const {
    return (packet.is_repair ? repair_places_ : source_places_)[packet.index];
  }

  Place take_own(const OwnPacket& packet) {
    packets_.push_back(packet.payload);
    return shape_.of_packet(packets_.size() - 1);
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
