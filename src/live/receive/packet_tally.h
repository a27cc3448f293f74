// Counts the packets of one segment that came, and those that did not.
//
// No header says how many packets a segment has, and its plan may leave slots empty. But a layer's
// rows are numbered from 0 and all are sent, so the highest number shows how many there were. A
// layer of which nothing came cannot be told from one that was left out, and is not counted.
#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <utility>

#include "core/coding/header/packet_header.h"

namespace layercast::inline live {

class PacketTally {
 public:
  // A packet that the network repeats counts once.
  void add(const PacketHeader& header);

  std::uint32_t heard() const;
  // An estimate, for a block of so many slots.
  std::uint32_t lost(std::uint32_t slots) const;

 private:
  struct Layer {
    std::set<std::pair<PacketRole, std::uint32_t>> heard;  // With their phases.
    // One past the highest number. XOR rows have numbers of their own.
    std::uint32_t rows = 0;
    std::uint32_t xor_rows = 0;
    bool is_shuffled = false;
  };

  std::array<Layer, kMaxLayers> layers_;
  std::uint32_t last_phase_ = 0;
};

}  // namespace layercast::inline live
