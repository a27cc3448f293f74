#pragma once

#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/field/kernel.h"

namespace layercast::inline field {

constexpr std::size_t lines_of(std::size_t bytes) { return divide_up(bytes, kCacheLine); }

// Scratch packets for a kernel. The memory is kept from one use to the next.
class PacketBuffer {
 public:
  // The packets of the last call become invalid. New ones hold anything, or zeros the first time.
  std::span<const PacketOut> take(std::size_t count, std::size_t lines) {
    // An odd number of lines apart, so that they spread over the cache's sets.
    const std::size_t stride = (lines | 1) * kCacheLine;
    if (bytes_.size() < count * stride) {
      bytes_ = AlignedBytes();
      bytes_.resize(count * stride);
    }
    packets_.resize(count);
    for (std::size_t i = 0; i < count; ++i) packets_[i] = &bytes_[i * stride];
    return packets_;
  }

  PacketOut operator[](std::size_t i) const { return packets_[i]; }
  std::span<const PacketOut> packets() const { return packets_; }

 private:
  AlignedBytes bytes_;
  std::vector<PacketOut> packets_;
};

}  // namespace layercast::inline field
