#include "core/scenario/handover_order.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace layercast::inline scenario {
namespace {

// Steps of the golden section leave the most even gaps, however many are taken (Knuth, The Art of
// Computer Programming, volume 3, section 6.4).
std::uint64_t stride_for(std::uint64_t seats) {
  std::uint64_t stride = seats * 0x9e3779b9 >> 32;
  while (std::gcd(stride, seats) != 1) ++stride;
  return stride;
}

// By the extended algorithm of Euclid. The two have no common divisor.
std::uint64_t inverse_of(std::int64_t number, std::int64_t modulus) {
  std::int64_t factor = 0;
  std::int64_t next_factor = 1;
  for (std::int64_t rest = modulus; number != 0;) {
    const std::int64_t times = rest / number;
    factor = std::exchange(next_factor, factor - times * next_factor);
    rest = std::exchange(number, rest - times * number);
  }
  return (factor + modulus) % modulus;
}

}  // namespace

HandoverOrder::HandoverOrder(std::uint32_t seats)
    : seats_(std::max(seats, 1U)),
      stride_(stride_for(seats_)),
      inverse_(inverse_of(static_cast<std::int64_t>(stride_), static_cast<std::int64_t>(seats_))) {}

}  // namespace layercast::inline scenario
