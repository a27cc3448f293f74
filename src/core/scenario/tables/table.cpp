#include "core/scenario/tables/table.h"

#include <csv.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <memory>

#include "core/base/error.h"
#include "core/base/files.h"
#include "core/scenario/limits.h"
#include "core/scenario/tables/heading.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::size_t kNone = std::string_view::npos;

bool is_value(std::string_view cell) {
  double number = 0;
  const char* end = std::from_chars(cell.data(), cell.data() + cell.size(), number).ptr;
  if (end == cell.data()) return to_flag(cell).has_value();
  return cell.find_first_not_of("0123456789.,", end - cell.data()) == kNone;
}

// A spreadsheet's #N/A or #REF! is a broken value, and no comment.
bool is_comment(std::string_view line) {
  return line.starts_with('#') && (line.size() == 1 || line[1] < 'A' || line[1] > 'Z');
}

}  // namespace

std::optional<std::uint64_t> to_whole(std::string_view cell) {
  if (const auto digits_alone = to_number<std::uint64_t>(cell)) return digits_alone;
  // Three digits after the last point or comma could be thousands.
  const std::size_t mark = cell.find_last_of(".,");
  if (mark != kNone && cell.size() - mark == 4 && cell.find_first_of("eE") == kNone) return {};
  std::string decimal(cell);
  std::ranges::replace(decimal, ',', '.');
  const std::optional<double> number = to_number<double>(decimal);
  if (!number || *number < 0 || *number > 0x1p53 || std::fmod(*number, 1) != 0) return {};
  return static_cast<std::uint64_t>(*number);
}

std::optional<bool> to_flag(std::string_view cell) {
  if (const auto number = to_whole(cell))
    return *number <= 1 ? std::optional(*number == 1) : std::nullopt;
  const std::string word = lower_case(cell);
  return word == "true" || word == "false" ? std::optional(word == "true") : std::nullopt;
}

Table::Table(std::string text, std::string file) : text_(std::move(text)), file_(std::move(file)) {
  if (text_.find('\0') != kNone) refuse("is UTF-16 or not text at all; save it as CSV in UTF-8");
  text_.erase(0, text_.size() - without_byte_order_mark(text_).size());
  const std::size_t last = text_.find_last_not_of(" \r\n");
  if (text_.starts_with('[') && text_.find(']') == last) text_.front() = text_[last] = ' ';
  separator_ = separator_of(text_);
  if (const std::uint32_t line = split()) {
    refuse("the quote opened on line " + std::to_string(line) + " is never closed");
  }

  std::size_t first = 0;
  while (first < rows() && !starts_the_values(first)) ++first;
  if (first == rows() && first > 0) refuse("has words in it, but no row of numbers");
  for (std::size_t row = first; row < rows(); ++row) {
    if (row == first || separator_ != ' ') width_ = std::max(width_, cells_in(row));
  }
  if (first > 0) take_headings(first);
  rows_.erase(rows_.begin(), rows_.begin() + static_cast<std::ptrdiff_t>(first));
  constexpr std::size_t kFooterRows = 5;
  for (std::size_t row = rows() - std::min(rows(), kFooterRows); row < rows(); ++row) {
    if (mentions(cell(row, 0).substr(0, kMaxNameBytes), "total totals sum mean average max"))
      refuse(row, "sums up the others; remove it");
  }
}

// The one that sets the most values apart. Blanks also part the words of a note and a comma the
// halves of a decimal number, so blanks count for less and a number with a comma needs company.
char Table::separator_of(std::string_view text) {
  constexpr std::size_t kSampleBytes = 1 << 16;
  const auto score = [&](char separator) {
    Table sample(std::string(text.substr(0, kSampleBytes)), separator);
    sample.split();
    std::size_t sum = 0;
    for (std::size_t row = 0; row < sample.rows(); ++row) {
      const std::size_t cells = sample.cells_in(row);
      if (cells == 1 && sample.cell(row, 0).find(',') != kNone) continue;
      std::size_t values = 0;
      for (std::size_t column = 0; column < cells; ++column)
        values += is_value(sample.cell(row, column));
      sum += separator == ' ' ? std::min<std::size_t>(values, 1) : 2 * values;
    }
    return sum;
  };
  return std::ranges::max(std::string_view(";\t|, "), {}, score);
}

