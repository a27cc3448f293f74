// The loop of line_hash.h, written once for all instruction sets (target.h). Its `Isa` gives:
//
//   Vector                a register, as 64-bit words
//   in_each_lane(lane)
//   times<i, j>(a, b)     in each lane, the carry-less product of a's word i and b's word j
#pragma once

#include <cstring>
#include <utility>

#include "core/base/bytes.h"
#include "core/field/hash/line_hash.h"
#include "core/field/kernels/target.h"

namespace layercast::inline field {

template <typename Isa>
class HashLoop {
 public:
  static constexpr LineHash named(std::string_view name) { return {name, kWidth, absorb, finish}; }

 private:
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kWidth = sizeof(Vector);
  static constexpr std::size_t kVectors = kCacheLine / kWidth;
  static constexpr std::size_t kSumVectors = 8;
  static constexpr auto kWords = std::make_index_sequence<kWidth / sizeof(std::uint64_t)>();
  static constexpr HashLane kXTo128{0x87, 0};

  // Lines go together as far as the registers reach, so that they share the loads of the keys.
  LAYERCAST_TARGET static void absorb(PacketIn base, std::span<const Place> places,
                                      std::size_t lines, const HashKey& key, HashState& state) {
    static constexpr auto kByLines = []<std::size_t... kLess>(std::index_sequence<kLess...>) {
      return std::array{&absorb_lines<(kLess + 1) * kVectors>...};
    }
    (std::make_index_sequence<kSumVectors / kVectors>());
    for (; lines > kByLines.size(); lines -= kByLines.size()) {
      kByLines.back()(base, places, key, state);
      base += kByLines.size() * kCacheLine;
    }
    if (lines > 0) kByLines[lines - 1](base, places, key, state);
  }

  template <std::size_t kCount>
  LAYERCAST_TARGET static void absorb_lines(PacketIn base, std::span<const Place> places,
                                            const HashKey& key, HashState& state) {
    Vector sums[kCount] = {};
    const Place* next = places.data();
    const HashLane* keys = key.packets.data();
    if (places.size() % 2 != 0) {
      const PacketIn strip = base + *next++;
      const Vector its_key = Isa::in_each_lane(*keys++);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) sums[v] = term(strip, v, its_key);
    }
    for (const Place* end = places.data() + places.size(); next != end; next += 2, keys += 2) {
      const auto [first, second] = two_strips(base, next);
      const Vector first_key = Isa::in_each_lane(keys[0]);
      const Vector second_key = Isa::in_each_lane(keys[1]);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) {
        sums[v] ^= term(first, v, first_key) ^ term(second, v, second_key);
      }
    }

    const Factor point = factor(key.points[0]);
    LAYERCAST_UNROLL for (std::size_t part = 0; part < kVectors; ++part) {
      void* lanes = &state[part * kWidth / sizeof(HashLane)];
      Vector value;
      std::memcpy(&value, lanes, kWidth);
      LAYERCAST_UNROLL for (std::size_t v = part; v < kCount; v += kVectors) {
        value = times(value, point) ^ sums[v];
      }
      std::memcpy(lanes, &value, kWidth);
    }
  }

  LAYERCAST_TARGET static HashLane finish(const HashKey& key, const HashState& state) {
    const Factor point = factor(key.points[1]);
    Vector value = Isa::in_each_lane(state[0]);
    for (const HashLane& lane : std::span(state).subspan(1))
      value = times(value, point) ^ Isa::in_each_lane(lane);
    return {value[0], value[1]};
  }

  LAYERCAST_INLINE static Vector term(PacketIn strip, std::size_t v, Vector key) {
    Vector words;
    std::memcpy(&words, __builtin_assume_aligned(strip + v * kWidth, kWidth), kWidth);
    return Isa::template times<0, 1>(words ^ key, words ^ key);
  }

  // In GF(2^128), a value times f is its low word times f, plus its high word times f x^64.
  struct Factor {
    Vector plain;
    Vector raised;
  };

  LAYERCAST_INLINE static Factor factor(const HashLane& lane) {
    const Vector plain = Isa::in_each_lane(lane);
    return {plain, times_x64(plain)};
  }

  LAYERCAST_INLINE static Vector times(Vector value, const Factor& by) {
    return times_word<0>(value, by) ^ times_x64(times_word<1>(value, by));
  }

  template <int kWord>
  LAYERCAST_INLINE static Vector times_word(Vector value, const Factor& by) {
    return Isa::template times<0, kWord>(value, by.plain) ^
           Isa::template times<1, kWord>(value, by.raised);
  }

  LAYERCAST_INLINE static Vector times_x64(Vector value) {
    return low_words_raised(value, kWords) ^
           Isa::template times<1, 0>(value, Isa::in_each_lane(kXTo128));
  }

  // Each lane's low word becomes its high one, above a zero.
  template <std::size_t... kWord>
  LAYERCAST_INLINE static Vector low_words_raised(Vector value, std::index_sequence<kWord...>) {
    return __builtin_shufflevector(Vector{}, value,
                                   (kWord % 2 == 0 ? kWord : sizeof...(kWord) + kWord - 1)...);
  }
};

}  // namespace layercast::inline field
