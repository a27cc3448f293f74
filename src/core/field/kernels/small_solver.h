// Solves a SmallSystem. Each row has a byte that counts its unknowns and one that sums their
// numbers. `Lanes` gives:
//
//   Bytes                        64 of them
//   add_where(bytes, bits, x)    adds x to those whose bits are set
//   equal(bytes, x)              a bit for each that is x
//   xor_where(words, bits, x)    the same for 32 words in memory
//   xor_if(words, bit, x)        for those of 32 words that have this bit
#pragma once

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/bytes.h"
#include "core/field/kernels/target.h"
#include "core/field/small_system.h"

namespace layercast::inline field {

template <typename Lanes, std::size_t kBands>
class SmallSolver {
 public:
  // False if it needs too many inactive unknowns.
  LAYERCAST_TARGET static bool solve(SmallSystem& system) {
    const std::size_t unknowns = system.lost.size();
    Rows left[SmallSystem::kMostUnknowns];  // Of each unknown. None once it is struck.
    Counts counts;
    for (std::size_t j = 0; j < unknowns; ++j) {
      left[j] = rows_of(system, j);
      counts.add(left[j], 1, j);
    }
    std::size_t steps = 0;
    std::size_t inactive = 0;
    while (true) {
      steps = peel(system, counts, left, steps, unknowns - inactive);
      if (inactive == 0) system.early_steps = steps;
      if (steps + inactive == unknowns) break;
      const int best = most_freeing(counts, left, unknowns);
      if (best < 0) break;
      if (inactive == SmallSystem::kMostInactive) return false;
      system.inactive[inactive++] = best;
      counts.add(std::exchange(left[best], {}), -1, -best);
    }
    if (unknowns - steps > SmallSystem::kMostInactive) return false;
    for (std::size_t j = 0; steps + inactive < unknowns; ++j) {  // No row has those that are left.
      system.inactive[inactive] = j;
      inactive += !any(rows_of(system, j));
    }
    system.step_count = steps;
    system.inactive_count = inactive;
    system.pivot_count = 0;
    if (inactive > 0) eliminate(system, trace_shares(system));
    return true;
  }

 private:
  using Rows = std::array<std::uint64_t, kBands>;
  static constexpr std::size_t kFirstRow = SmallSystem::kMostInactive;

  struct Counts {
    typename Lanes::Bytes count[kBands] = {};
    typename Lanes::Bytes sum[kBands] = {};

    LAYERCAST_INLINE void add(const Rows& rows, int one, int number) {
      LAYERCAST_UNROLL for (std::size_t b = 0; b < kBands; ++b) {
        count[b] = Lanes::add_where(count[b], rows[b], one);
        sum[b] = Lanes::add_where(sum[b], rows[b], number);
      }
    }

    LAYERCAST_INLINE Rows having(int unknowns) const {
      Rows rows;
      LAYERCAST_UNROLL for (std::size_t b = 0; b < kBands; ++b) {
        rows[b] = Lanes::equal(count[b], unknowns);
      }
      return rows;
    }
  };

  LAYERCAST_INLINE static bool any(const Rows& rows) { return (rows[0] | rows[kBands - 1]) != 0; }

  LAYERCAST_INLINE static Rows rows_of(const SmallSystem& system, std::size_t unknown) {
    Rows rows;
    LAYERCAST_UNROLL for (std::size_t b = 0; b < kBands; ++b) {
      rows[b] = system.rows_with[b][system.lost[unknown]] & system.heard[b];
    }
    return rows;
  }

  // In waves. A row whose unknown went to another row of its wave takes nothing.
  LAYERCAST_INLINE static std::size_t peel(SmallSystem& system, Counts& counts, Rows* left,
                                           std::size_t steps, std::size_t most) {
    while (steps < most) {
      const Rows ones = counts.having(1);
      if (!any(ones)) break;
      alignas(kCacheLine) std::uint8_t names[64 * kBands];
      std::memcpy(names, counts.sum, sizeof names);
      LAYERCAST_UNROLL for (std::size_t b = 0; b < kBands; ++b) {
        for (std::uint64_t bits = ones[b]; bits != 0; bits &= bits - 1) {
          const std::uint8_t row = 64 * b + std::countr_zero(bits);
          const std::uint8_t unknown = names[row];
          const Rows rows = std::exchange(left[unknown], {});
          system.steps[steps] = {row, unknown};
          steps += any(rows);
          counts.add(rows, -1, -unknown);
        }
      }
    }
    return steps;
  }

