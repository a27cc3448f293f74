#include "core/scenario/wording.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <numeric>
#include <utility>
#include <vector>

namespace layercast::inline scenario {
namespace {

// The fewest letters to add, drop or change (Levenshtein), ignoring the case of `word`.
std::size_t edit_distance(std::string_view word, std::string_view known) {
  std::vector<std::size_t> row(known.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : word) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t change = diagonal + (std::tolower(letter) != known[i - 1]);
      diagonal = std::exchange(row[i], std::min({row[i] + 1, row[i - 1] + 1, change}));
    }
  }
  return row.back();
}

}  // namespace

std::string to_text(double number) {
  constexpr int kDigits = 10;
  std::array<char, 32> text{};
  char* end =
      std::to_chars(text.begin(), text.end(), number, std::chars_format::general, kDigits).ptr;
  return {text.data(), end};
}

std::string with_commas(std::uint64_t number) {
  std::string digits = std::to_string(number);
  for (std::size_t at = digits.size(); at > 3; at -= 3) digits.insert(at - 3, 1, ',');
  return digits;
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return with_commas(count) + " " + std::string(noun) + (count == 1 ? "" : "s");
}

std::string_view trimmed(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

std::string lower_case(std::string_view text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(),
                         [](unsigned char letter) { return std::tolower(letter); });
  return lower;
}

std::string in_quotes(std::string_view text) {
  constexpr std::size_t kLongest = 60;
  std::size_t length = std::min(text.size(), kLongest);
  while (length > 0 && length < text.size() && continues_character(text[length])) --length;
  std::string shown(text.substr(0, length));
  std::ranges::replace_if(
      shown, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, '?');
  return '"' + shown + (length < text.size() ? "...\"" : "\"");
}

std::string one_of(std::span<const std::string_view> words) {
  std::string text;
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (i > 0) text += i + 1 == words.size() ? " or " : ", ";
    text += words[i];
  }
  return text;
}

std::string suggest(std::string_view word, std::span<const std::string_view> known) {
  const auto distance = [&](std::string_view other) { return edit_distance(word, other); };
  const std::string_view nearest = *std::ranges::min_element(known, {}, distance);
  if (distance(nearest) <= (nearest.size() + 2) / 3) {
    return "did you mean " + std::string(nearest) + "?";
  }
  return "expected " + one_of(known);
}

}  // namespace layercast::inline scenario