std::uint32_t Table::split() {
  const auto on_cell = [](void* bytes, std::size_t size, void* self) {
    auto& table = *static_cast<Table*>(self);
    if (table.cell_starts_.size() > kMaxTableCells || (size == 0 && table.separator_ == ' '))
      return;
    // This lies behind what the parser has read.
    const std::size_t at = table.cell_starts_.back();
    const std::size_t length =
        trimmed({static_cast<char*>(bytes), size}).copy(&table.text_[at], size);
    table.cell_starts_.push_back(static_cast<std::uint32_t>(at + length));
  };
  const auto on_row = [](int /*line_end*/, void* self) {
    auto& table = *static_cast<Table*>(self);
    auto& starts = table.cell_starts_;
    Row& row = table.rows_.back();
    if (starts.size() > kMaxTableCells) return;
    while (starts.size() > row.begin + 1 && starts.back() == starts.end()[-2]) starts.pop_back();
    row.end = static_cast<std::uint32_t>(starts.size() - 1);
    if (row.end == row.begin) table.rows_.pop_back();
  };
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> owner(&parser, csv_free);
  csv_set_delim(&parser, separator_);
  csv_set_blk_size(&parser, 1 << 16);

  const auto in_row = [&] { return !rows_.empty() && rows_.back().end == 0; };
  std::string_view rest = text_;
  for (std::uint32_t number = 1; !rest.empty(); ++number) {
    const std::string_view line(
        rest.begin(), std::ranges::find_if(rest, [](char c) { return c == '\n' || c == '\r'; }));
    rest.remove_prefix(line.size());
    rest.remove_prefix(rest.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, rest.size()));
    if (!in_row()) {
      if (is_comment(trimmed(line))) continue;
      rows_.push_back({static_cast<std::uint32_t>(cell_starts_.size() - 1), 0, number});
    }
    for (const std::string_view part : {line, std::string_view("\n")}) {
      if (csv_parse(&parser, part.data(), part.size(), on_cell, on_row, this) < part.size())
        throw std::bad_alloc();
    }
    check_limit(rows(), kMaxTableRows, "row");
    check_limit(cell_starts_.size(), kMaxTableCells, "cell");
  }
  if (!in_row()) return 0;
  rows_.back().end = static_cast<std::uint32_t>(cell_starts_.size() - 1);
  return rows_.back().line;
}

// A title may have a number in it too, but then the next row is not like it.
bool Table::starts_the_values(std::size_t row) const {
  if (is_value(cell(row, 0))) return true;
  // As pandas heads the columns that have no names.
  if (row == 0 && rows() > 1 && cell(0, 1) == "0" && cell(0, 0).empty() && cell(1, 0) == "0")
    return false;
  const std::size_t next = std::min(row + 1, rows() - 1);
  if (separator_ == ' ' && cells_in(next) != cells_in(row)) return false;
  for (std::size_t column = 1; column < cells_in(row); ++column) {
    if (is_value(cell(row, column)) && is_value(cell(next, column))) return true;
  }
  return false;
}

void Table::take_headings(std::size_t rows_above) {
  const std::size_t row = rows_above - 1;
  const std::size_t cells = cells_in(row);
  const bool is_set_apart = rows_[row].line + 1 < rows_[rows_above].line;
  if (separator_ == ' ' ? cells != width_ : cells < width_ && (cells == 1 || is_set_apart)) return;
  width_ = cells;
  for (std::size_t column = 0; column < cells; ++column) headings_.emplace_back(cell(row, column));
  if (row == 0 || cells_in(row - 1) < cells || std::ranges::none_of(headings_, is_unit)) return;
  // That was a row of units, below the headings proper.
  width_ = cells_in(row - 1);
  headings_.resize(width_);
  for (std::size_t column = 0; column < width_; ++column) {
    headings_[column] =
        trimmed(std::string(cell(row - 1, column)) + " " + std::string(cell(row, column)));
  }
}

std::string_view Table::cell(std::size_t row, std::size_t column) const {
  if (column >= cells_in(row)) return {};
  const std::uint32_t* start = &cell_starts_[rows_[row].begin + column];
  return {text_.data() + start[0], start[1] - start[0]};
}

void Table::check_width(std::size_t row) const {
  if (cells_in(row) <= width_ && (cells_in(row) == width_ || separator_ != ' ')) return;
  refuse(row, "has " + counted(cells_in(row), "cell") + ", but the table has " +
                  counted(width_, "column"));
}

std::uint64_t Table::whole(std::size_t row, std::size_t column) const {
  check_width(row);
  if (const auto number = to_whole(cell(row, column))) return *number;
  refuse(row, describe({column}) + " must be a whole number without thousands separators, not " +
                  in_quotes(cell(row, column)));
}

std::string_view Table::heading(std::size_t column) const {
  return has_headings() ? std::string_view(headings_[column]) : "";
}

Columns Table::columns_where(const std::function<bool(std::size_t)>& test) const {
  check_limit(width_, kMaxTableColumns, "column");
  Columns columns;
  for (std::size_t column = 0; column < width_; ++column) {
    if (test(column)) columns.push_back(column);
  }
  return columns;
}

std::size_t Table::count(std::size_t column,
                         const std::function<bool(std::string_view)>& test) const {
  std::size_t passed = 0;
  for (std::size_t row = 0; row < rows(); ++row) passed += test(cell(row, column));
  return passed;
}

std::string Table::describe(const Columns& columns) const {
  std::string text = columns.size() == 1 ? "column" : "columns";
  for (const std::size_t column : columns) {
    text += (column == columns.front() ? " " : ", ") + std::to_string(column + 1);
    if (!heading(column).empty()) text += " (" + in_quotes(heading(column)) + ")";
  }
  return text;
}

void Table::check_limit(std::uint64_t count, std::uint64_t limit, std::string_view noun) const {
  if (count > limit) refuse("passes the limit of " + counted(limit, noun));
}

void Table::refuse(const std::string& cause) const { throw BadInput(file_ + ": " + cause); }

void Table::refuse(std::size_t row, const std::string& cause) const {
  throw BadInput(file_ + ", line " + std::to_string(rows_[row].line) + ": " + cause);
}

}  // namespace layercast::inline scenario
