// Between blanks, a name such as "East 2" makes a cell too many. An empty cell or a blank in a
// heading evens that out, and then only an aligned table's gutters can show it.
#include <algorithm>
#include <functional>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {
namespace {

// Where a cell stands in its line, in characters.
struct Extent {
  std::size_t begin = 0, end = 0;
  bool is_quoted = false;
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

bool has_a_cell_flush_with(const std::vector<Extent>& line, const Extent& other) {
  return std::ranges::binary_search(line, other.begin, {}, &Extent::begin) ||
         std::ranges::binary_search(line, other.end, {}, &Extent::end);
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
    for (auto line = lines.begin(); line != lines.end() && !is_full(); ++line)
      full = extents_in(*line);
    const auto is_flush = [&](std::string_view line) {
      return has_a_cell_flush_with(extents_in(line), full[column]);
    };
    if (is_padded_ && is_full() && std::ranges::any_of(lines, is_flush)) column_ = full[column];
  }

  bool show_the_column() const { return column_.has_value(); }
  bool is_left_of_the_column(const Extent& cell) const {
    return column_ && are_apart(cell, *column_);
  }
  bool are_apart(const Extent& left, const Extent& right) const {
    return std::string_view(ink_).substr(0, right.begin).find(' ', left.begin) != ink_.npos;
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

  std::string ink_;
  bool is_padded_ = false;
  std::optional<Extent> column_;  // In a line with a gutter between every two cells.
};

// How many of the cells are flush with none of the others.
std::ptrdiff_t count_astray(std::span<const Extent> cells, const std::vector<Extent>& others) {
  return std::ranges::count_if(
      cells, [&](const Extent& cell) { return !has_a_cell_flush_with(others, cell); });
}

// Words that one blank parts, as one.
std::vector<Extent> phrases_of(const std::vector<Extent>& words) {
  std::vector<Extent> phrases;
  for (const Extent& word : words) {
    if (phrases.empty() || phrases.back().end + 1 < word.begin) phrases.push_back(word);
    phrases.back().end = word.end;
  }
  return phrases;
}

// Whether cells and headings are flush, but for one of each, or else phrase by phrase. The first
// heading alone shows nothing, since ragged rows begin there too.
bool is_aligned(const std::vector<Extent>& line, const std::vector<Extent>& headings) {
  if (line.size() != headings.size()) return false;
  const std::vector<Extent> phrases = phrases_of(line), titles = phrases_of(headings);
  if (phrases.size() > 2 && titles.size() >= phrases.size() && count_astray(phrases, titles) == 0)
    return true;
  return count_astray(line, headings) <= 1 && count_astray(headings, line) <= 1 &&
         count_astray(std::span(headings).subspan(1), line) < std::ssize(headings) - 1;
}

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
  const Gutters with_headings(top, lines, headings.size(), column);
  Gutters gutters = with_headings;
  const std::vector<bool> padded = padded_cells(lines, headings.size());
  std::vector<bool> may_hold_names(column, true);
  if (!gutters.show_the_column()) {
    // A comment's mark may have pushed the headings aside. But ragged rows have gutters by chance.
    gutters = Gutters({}, lines, headings.size(), column);
    may_hold_names = padded;
  }

  // A ragged table has some aligned rows by chance, and a plain log of fixed widths may have all.
  const auto aligned = std::ranges::count_if(
      lines, [&](std::string_view line) { return is_aligned(extents_in(line), top); });
  const bool is_trusted =
      std::ranges::any_of(padded, std::identity()) && 2 * aligned > std::ssize(lines);

  for (std::size_t row = 0; row < lines.size(); ++row) {
    const std::vector<Extent> own = extents_in(lines[row]);
    if (own.size() != headings.size()) continue;
    // A blank in a name before the column moves the reading left. One after it makes up for an
    // empty cell or a heading's blank, which moves the reading right.
    const bool is_left = is_trusted && with_headings.are_apart(own[column], top[column]);
    const bool is_right = is_trusted && with_headings.are_apart(top[column], own[column]);
    const bool seems_left = gutters.is_left_of_the_column(own[column]);
    for (std::size_t at = 0; at + 1 < own.size(); ++at) {
      if (own[at].is_quoted || own[at].end + 1 < own[at + 1].begin) continue;
      const std::string_view word = cell(row, at), next = cell(row, at + 1);
      if (at < column ? is_left || (seems_left && may_hold_names[at] && is_word(word)) : is_right) {
        refuse(fmt::format(
                   "\"{0} {1}\" may be two cells, or one name. Put \"{0}\" in quotes, or else each "
                   "name and heading that has a blank, and write a dash for an empty cell",
                   word, next),
               row);
      }
    }
  }
}

}  // namespace layercast::inline scenario
