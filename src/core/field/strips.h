// The same few cache lines of many packets, side by side, so that they stay in the cache.
//
//   [ ... scratch 1 | scratch 0 | zeros | packet 0 | packet 1 ... ]
//                               ^ the base, from which places count
#pragma once

#include <algorithm>
#include <span>

#include "core/base/bytes.h"
#include "core/field/kernel.h"

namespace layercast::inline field {

inline constexpr Place kZerosPlace = 0;

struct StripShape {
  std::size_t lines = 2;

  constexpr std::size_t bytes() const { return lines * kCacheLine; }
  constexpr Place of_packet(std::size_t i) const { return (i + 1) * bytes(); }
  constexpr Place of_scratch(std::size_t i) const { return -of_packet(i); }
};

struct Strip {
  PacketOut base;
  std::size_t at;     // Its first byte in each packet.
  std::size_t lines;  // The last strip may have fewer than the shape.
};

class Strips {
 public:
  explicit Strips(const Kernel& kernel) : kernel_(kernel) {}

  // Calls `use(strip)` for each strip of the packets, with zeros after their `packet_bytes`. The
  // base is the same every time.
  void for_each(StripShape shape, std::span<const PacketIn> packets, std::size_t packet_bytes,
                std::size_t scratch, const auto& use) {
    const std::size_t width = shape.bytes();
    const std::size_t room = (scratch + 1 + packets.size()) * width;
    if (bytes_.size() < room) {
      bytes_ = AlignedBytes();
      bytes_.resize(room);
    }
    const PacketOut base = &bytes_[scratch * width];
    std::fill_n(base, width, 0);
    for (std::size_t at = 0; at < packet_bytes; at += width) {
      const std::size_t count = std::min(width, packet_bytes - at);
      kernel_.copy_strips(packets, at, count, base + shape.of_packet(0), width);
      ahead_ = {packets, at + count, std::min(at + count + width, packet_bytes)};
      use(Strip{base, at, divide_up(count, kCacheLine)});
    }
  }

  // For `use`: asks for the next strip of so many more packets, so that copying it need not wait.
  void fetch_ahead(std::size_t count) {
    count = std::min(count, ahead_.packets.size());
    for (const PacketIn packet : ahead_.packets.first(count)) {
      for (std::size_t at = ahead_.begin; at < ahead_.end; at += kCacheLine)
        __builtin_prefetch(packet + at, 0, 2);
    }
    ahead_.packets = ahead_.packets.subspan(count);
  }

 private:
  struct Ahead {
    std::span<const PacketIn> packets;
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  Ahead ahead_;
  const Kernel& kernel_;
  AlignedBytes bytes_;
};

}  // namespace layercast::inline field
