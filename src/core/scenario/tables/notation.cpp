#include "core/scenario/tables/notation.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

namespace layercast::inline scenario {

double Notation::step(double from, double to) const {
  constexpr double kDay = 86400;
  constexpr double kNearTheEnd = 1.0 / 16;
  if (is_backwards) std::swap(from, to);
  const double plain = to - from;
  if (plain >= 0 || starts_again || from < 0 || from > 0x1p53) return plain;
  if (turn > 0) return plain + turn <= std::max(kNearTheEnd * turn, 1.0) ? plain + turn : plain;
  if (parts > 2) {
    const double wrapped = plain + std::ceil(-plain / (kDay / 2)) * kDay / 2;
    return wrapped < kNearTheEnd * kDay ? wrapped : plain;
  }
  // Two parts are the minutes of half a day or of a day, or the seconds of an hour.
  const double of_two = from < 13 * 60 ? 12 * 60 : from < kDay / 60 ? kDay / 60 : 3600;
  const double width =
      parts == 2 ? of_two
                 : static_cast<double>(std::bit_ceil(static_cast<std::uint64_t>(from) + 1));
  const double wrapped = plain + width;
  return width >= 256 && wrapped > 0 && wrapped < kNearTheEnd * width ? wrapped : plain;
}

}  // namespace layercast::inline scenario
