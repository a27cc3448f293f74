// The loops of a kernel, written once for all instruction sets (target.h). Its `Isa` gives:
//
//   Vector                      a register, as 64-bit words
//   Operand, operand(vector)    a vector made ready to be multiplied by many factors
//   Factor, factor(byte)        a factor made ready to multiply many vectors
//   times(operand, factor)
//   add(a, b, c)                a ^ b ^ c
//   kTileRows                   only for multiply(): the most outputs that it keeps in registers
//   tile_vectors(rows)          how many vectors of each, given their number
//   kRowVectors                 the same for the one output of combine()
//   kPairsInputs                whether add() is one instruction, so that inputs go two at a time
#pragma once

#include <bit>
#include <cstring>
#include <utility>

#include "core/base/bytes.h"
#include "core/field/kernels/target.h"

namespace layercast::inline field {

template <typename Isa>
class VectorLoops {
 public:
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kWidth = sizeof(Vector);

  LAYERCAST_INLINE static Vector load(const void* from) {
    Vector vector;
    std::memcpy(&vector, from, kWidth);
    return vector;
  }

  LAYERCAST_INLINE static void store(void* to, Vector vector) { std::memcpy(to, &vector, kWidth); }

  // The tiles are of nearly equal height, since a low one waits for its loads.
  LAYERCAST_TARGET static void multiply(const Product& product) {
    static constexpr auto kByHeight = []<std::size_t... kLess>(std::index_sequence<kLess...>) {
      return std::array{&multiply_tile<kLess + 1>...};
    }
    (std::make_index_sequence<Isa::kTileRows>());
    const std::size_t rows = product.outputs.size();
    for (std::size_t row = 0; row < rows;) {
      const std::size_t left = rows - row;
      const std::size_t height = left <= Isa::kTileRows      ? left
                                 : left < 2 * Isa::kTileRows ? left / 2
                                                             : Isa::kTileRows;
      kByHeight[height - 1]({product, row});
      row += height;
    }
  }

  LAYERCAST_TARGET static void combine(PacketOut output, std::span<const Term> terms,
                                       std::uint8_t scale, std::size_t lines) {
    combine_strips<Isa::kRowVectors, true>(output, terms, scale, 0, lines * kCacheLine);
  }

  LAYERCAST_TARGET static void add(PacketOut output, std::span<const Term> terms,
                                   std::size_t lines) {
    combine_strips<Isa::kRowVectors, false>(output, terms, 1, 0, lines * kCacheLine);
  }

  LAYERCAST_TARGET static void eliminate(std::span<const PacketOut> rows, std::size_t column,
                                         PacketIn pivot, std::size_t lines) {
    for (const PacketOut row : rows) {
      const auto factor = Isa::factor(row[column]);
      for (std::size_t at = 0; at < lines * kCacheLine; at += kWidth) {
        store(row + at, load(row + at) ^ Isa::times(Isa::operand(load(pivot + at)), factor));
      }
    }
  }

  static void pick(const std::uint8_t* row, std::span<const std::uint64_t> columns,
                   std::uint8_t* out) {
    for (std::size_t word = 0; word < columns.size(); ++word) {
      for (std::uint64_t bits = columns[word]; bits != 0; bits &= bits - 1) {
        *out++ = row[word * 64 + std::countr_zero(bits)];
      }
    }
  }

 private:
  // The next width of strip to try: whole lines, in steps that leave few strips.
  static constexpr std::size_t narrower(std::size_t vectors) {
    return vectors > 4 ? vectors / 2 : vectors - kCacheLine / kWidth;
  }

  // Some outputs of a product.
  struct Tile {
    const Product& product;
    std::size_t first_row;
  };

  template <std::size_t kRows>
  LAYERCAST_TARGET static void multiply_tile(const Tile& tile) {
    multiply_strips<kRows, Isa::tile_vectors(kRows)>(tile, 0);
  }

  // Covers the packets from byte `at` on with strips of this many vectors, then narrower ones.
  template <std::size_t kRows, std::size_t kVectors>
  LAYERCAST_INLINE static void multiply_strips(const Tile& tile, std::size_t at) {
    for (; at + kVectors * kWidth <= tile.product.lines * kCacheLine; at += kVectors * kWidth) {
      multiply_strip<kRows, kVectors>(tile, at);
    }
    if constexpr (kVectors * kWidth > kCacheLine) {
      multiply_strips<kRows, narrower(kVectors)>(tile, at);
    }
  }

