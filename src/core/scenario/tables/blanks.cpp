// Between blanks, a name such as "East 2" makes a cell too many. An empty cell or a blank in a
// heading evens that out, and then only an aligned table can show it: the cell that would be read
// does not stand in its column.

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {
namespace {

// Where a cell stands in its line, in characters.
struct Extent {
  std::size_t begin = 0, end = 0;
  bool is_quoted = false;
  bool is_padded = false;  // Several blanks part it from the cell before.
};

using Line = std::vector<Extent>;

Line extents_in(std::string_view line) {
  Line extents;
  bool quoted = false;
  std::size_t at = 0;
  for (const char byte : line) {
    if (continues_character(byte)) continue;
    quoted ^= byte == '"';
    ++at;
    if (byte == ' ' && !quoted) continue;
    const std::size_t blanks = extents.empty() ? 1 : at - 1 - extents.back().end;
    if (blanks > 0) extents.push_back({at - 1, at, quoted, blanks > 1});
    extents.back().end = at;
  }
  return extents;
}

bool meets(const Line& line, const Extent& other) {
  return std::ranges::binary_search(line, other.begin, {}, &Extent::begin) ||
         std::ranges::binary_search(line, other.end, {}, &Extent::end);
}

// Its cells are flush with the line's words, but for one, or two in a row with much padding.
bool is_aligned(const Line& row, const Line& line) {
  const auto astray = std::ranges::count_if(row, [&](auto own) { return !meets(line, own); });
  return astray <= 1 + (std::ranges::count_if(row, &Extent::is_padded) > 1);
}

// Where the eye sees the column, if this line has it at `at`: as one word, or with the words that
// single blanks join to it. Nothing unless most rows are aligned, and have a cell flush with that.
std::optional<Extent> column_by(const Line& line, std::size_t at,
                                std::span<const std::string_view> rows) {
  Extent phrase = line[at];
  for (std::size_t next = at + 1; next < line.size() && !line[next].is_padded; ++next)
    phrase.end = line[next].end;
  for (const Extent& column : {line[at], phrase}) {
    const auto fits = [&](const Line& row) { return meets(row, column) && is_aligned(row, line); };
    if (2 * std::ranges::count_if(rows, fits, extents_in) >= std::ssize(rows)) return column;
  }
  return std::nullopt;
}

}  // namespace

void Table::check_blanks(std::size_t column) const {
  if (separator_ != ' ' || headings.size() < 2) return;
  std::vector<std::string_view> lines;  // One for each row.
  Line top, padded;                     // The headings, and a row with padding before the column.
  bool has_padding = false;
  const std::size_t mark = heading_line_ ? heading_line_->begin : 0;
  std::string_view rest = text_;
  for (std::uint32_t number = 1; lines.size() < rows.size() && !rest.empty(); ++number) {
    const std::string_view line = take_line(rest);
    if (number == headings_at_) top = extents_in(std::string(mark, ' ').append(line.substr(mark)));
    if (number != rows[lines.size()].line) continue;
    const Line own = extents_in(lines.emplace_back(line));
    has_padding |= std::ranges::any_of(own, &Extent::is_padded);
    if (padded.empty() && own.size() == headings.size() && own[column].is_padded) padded = own;
  }
  // A plain log of fixed widths lines up with anything by chance, but it has no padding.
  std::optional<Extent> seen;
  has_padding |= std::ranges::any_of(top, &Extent::is_padded);
  if (has_padding && column < top.size()) seen = column_by(top, column, lines);
  // A comment's mark may have pushed the headings aside.
  if (!seen && (top.empty() || mark > 0) && !padded.empty())
    seen = column_by(top = padded, column, lines);

  for (std::size_t row = 0; seen && row < lines.size(); ++row) {
    const Line own = extents_in(lines[row]);
    if (own.size() != headings.size() || !(meets(own, *seen) || is_aligned(own, top))) continue;
    // A blank in a name before the column moves the reading left. One after it makes up for an
    // empty cell or a heading's blank, which moves the reading right.
    const bool is_left = own[column].end <= seen->begin, is_right = own[column].begin >= seen->end;
    for (std::size_t at = 0; at + 1 < own.size(); ++at) {
      if (own[at].is_quoted || own[at + 1].is_padded || !(at < column ? is_left : is_right))
        continue;
      refuse(fmt::format(
                 "\"{0} {1}\" may be two cells, or one name. Put \"{0}\" in quotes, or else each "
                 "name and heading that has a blank, and write a dash for an empty cell",
                 cell(row, at), cell(row, at + 1)),
             row);
    }
  }
}

}  // namespace layercast::inline scenario
