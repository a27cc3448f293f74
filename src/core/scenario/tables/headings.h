// Tells a table's headings from its titles, its units and its first values.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace layercast::inline scenario {

// Not inline: Clang may then take the two ends from different copies of the literal.
constexpr std::string_view kSeparators = ";\t|, ";

// Without a plus or a last "dB", and with a hyphen for any minus sign.
std::string bare_number(std::string_view cell);
bool is_value(std::string_view cell);
// What stands where a value is missing or mistyped, such as NaN, #REF! or 12*.
bool is_broken_value(std::string_view cell);
// Neither empty nor one of those two.
bool is_word(std::string_view cell);
bool is_unit(std::string_view cell);
// A spreadsheet's #N/A or #REF! is a broken value, and no comment.
bool is_comment(std::string_view line);

// In any case and spacing.
bool is_same_name(std::string_view one, std::string_view other);
// With blanks between its words, however they were set apart: base_bitrate, baseBitrate, l1kbps.
std::string in_words(std::string_view name);

// Takes the first line off the text, whatever ends it. It loses the byte order mark of a joined
// file.
std::string_view take_line(std::string_view& text);
// Enough to know a line by, and the table's own parser has the last word on quotes.
std::vector<std::string_view> cells_of(std::string_view line, char separator);

struct HeadingLine {
  std::size_t number = 0;  // From 1.
  std::size_t begin = 0;   // Past a comment's mark.
  std::string separators;  // Those that part it as they part the values.
  std::size_t rival = 0;   // Another line that may as well be it, with a name in another column.
};

// The last row or comment above the values that has one of the names for a cell.
std::optional<HeadingLine> find_heading_line(std::string_view text,
                                             std::span<const std::string> names);

}  // namespace layercast::inline scenario
