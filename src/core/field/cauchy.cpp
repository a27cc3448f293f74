#include "core/field/cauchy.h"

#include <array>
#include <cstring>

#include "core/field/gf256.h"

namespace layercast::inline field {
namespace {

constexpr std::size_t kPoints = 256;

// Logarithms, modulo 255, of 16 points at a time. 0 and 255 are the same.
using Logs [[gnu::vector_size(16)]] = std::uint8_t;
constexpr std::size_t kLanes = sizeof(Logs);
constexpr Logs kLanesInOrder{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

// log(a + z), with 0 for z = a. The 16 points of a vector share their high bits, so a's high bits
// only choose among the vectors.
class LogsOfSums {
 public:
  constexpr LogsOfSums() {
    for (std::size_t low = 0; low < kLanes; ++low) {
      for (std::size_t z = 0; z < kPoints; ++z) {
        table_[low][z] = z == low ? 0 : gf256::kLog.of[z ^ low];
      }
    }
  }

  Logs operator()(std::size_t a, std::size_t first_z) const {
    Logs logs;
    std::memcpy(&logs, &table_[a % kLanes][first_z ^ (a & -kLanes)], sizeof logs);
    return logs;
  }

  std::uint8_t of(std::size_t sum) const { return table_[0][sum]; }

 private:
  alignas(kCacheLine) std::array<std::array<std::uint8_t, kPoints>, kLanes> table_{};
};

constexpr LogsOfSums kLogs;

Logs times(Logs a, Logs b) {
  const Logs sum = a + b;
  return sum - Logs(sum < a);
}

Logs over(Logs a, Logs b) { return times(a, ~b); }

}  // namespace

void local_row(std::uint32_t row, ByteSpan factors) {
  const auto size = static_cast<std::uint8_t>(factors.size());
  const auto point = static_cast<std::uint8_t>(size + row);
  const std::uint8_t scale = gf256::product(point, gf256::inverse(size));
  for (std::uint8_t y = 0; y < size; ++y) {
    factors[y] = gf256::product(scale, gf256::product(size ^ y, gf256::inverse(point ^ y)));
  }
}

void invert_cauchy_by_logarithms(std::uint32_t size, std::span<const Substitution> substitutions,
                                 std::span<const PacketOut> factors) {
  const std::size_t points = size + substitutions.back().row + 1;
  Logs weights[kPoints / kLanes];
  for (std::size_t z = 0; z < points; z += kLanes) {
    const Logs is_row =
        Logs(kLanesInOrder + static_cast<std::uint8_t>(z) >= static_cast<std::uint8_t>(size));
    Logs above = (kLogs(size, z) & ~is_row) | (kLogs.of(size) & is_row);
    Logs below = kLogs(0, z) & is_row;
    for (const auto [place, row] : substitutions) {
      above = times(above, kLogs(place, z));
      below = times(below, kLogs(size + row, z));
    }
    weights[z / kLanes] = over(above, below);
  }
  for (std::size_t i = 0; i < factors.size(); ++i) {
    const std::size_t lost = substitutions[i].place;
    const Logs own = Logs{} + reinterpret_cast<const std::uint8_t*>(weights)[lost];
    for (std::size_t z = 0; z < points; z += kLanes) {
      const Logs logs = over(weights[z / kLanes], times(kLogs(lost, z), own));
      std::memcpy(factors[i] + z, &logs, kLanes);
    }
  }
  for (const PacketOut out : factors) {
    for (const auto [place, row] : substitutions) out[place] = out[size + row];
    for (std::size_t z = 0; z < size; ++z) out[z] = gf256::kLog.power[out[z]];
  }
}

}  // namespace layercast::inline field