  // The unknown in most of the rows that are nearest to being peeled, or -1 if no row has any.
  LAYERCAST_INLINE static int most_freeing(const Counts& counts, const Rows* left,
                                           std::size_t unknowns) {
    const Rows empty = counts.having(0);
    if (~(empty[0] & empty[kBands - 1]) == 0) return -1;
    Rows nearest = counts.having(2);
    for (int count = 3; !any(nearest); ++count) nearest = counts.having(count);
    std::uint64_t best = 0;
    for (std::size_t j = 0; j < unknowns; ++j) {
      std::uint64_t freed = 0;
      LAYERCAST_UNROLL for (std::size_t b = 0; b < kBands; ++b) {
        freed += std::popcount(left[j][b] & nearest[b]);
      }
      best = std::max(best, freed << 8 | j);
    }
    return best & 0xff;
  }

  LAYERCAST_INLINE static void add_to_rows(SmallSystem& system, const Rows& rows,
                                           std::uint32_t shares) {
    LAYERCAST_UNROLL for (std::size_t half = 0; half < 2 * kBands; ++half) {
      Lanes::xor_where(&system.shares[kFirstRow + 32 * half], rows[half / 2] >> half % 2 * 32,
                       shares);
    }
  }

  // Gives the rows that no later step took. Those of early steps have no shares.
  LAYERCAST_INLINE static Rows trace_shares(SmallSystem& system) {
    std::fill_n(system.shares.begin(), kFirstRow + 64 * kBands, 0);
    for (std::size_t i = 0; i < system.inactive_count; ++i) {
      system.shares[i] = std::uint32_t{1} << i;
      add_to_rows(system, rows_of(system, system.inactive[i]), std::uint32_t{1} << i);
    }
    Rows spare;
    std::copy_n(system.heard.begin(), kBands, spare.begin());
    for (std::size_t i = 0; i < system.step_count; ++i) {
      const auto [row, unknown] = system.steps[i];
      LAYERCAST_UNROLL for (std::size_t b = 0; b < kBands; ++b) {
        spare[b] &= ~(std::uint64_t{row / 64U == b} << row % 64);
      }
      if (i < system.early_steps) continue;
      Rows rows = rows_of(system, unknown);
      LAYERCAST_UNROLL for (std::size_t b = 0; b < kBands; ++b) rows[b] &= spare[b];
      add_to_rows(system, rows, system.shares[kFirstRow + row]);
    }
    return spare;
  }

  LAYERCAST_INLINE static void eliminate(SmallSystem& system, const Rows& spare) {
    std::uint32_t free = ~std::uint32_t{0} >> (32 - system.inactive_count);
    for (std::size_t b = 0; b < kBands; ++b) {
      for (std::uint64_t bits = spare[b]; bits != 0 && free != 0; bits &= bits - 1) {
        const std::uint8_t row = 64 * b + std::countr_zero(bits);
        const std::uint32_t own = system.shares[kFirstRow + row];
        if ((own & free) == 0) continue;
        const std::uint8_t unknown = std::countr_zero(own & free);
        const std::uint32_t bit = std::uint32_t{1} << unknown;
        system.pivots[system.pivot_count++] = {row, unknown};
        free ^= bit;
        LAYERCAST_UNROLL for (std::size_t at = 0; at < kFirstRow + 64 * kBands; at += 32) {
          Lanes::xor_if(&system.shares[at], bit, own ^ bit);
        }
      }
    }
  }
};

template <typename Lanes>
bool solve_small(SmallSystem& system) {
  return system.bands == 1 ? SmallSolver<Lanes, 1>::solve(system)
                           : SmallSolver<Lanes, 2>::solve(system);
}

}  // namespace layercast::inline field
