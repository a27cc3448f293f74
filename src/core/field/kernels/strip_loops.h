// The loops over strips: copying and adding them. Besides what vector_loops.h needs, `Isa` gives:
//
//   held(vector)           the same, in a register: GCC may not load it twice or reorder its sums
#pragma once

#include <algorithm>

#include "core/field/kernels/sum_loop.h"
#include "core/field/kernels/vector_loops.h"

namespace layercast::inline field {

template <typename Isa>
class StripLoops {
 public:
  LAYERCAST_TARGET static void copy(std::span<const PacketIn> packets, std::size_t at,
                                    std::size_t count, PacketOut out, std::size_t width) {
    const std::size_t last_line = (count - 1) / kCacheLine * kCacheLine;
    alignas(kCacheLine) std::uint8_t kept_bytes[kCacheLine] = {};
    std::fill_n(kept_bytes, count - last_line, 0xff);
    const Line kept = load(kept_bytes);
    for (std::size_t i = 0; i < packets.size(); ++i) {
      const PacketIn packet = packets[i];
      const PacketIn later = packets[std::min(i + kPacketsAhead, packets.size() - 1)] + at;
      __builtin_prefetch(later + last_line);
      for (std::size_t line = 0; line < last_line; line += kCacheLine) {
        __builtin_prefetch(later + line);
        LAYERCAST_UNROLL for (std::size_t v = 0; v < kCacheLine; v += kWidth) {
          Loops::store(out + line + v, Isa::held(Loops::load(packet + at + line + v)));
        }
      }
      const Line last = load(packet + at + last_line);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
        Loops::store(out + last_line + v * kWidth, last.part[v] & kept.part[v]);
      }
      out += width;
    }
  }

  LAYERCAST_TARGET static void add(PacketOut base, const Sums& sums, std::size_t lines) {
    static constexpr auto kByLines = []<std::size_t... kLess>(std::index_sequence<kLess...>) {
      return std::array{&add_lines<(kLess + 1) * kVectors>...};
    }
    (std::make_index_sequence<kSumVectors / kVectors>());
    for (; lines > kByLines.size(); lines -= kByLines.size()) {
      kByLines.back()(base, sums);
      base += kByLines.size() * kCacheLine;
    }
    kByLines[lines - 1](base, sums);
  }

 private:
  using Loops = VectorLoops<Isa>;
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kWidth = sizeof(Vector);
  static constexpr std::size_t kVectors = kCacheLine / kWidth;
  static constexpr std::size_t kSumVectors = 8;
  // Shuffled packets lie where the CPU cannot foresee.
  static constexpr std::size_t kPacketsAhead = 16;

  struct Line {
    Vector part[kVectors];
  };

  LAYERCAST_INLINE static Line load(const void* from) {
    Line line;
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      line.part[v] = Loops::load(static_cast<const std::uint8_t*>(from) + v * kWidth);
    }
    return line;
  }

  template <std::size_t kCount>
  LAYERCAST_TARGET static void add_lines(PacketOut base, const Sums& sums) {
    const auto [program, terms] = sums;
    for (const Place *next = program.data(), *end = next + program.size(); next != end;)
      next = add_sum<Isa, kCount>(base, next, terms);
  }
};

}  // namespace layercast::inline field
