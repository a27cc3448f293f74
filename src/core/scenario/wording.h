// Small jobs on text, without a formatting library that every receiver would have to load.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace layercast::inline scenario {

// To ten significant digits, so that 0.1 + 0.2 reads 0.3.
std::string to_text(double number);

// "1,200,000".
std::string with_commas(std::uint64_t number);

// "1 packet", "2,000 packets".
std::string counted(std::uint64_t count, std::string_view noun);

// Nothing unless the whole text is one such number.
template <typename Number>
std::optional<Number> to_number(std::string_view text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

// In UTF-8, every byte of a character but the first begins with the bits 10.
constexpr bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

// Without the spaces around it.
std::string_view trimmed(std::string_view text);

// Of the letters A to Z.
std::string lower_case(std::string_view text);

// In double quotes, cut short if long, and with control characters made harmless.
std::string in_quotes(std::string_view text);

// "a, b or c".
std::string one_of(std::span<const std::string_view> words);

// What to tell someone who wrote `word` where only `known` words will do: the nearest of them if
// it looks like a slip, or else all of them.
std::string suggest(std::string_view word, std::span<const std::string_view> known);

}  // namespace layercast::inline scenario
