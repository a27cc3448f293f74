#pragma once

#include <cstddef>
#include <cstdint>
#include <new>
#include <span>
#include <string_view>
#include <vector>

namespace layercast::inline base {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using ByteSpan = std::span<std::uint8_t>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

constexpr std::size_t divide_up(std::size_t value, std::size_t unit) {
  return (value + unit - 1) / unit;
}

constexpr std::size_t round_up(std::size_t value, std::size_t unit) {
  return divide_up(value, unit) * unit;
}

inline constexpr std::size_t kCacheLine = 64;

template <typename T>
struct CacheLineAllocator {
  using value_type = T;

  CacheLineAllocator() = default;
  template <typename U>
  explicit CacheLineAllocator(const CacheLineAllocator<U>& /*other*/) {}

  // Not the aligned operator new: glibc 2.36 cannot fit such a block in the hole that an equal one
  // left, so a heap that sees a segment come and go grows by megabytes at a time. The byte before
  // the block says how far it was moved.
  T* allocate(std::size_t count) {
    auto* start = static_cast<std::uint8_t*>(::operator new(count * sizeof(T) + kCacheLine));
    const std::size_t shift = kCacheLine - reinterpret_cast<std::uintptr_t>(start) % kCacheLine;
    start[shift - 1] = static_cast<std::uint8_t>(shift);
    return reinterpret_cast<T*>(start + shift);
  }
  void deallocate(T* memory, std::size_t /*count*/) {
    auto* block = reinterpret_cast<std::uint8_t*>(memory);
    ::operator delete(block - block[-1]);
  }
  bool operator==(const CacheLineAllocator&) const = default;
};

// Bytes that start on a cache line.
using AlignedBytes = std::vector<std::uint8_t, CacheLineAllocator<std::uint8_t>>;

}  // namespace layercast::inline base
