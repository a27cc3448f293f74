// Pieces of messages, without a formatting library that every receiver would have to load.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace layercast {

// To ten significant digits, so that 0.1 + 0.2 reads 0.3.
std::string to_text(double number);

// "1 packet", "2 packets".
std::string counted(std::uint64_t count, std::string_view noun);

// Without the spaces around it.
std::string_view trimmed(std::string_view text);

// In double quotes, cut short if long, and with control characters made harmless.
std::string in_quotes(std::string_view text);

// "a, b or c".
std::string one_of(std::span<const std::string_view> words);

// What to tell someone who wrote `word` where only `known` words will do: the nearest of them if
// it looks like a slip, or else all of them.
std::string suggest(std::string_view word, std::span<const std::string_view> known);

}  // namespace layercast
