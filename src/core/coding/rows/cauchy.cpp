#include "core/coding/rows/cauchy.h"

#include <array>
#include <cstring>

#include "core/coding/code.h"
#include "core/field/gf256.h"

namespace layercast::inline coding {
namespace {

// Logarithms, modulo 255, of 16 points at a time. 0 and 255 are the same.
using Logs [[gnu::vector_size(16)]] = std::uint8_t;
constexpr std::size_t kLanes = sizeof(Logs);

// log(a + z), with 0 for z = a. The 16 points of a vector share their high bits, so a's high bits
// only choose among the vectors.
class LogsOfSums {
 public:
  constexpr LogsOfSums() {
    for (std::size_t low = 0; low < kLanes; ++low) {
      for (std::size_t z = 0; z < kMaxGroupPackets; ++z) {
        table_[low][z] = z == low ? 0 : gf256::kLog.of[z ^ low];
      }
    }
  }

  Logs operator()(std::size_t a, std::size_t first_z) const {
    Logs logs;
    std::memcpy(&logs, &table_[a % kLanes][first_z ^ (a & -kLanes)], sizeof logs);
    return logs;
  }

  int of(std::size_t sum) const { return table_[0][sum]; }

 private:
  alignas(kCacheLine) std::array<std::array<std::uint8_t, kMaxGroupPackets>, kLanes> table_{};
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

void invert_local_rows(std::uint32_t size, std::span<const Substitution> substitutions,
                       const PacketOut* factors) {
  const std::size_t points = size + substitutions.back().row + 1;
  alignas(kLanes) std::uint8_t weights[kMaxGroupPackets];
  for (std::size_t z = 0; z < points; z += kLanes) {
    Logs weight = kLogs(size, z);
    for (const auto [place, row] : substitutions) {
      weight = times(weight, over(kLogs(place, z), kLogs(size + row, z)));
    }
    std::memcpy(&weights[z], &weight, kLanes);
  }
  // A row's point was scaled as a source's above.
  std::uint8_t row_weights[kMaxGroupPackets];
  for (std::size_t i = 0; i < substitutions.size(); ++i) {
    const std::size_t x = size + substitutions[i].row;
    row_weights[i] =
        (weights[x] + kLogs.of(size) + 2 * gf256::kUnits - kLogs.of(x) - kLogs.of(size ^ x)) %
        gf256::kUnits;
  }

  for (const Substitution lost : substitutions) {
    const PacketOut out = *factors++;
    const std::uint8_t own = weights[lost.place];
    for (std::size_t z = 0; z < size; z += kLanes) {
      Logs weight;
      std::memcpy(&weight, &weights[z], kLanes);
      const Logs logs = over(weight, times(kLogs(lost.place, z), Logs{} + own));
      std::memcpy(out + z, &logs, kLanes);
    }
    for (std::size_t z = 0; z < size; ++z) out[z] = gf256::kLog.power[out[z]];
    for (std::size_t i = 0; i < substitutions.size(); ++i) {
      const auto [place, row] = substitutions[i];
      const unsigned below = own + kLogs.of(lost.place ^ (size + row));
      out[place] = gf256::kLog.power[(row_weights[i] + 2 * gf256::kUnits - below) % gf256::kUnits];
    }
  }
}

}  // namespace layercast::inline coding
