// Between blanks, a name such as "East 2" makes a cell too many and an empty cell one too few. A
// row with both has the right width, so only an aligned table's gutters can show it.
#include <algorithm>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {
namespace {

// Where a cell stands in its line, in characters.
struct Extent {
  std::size_t begin = 0, end = 0;
  bool is_quoted = false;

  bool is_flush_with(const Extent& other) const { return begin == other.begin || end == other.end; }
};

std::vector<Extent> extents_in(std::string_view line, std::size_t first_byte = 0) {
  std::vector<Extent> extents;
  bool quoted = false;
  std::size_t at = first_byte;
  for (const char byte : line.substr(first_byte)) {
    if ((byte & 0xC0) == 0x80) continue;  // Within a character of UTF-8.
    quoted ^= byte == '"';
    ++at;
    if (byte == ' ' && !quoted) continue;
    if (extents.empty() || extents.back().end + 1 < at) extents.push_back({at - 1, at, quoted});
    extents.back().end = at;
  }
  return extents;
}

// For each of the first `count` cells, whether any line has several blanks after it.
std::vector<bool> padded_cells(std::span<const std::string_view> lines, std::size_t count) {
  std::vector<bool> padded(count);
  for (const std::string_view line : lines) {
    const std::vector<Extent> cells = extents_in(line);
    for (std::size_t at = 0; at < count && at + 1 < cells.size(); ++at)
      if (cells[at].end + 1 < cells[at + 1].begin) padded[at] = true;
  }
  return padded;
}

// The columns as the eye sees them: between the gutters that are blank in every line.
class Gutters {
 public:
  Gutters(std::vector<Extent> headings, std::span<const std::string_view> lines, std::size_t width,
          std::size_t column) {
    std::vector<Extent> full = std::move(headings);
    add(full);
    for (const std::string_view line : lines) add(extents_in(line));
    const auto share = [&](const Extent& one, const Extent& next) { return !are_apart(one, next); };
    const auto is_full = [&] {
      return full.size() == width && std::ranges::adjacent_find(full, share) == full.end();
    };
    if (is_full()) headings_ = full;
    for (auto line = lines.begin(); line != lines.end() && !is_full(); ++line)
      full = extents_in(*line);
    const auto is_flush = [&](std::string_view line) {
      return std::ranges::any_of(
          extents_in(line), [&](const Extent& cell) { return cell.is_flush_with(full[column]); });
    };
    if (is_padded_ && is_full() && std::ranges::any_of(lines, is_flush)) column_ = full[column];
  }

  bool show_the_column() const { return column_.has_value(); }
  bool is_left_of_the_column(const Extent& cell) const {
    return column_ && are_apart(cell, *column_);
  }
  // Ragged rows can have such gutters by chance, so the headings must share them.
  bool is_right_of_the_column(const Extent& cell) const {
    return column_ && !headings_.empty() && are_apart(*column_, cell);
  }
  // Whether each cell is flush with a heading, but for one part of a name.
  bool align(const std::vector<Extent>& line) const {
    const auto is_astray = [&](const Extent& cell) {
      return std::ranges::none_of(headings_,
                                  [&](const Extent& top) { return cell.is_flush_with(top); });
    };
    return std::ranges::count_if(line, is_astray) <= 1;
  }

 private:
  void add(const std::vector<Extent>& line) {
    std::size_t end = 0;
    for (const Extent& cell : line) {
      is_padded_ |= cell.begin > end + 1;
      end = cell.end;
      ink_.resize(std::max(ink_.size(), end), ' ');
      ink_.replace(cell.begin, end - cell.begin, end - cell.begin, 'x');
    }
  }

  bool are_apart(const Extent& left, const Extent& right) const {
    return std::string_view(ink_).substr(0, right.begin).find(' ', left.begin) != ink_.npos;
  }

  std::string ink_;
  bool is_padded_ = false;
  std::vector<Extent> headings_;  // If there is a gutter between every two.
  std::optional<Extent> column_;  // In a line with a gutter between every two cells.
};

}  // namespace

void Table::check_blanks(std::size_t column) const {
  if (separator_ != ' ' || headings.size() < 2) return;
  std::vector<std::string_view> lines;  // One for each row.
  std::vector<Extent> top;
  std::string_view rest = text_;
  for (std::uint32_t number = 1; lines.size() < rows.size() && !rest.empty(); ++number) {
    const std::string_view line = take_line(rest);
    if (number == headings_at_) top = extents_in(line, heading_line_ ? heading_line_->begin : 0);
    if (number == rows[lines.size()].line) lines.push_back(line);
  }
  Gutters gutters(top, lines, headings.size(), column);
  std::vector<bool> may_hold_names(headings.size(), true);
  if (!gutters.show_the_column()) {
    // A comment's mark may have pushed the headings aside. But ragged rows have gutters by chance.
    gutters = Gutters({}, lines, headings.size(), column);
    may_hold_names = padded_cells(lines, headings.size());
  }
  if (!gutters.show_the_column()) return;

  for (std::size_t row = 0; row < lines.size(); ++row) {
    const std::vector<Extent> own = extents_in(lines[row]);
    if (own.size() != headings.size()) continue;
    // A name's blank before the column moves the reading left, and an empty cell moves it right.
    const bool is_left = gutters.is_left_of_the_column(own[column]);
    if (!is_left && !gutters.is_right_of_the_column(own[column])) continue;
    const bool is_aligned = gutters.align(own);
    for (std::size_t at = is_left ? 0 : column; at < (is_left ? column : own.size() - 1); ++at) {
      const std::string_view word = cell(row, at), next = cell(row, at + 1);
      if (!may_hold_names[at] || own[at].is_quoted || own[at].end + 1 < own[at + 1].begin) continue;
      if (!is_aligned && !(is_left && is_word(word))) continue;
      refuse(fmt::format("\"{0} {1}\" may be two cells, or one name in a row with an empty cell. "
                         "Put \"{0}\" in quotes, or else the whole name, with a dash for the "
                         "empty cell",
                         word, next),
             row);
    }
  }
}

}  // namespace layercast::inline scenario
