// One phone's XOR rows, where they are so few that a register has a byte for each. It is solved as
// xor_system.h describes. Row i is bit i % 64 of band i / 64, and an unknown is a place in `lost`.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace layercast::inline field {

struct SmallSystem {
  static constexpr std::size_t kMostBands = 2;
  static constexpr std::size_t kMostRows = 64 * kMostBands;
  static constexpr std::size_t kMostUnknowns = 160;
  static constexpr std::size_t kMostInactive = 32;

  struct Pair {
    std::uint8_t row;
    std::uint8_t unknown;
  };

  std::size_t bands = 0;
  std::array<const std::uint64_t*, kMostBands> rows_with{};  // By column.
  std::array<std::uint64_t, kMostBands> heard{};
  std::span<const std::uint32_t> lost;

  std::size_t step_count = 0;
  std::size_t early_steps = 0;  // Those before the first inactive unknown.
  std::size_t inactive_count = 0;
  std::size_t pivot_count = 0;
  std::array<Pair, kMostUnknowns + 1> steps{};
  std::array<std::uint8_t, kMostInactive> inactive{};
  std::array<Pair, kMostInactive> pivots{};  // Each names a place in `inactive`.
  // For each inactive unknown, and then for each row.
  alignas(64) std::array<std::uint32_t, kMostInactive + kMostRows> shares{};
};

// Each kernel's Kernel::solve_small.
bool solve_with_avx512(SmallSystem& system);
bool solve_with_avx2(SmallSystem& system);
bool solve_portably(SmallSystem& system);

}  // namespace layercast::inline field
