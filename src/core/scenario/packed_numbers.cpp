#include "core/scenario/packed_numbers.h"

#include <array>
#include <charconv>
#include <cmath>
#include <utility>

namespace layercast::inline scenario {

std::string pack_numbers(std::span<const double> numbers) {
  std::string text;
  std::array<char, 32> digits{};
  double last = NAN;
  for (const double number : numbers) {
    if (std::exchange(last, number) != number)
      text.append(digits.data(), std::to_chars(digits.data(), &digits.back(), number).ptr);
    text += ',';
  }
  return text;
}

std::optional<std::vector<double>> unpack_numbers(std::string_view text, std::size_t most) {
  if (!text.ends_with(',')) return std::nullopt;
  std::vector<double> numbers;
  double number = NAN;
  const char* const end = text.data() + text.size();
  for (const char* next = text.data(); next != end; ++next) {
    if (*next != ',') {
      const std::from_chars_result read = std::from_chars(next, end, number);
      if (read.ec != std::errc()) return std::nullopt;
      next = read.ptr;
    }
    if (*next != ',' || !std::isfinite(number) || numbers.size() == most) return std::nullopt;
    numbers.push_back(number);
  }
  return numbers;
}

}  // namespace layercast::inline scenario
