#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "core/base/bytes.h"
#include "core/field/kernel.h"

namespace layercast::inline field {

constexpr std::size_t lines_of(std::size_t bytes) { return divide_up(bytes, kCacheLine); }

// Scratch packets for a kernel. The memory is kept from one use to the next.
class PacketBuffer {
 public:
  PacketBuffer() = default;
  PacketBuffer(PacketBuffer&&) = default;
  PacketBuffer& operator=(PacketBuffer&&) = default;

  // The packets of the last call become invalid. New ones hold anything, or zeros the first time.
  std::span<const PacketOut> take(std::size_t count, std::size_t lines) {
    // An odd number of lines apart, so that they spread over the cache's sets.
    const std::size_t stride = (lines | 1) * kCacheLine;
    if (bytes_.size() < count * stride) {
      bytes_ = AlignedBytes();
      bytes_.resize(count * stride);
      packets_.clear();
    }
    if (std::exchange(stride_, stride) != stride) packets_.clear();
    while (packets_.size() < count) packets_.push_back(&bytes_[packets_.size() * stride]);
    count_ = count;
    return packets();
  }

  // Takes as many as these bytes fill, `packet_bytes` in each. Zeros follow, to the end of the line
  // in which `room` ends.
  std::span<const PacketOut> cut(ByteView bytes, std::size_t packet_bytes, std::size_t room) {
    const std::size_t lines = lines_of(room);
    for (const PacketOut packet : take(divide_up(bytes.size(), packet_bytes), lines)) {
      const std::size_t count = std::min(packet_bytes, bytes.size());
      std::fill(std::copy_n(bytes.data(), count, packet), packet + lines * kCacheLine, 0);
      bytes = bytes.subspan(count);
    }
    return packets();
  }

  PacketOut operator[](std::size_t i) const { return packets_[i]; }
  std::span<const PacketOut> packets() const { return {packets_.data(), count_}; }

 private:
  AlignedBytes bytes_;
  std::size_t stride_ = 0;
  std::size_t count_ = 0;
  std::vector<PacketOut> packets_;  // At least that many.
};

}  // namespace layercast::inline field
