// The same kStripBytes of many packets, side by side, so that they fit the first-level cache.
//
//   [ ... scratch 1 | scratch 0 | zeros | packet 0 | packet 1 ... ]
//                               ^ base(), from which places count
#pragma once

#include <algorithm>
#include <span>

#include "core/base/bytes.h"
#include "core/field/kernel.h"

namespace layercast::inline field {

class Strips {
 public:
  static constexpr Place kZeros = 0;
  static constexpr Place of_packet(std::size_t i) { return (i + 1) * kStripBytes; }
  static constexpr Place of_scratch(std::size_t i) { return -of_packet(i); }

  explicit Strips(const Kernel& kernel) : kernel_(kernel) {}

  // Calls `use(base, at, lines)` for each strip of the packets, which starts at their byte `at`.
  // Each has zeros after its `packet_bytes`. The base is the same every time.
  void for_each(std::span<const PacketIn> packets, std::size_t packet_bytes, std::size_t scratch,
                const auto& use) {
    const std::size_t room = (scratch + 1 + packets.size()) * kStripBytes;
    if (bytes_.size() < room) {
      bytes_ = AlignedBytes();
      bytes_.resize(room);
    }
    const PacketOut base = &bytes_[scratch * kStripBytes];
    std::fill_n(base, kStripBytes, 0);
    for (std::size_t at = 0; at < packet_bytes; at += kStripBytes) {
      const std::size_t count = std::min(kStripBytes, packet_bytes - at);
      kernel_.copy_strips(packets, at, count, base + of_packet(0));
      use(base, at, divide_up(count, kCacheLine));
    }
  }

 private:
  const Kernel& kernel_;
  AlignedBytes bytes_;
};

}  // namespace layercast::inline field
