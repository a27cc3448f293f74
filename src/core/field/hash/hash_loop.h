// The loop of line_hash.h, written once for all instruction sets (target.h). Its `Isa` gives:
//
//   Vector                a register, as 64-bit words
//   in_each_lane(lane)
//   times<i, j>(a, b)     in each lane, the carry-less product of a's word i and b's word j
#pragma once

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/base/bytes.h"
#include "core/field/hash/line_hash.h"
#include "core/field/kernels/sum_loop.h"

namespace layercast::inline field {

template <typename Isa>
class HashLoop {
 public:
  static constexpr LineHash named(std::string_view name) { return {name, kWidth, absorb, finish}; }

 private:
  using Vector = typename Isa::Vector;
  static constexpr std::size_t kWidth = sizeof(Vector);
  static constexpr std::size_t kVectors = kCacheLine / kWidth;
  static constexpr std::size_t kLanes = kWidth / sizeof(HashLane);
  static constexpr std::size_t kLineLanes = kCacheLine / sizeof(HashLane);
  // Half of the registers for these and as many of a sum, or a line.
  static constexpr std::size_t kSumVectors = kWidth == kCacheLine ? 8 : 4;
  static constexpr auto kWords = std::make_index_sequence<kWidth / sizeof(std::uint64_t)>();
  static constexpr HashLane kXTo128{0x87, 0};

  // Lines go together as far as the registers reach, so that they share the loads of the keys.
  LAYERCAST_TARGET static void absorb(const HashedLines& lines, const HashKey& key,
                                      HashState& state, const Sums& beside) {
    static constexpr auto kByLines = []<std::size_t... kLess>(std::index_sequence<kLess...>) {
      return std::array{&absorb_lines<(kLess + 1) * kVectors>...};
    }
    (std::make_index_sequence<kSumVectors / kVectors>());
    for (std::size_t done = 0; done < lines.count; done += kByLines.size()) {
      kByLines[std::min(lines.count - done, kByLines.size()) - 1](lines, done, key, state, beside);
    }
  }

  template <std::size_t kCount>
  LAYERCAST_TARGET static void absorb_lines(const HashedLines& lines, std::size_t done,
                                            const HashKey& key, HashState& state,
                                            const Sums& beside) {
    const PacketOut base = lines.base + done * kCacheLine;
    Vector sums[kCount] = {};
    const Place* next = lines.places.data();
    const Place* const end = next + lines.places.size();
    const HashLane* keys = key.packets.data();
    if (lines.places.size() % 2 != 0) {
      const PacketIn strip = base + *next++;
      const Vector its_key = Isa::in_each_lane(*keys++);
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) sums[v] = term(strip, v, its_key);
    }

    if (!beside.program.empty()) {
      switch (beside.terms) {
        case 3:
          take_beside<3>(sums, base, next, end, keys, beside);
          break;
        case 4:
          take_beside<4>(sums, base, next, end, keys, beside);
          break;
        case 5:
          take_beside<5>(sums, base, next, end, keys, beside);
          break;
        case 6:
          take_beside<6>(sums, base, next, end, keys, beside);
          break;
        case 7:
          take_beside<7>(sums, base, next, end, keys, beside);
          break;
        case 8:
          take_beside<8>(sums, base, next, end, keys, beside);
          break;
        default:
          take_beside<0>(sums, base, next, end, keys, beside);
      }
    }
    while (next != end) take_two(sums, base, next, keys);

    const std::size_t first_lane = (lines.first + done) * kLineLanes;
    if (!key.blanks.empty() && key.blanks.front().lane < first_lane + kCount * kLanes) {
      Vector changes[kCount] = {};
      for (const Blank& blank : key.blanks) {
        const std::size_t v = (blank.lane - first_lane) / kLanes;
        if (v >= kCount) continue;
        Vector bits;
        std::memcpy(&bits, &blank.bits[v % kVectors * kWidth], kWidth);
        const Vector words = vector_of<Isa>(base + lines.places[blank.packet], v);
        const Vector its_key = Isa::in_each_lane(key.packets[blank.packet]);
        changes[v] ^= product(words ^ its_key) ^ product((words & ~bits) ^ its_key);
      }
      LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) sums[v] ^= changes[v];
    }

    const Factor point = factor(key.points[0]);
    LAYERCAST_UNROLL for (std::size_t part = 0; part < kVectors; ++part) {
      void* lanes = &state[part * kLanes];
      Vector value;
      std::memcpy(&value, lanes, kWidth);
      LAYERCAST_UNROLL for (std::size_t v = part; v < kCount; v += kVectors) {
        value = times(value, point) ^ sums[v];
      }
      std::memcpy(lanes, &value, kWidth);
    }
  }

  // Takes an equal number of packets after each sum, as long as they last. Short sums are unrolled.
  template <std::size_t kTerms, std::size_t kCount>
  LAYERCAST_INLINE static void take_beside(Vector (&sums)[kCount], PacketOut base,
                                           const Place*& next, const Place* end,
                                           const HashLane*& keys, const Sums& beside) {
    const std::size_t terms = kTerms > 0 ? kTerms : beside.terms;
    const Place* sum = beside.program.data();
    const Place* const last_sum = sum + beside.program.size();
    const std::size_t pairs = static_cast<std::size_t>(end - next) / 2;
    const std::size_t pace = std::max<std::size_t>(1, pairs * (terms + 1) / beside.program.size());
    do {
      sum = add_sum<Isa, kCount>(base, sum, terms);
      if (next == end) continue;
      const Place* const stop = next + 2 * pace;
      do {
        take_two(sums, base, next, keys);
      } while (next != stop);
    } while (sum != last_sum);
  }

  template <std::size_t kCount>
  LAYERCAST_INLINE static void take_two(Vector (&sums)[kCount], PacketIn base, const Place*& next,
                                        const HashLane*& keys) {
    const auto [first, second] = two_strips(base, next);
    const Vector first_key = Isa::in_each_lane(keys[0]);
    const Vector second_key = Isa::in_each_lane(keys[1]);
    LAYERCAST_UNROLL for (std::size_t v = 0; v < kCount; ++v) {
      sums[v] ^= term(first, v, first_key) ^ term(second, v, second_key);
    }
    next += 2;
    keys += 2;
  }

  LAYERCAST_TARGET static HashLane finish(const HashKey& key, const HashState& state) {
    const Factor point = factor(key.points[1]);
    Vector value = Isa::in_each_lane(state[0]);
    for (const HashLane& lane : std::span(state).subspan(1))
      value = times(value, point) ^ Isa::in_each_lane(lane);
    return {value[0], value[1]};
  }

  LAYERCAST_INLINE static Vector term(PacketIn strip, std::size_t v, Vector key) {
    return product(vector_of<Isa>(strip, v) ^ key);
  }

  LAYERCAST_INLINE static Vector product(Vector keyed) {
    return Isa::template times<0, 1>(keyed, keyed);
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