  template <std::size_t kRows, std::size_t kVectors>
  LAYERCAST_INLINE static void multiply_strip(const Tile& tile, std::size_t at) {
    const Product& product = tile.product;
    Vector sums[kRows][kVectors] = {};
    LAYERCAST_UNROLL for (std::size_t r = 0; r != kRows; ++r) {
      add_strip(sums[r], product.addends[tile.first_row + r] + at);
    }
    const std::uint8_t* const* rows = product.rows + tile.first_row;
    const std::uint32_t* next = product.columns.data();
    const std::uint32_t* const end = next + product.columns.size();
    if constexpr (Isa::kPairsInputs) {
      if ((end - next) % 2 != 0) add_columns<1, kRows>(sums, rows, next++, product.inputs, at);
      for (; next != end; next += 2) add_columns<2, kRows>(sums, rows, next, product.inputs, at);
    } else {
      for (; next != end; ++next) add_columns<1, kRows>(sums, rows, next, product.inputs, at);
    }
    LAYERCAST_UNROLL for (std::size_t r = 0; r != kRows; ++r) {
      store_strip(product.outputs[tile.first_row + r] + at, sums[r]);
    }
  }

  template <std::size_t kVectors>
  LAYERCAST_INLINE static void add_strip(Vector (&sums)[kVectors], PacketIn from) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) sums[v] ^= load(from + v * kWidth);
  }

  template <std::size_t kVectors>
  LAYERCAST_INLINE static void store_strip(PacketOut to, const Vector (&sums)[kVectors]) {
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) store(to + v * kWidth, sums[v]);
  }

  // Hides the sum from the compiler, which would otherwise keep `at` plus each vector's offset in
  // a register of its own, and run out of them.
  LAYERCAST_INLINE static PacketIn strip_of(PacketIn packet, std::size_t at) {
    packet += at;
    asm("" : "+r"(packet));
    return packet;
  }

  // Adds one or two inputs to every row of a tile.
  template <std::size_t kCount, std::size_t kRows, std::size_t kVectors>
  LAYERCAST_INLINE static void add_columns(Vector (&sums)[kRows][kVectors],
                                           const std::uint8_t* const* rows,
                                           const std::uint32_t* columns, const PacketIn* inputs,
                                           std::size_t at) {
    const std::uint32_t first = columns[0];
    const std::uint32_t last = columns[kCount - 1];
    const PacketIn from_first = strip_of(inputs[first], at);
    const PacketIn from_last = kCount == 1 ? from_first : strip_of(inputs[last], at);
    typename Isa::Operand of_first[kVectors];
    typename Isa::Operand of_last[kVectors];
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      const Vector in_first = load(from_first + v * kWidth);
      const Vector in_last = load(from_last + v * kWidth);
      of_first[v] = Isa::operand(in_first);
      of_last[v] = Isa::operand(in_last);
    }
    LAYERCAST_UNROLL for (std::size_t r = 0; r != kRows; ++r) {
      const auto for_first = Isa::factor(rows[r][first]);
      const auto for_last = Isa::factor(rows[r][last]);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
        accumulate<kCount>(sums[r][v], Isa::times(of_first[v], for_first),
                           Isa::times(of_last[v], for_last));
      }
    }
  }

  template <std::size_t kCount>
  LAYERCAST_INLINE static void accumulate(Vector& sum, Vector first, Vector last) {
    sum = kCount == 1 ? sum ^ first : Isa::add(sum, first, last);
  }

  template <std::size_t kVectors, bool kScaled>
  LAYERCAST_INLINE static void combine_strips(PacketOut output, std::span<const Term> terms,
                                              std::uint8_t scale, std::size_t at, std::size_t end) {
    for (; at + kVectors * kWidth <= end; at += kVectors * kWidth) {
      Vector sums[kVectors] = {};
      std::size_t next = 0;
      if constexpr (Isa::kPairsInputs) {
        for (; next + 2 <= terms.size(); next += 2) add_terms<2, kScaled>(sums, &terms[next], at);
      }
      for (; next < terms.size(); ++next) add_terms<1, kScaled>(sums, &terms[next], at);
      const auto factor = Isa::factor(scale);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
        store(output + at + v * kWidth,
              kScaled ? Isa::times(Isa::operand(sums[v]), factor) : sums[v]);
      }
    }
    if constexpr (kVectors * kWidth > kCacheLine) {
      combine_strips<narrower(kVectors), kScaled>(output, terms, scale, at, end);
    }
  }

  // Adds one or two terms to a strip.
  template <std::size_t kCount, bool kScaled, std::size_t kVectors>
  LAYERCAST_INLINE static void add_terms(Vector (&sums)[kVectors], const Term* terms,
                                         std::size_t at) {
    const PacketIn from_first = strip_of(terms[0].packet, at);
    const PacketIn from_last = strip_of(terms[kCount - 1].packet, at);
    const auto for_first = Isa::factor(terms[0].factor);
    const auto for_last = Isa::factor(terms[kCount - 1].factor);
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kVectors; ++v) {
      Vector first = load(from_first + v * kWidth);
      Vector last = load(from_last + v * kWidth);
      if constexpr (kScaled) {
        first = Isa::times(Isa::operand(first), for_first);
        last = Isa::times(Isa::operand(last), for_last);
      }
      accumulate<kCount>(sums[v], first, last);
    }
  }
};

}  // namespace layercast::inline field
