#include "core/scenario/tables/table.h"

#include <csv.h>

#include <cmath>
#include <regex>

#include "core/base/error.h"
#include "core/base/files.h"

namespace layercast::inline scenario {

constexpr std::size_t kSampleBytes = 1 << 16, kRowsShown = 4, kFewValues = 8;
constexpr const char* kUnits = R"(^\W*(([mu]?s|dbm?|count|[km]?(b|bytes|bits?|bps))\b\W*)*$)";

double value_of(std::string_view cell) {
  std::string text = lower_case(cell);
  if (text == "true" || text == "yes") return 1;
  if (text == "false" || text == "no") return 0;
  std::ranges::replace(text, ',', '.');
  return to_number<double>(text).value_or(NAN);
}

bool mentions(std::string_view text, const char* pattern) {
  return std::regex_search(lower_case(text.substr(0, 4096)), std::regex(pattern));
}

static bool is_value(std::string_view cell) {
  if (cell.empty() || cell.front() == ',' || cell.back() == ',') return false;
  return cell.find_first_not_of("0123456789.,") == cell.npos || std::isfinite(value_of(cell));
}

Table::Table(std::string_view text, std::string name, std::vector<std::string>& add_notes_to)
    : file(std::move(name)), notes(add_notes_to) {
  if (text.find('\0') != text.npos) refuse("is UTF-16 or not text at all; save it as CSV in UTF-8");
  text = without_byte_order_mark(text);
  const std::size_t last = text.find_last_not_of(" \r\n");
  if (text.starts_with('[') && text.find(']') == last) text = text.substr(1, last - 1);
  // The separator sets the most values apart. Blanks count for less, as they also part words.
  const auto score = [&](char separator) {
    split(text.substr(0, kSampleBytes), separator);
    std::size_t sum = 0;
    for (std::size_t row = 0; row < rows.size(); ++row) {
      const std::size_t weight = separator == ' ' || rows[row].cells == 1 ? 1 : 8;
      for (std::size_t i = 0; i < rows[row].cells; ++i) sum += weight * is_value(cell(row, i));
    }
    return sum;
  };
  if (!split(text, std::ranges::max(std::string_view(";\t|, "), {}, score)))
    refuse("has a stray quote; remove it, or double it inside a quoted cell", rows.size() - 1);
  take_headings();
}

// Returns false at a stray quote, which is then in the last row.
bool Table::split(std::string_view text, char separator) {
  separator_ = separator;
  cells_ = remarks = "";
  starts_ = {0};
  rows.clear();
  empty_at_end = 0;
  const auto on_cell = [](void* bytes, std::size_t size, void* self) {
    auto& table = *static_cast<Table*>(self);
    if (table.starts_.size() > kMaxTableCells || (size == 0 && table.separator_ == ' ')) return;
    table.cells_.append(trimmed({static_cast<char*>(bytes), size})) += '|';
    if (size > 0) table.rows.back().cells = table.starts_.size() - table.rows.back().begin;
    table.starts_.push_back(table.cells_.size());
  };
  csv_parser csv{};
  csv_init(&csv, CSV_STRICT);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> owner(&csv, csv_free);
  csv_set_delim(&csv, separator);

  bool quoted = false;
  for (std::uint32_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : !text.empty());
    // A spreadsheet's #N/A or #REF! is a broken value, and no comment.
    if (!quoted && line.starts_with('#') && !mentions(line, "^#(n/a|n[/.]?[vd]\\b|[a-z/0]+[!?])")) {
      remarks.append(line) += '\n';
      continue;
    }
    // Two stray quotes would make one cell of all the rows between them.
    if (quoted && is_value(line.substr(0, line.find(separator)))) return false;
    if (!quoted) rows.push_back({static_cast<std::uint32_t>(starts_.size() - 1), 0, number});
    if (csv_parse(&csv, line.data(), line.size(), on_cell, {}, this) < line.size()) return false;
    quoted ^= std::ranges::count(line, '"') % 2;
    if (!quoted) csv_fini(&csv, on_cell, {}, this);
    if (!quoted && rows.back().cells == 0) {
      rows.pop_back();
      ++empty_at_end;
    } else if (!quoted) {
      rows.back().number = rows.size() - 1;
      rows.back().empty_before = std::exchange(empty_at_end, 0);
    }
    check_limit(rows.size(), kMaxTableRows, "row");
    check_limit(starts_.size(), kMaxTableCells, "cell");
  }
  return !quoted;
}

void Table::take_headings() {
  // A title may have a number in it too, but then the next row is not like it.
  const auto has_values = [&](std::size_t row) {
    const std::size_t next = std::min(row + 1, rows.size() - 1);
    bool alike = false;
    for (std::size_t i = 1; i < rows[row].cells; ++i)
      alike |= is_value(cell(row, i)) && is_value(cell(next, i));
    if (lower_case(cell(row, 0)) == "no" && to_number<double>(cell(next, 0))) return false;
    return is_value(cell(row, 0)) || (alike && (row > 0 || !is_value(cell(next, 0))));
  };
  std::size_t first = 0, width = 0;
  while (first < rows.size() && !has_values(first)) ++first;
  if (first == rows.size() && first > 1) refuse("has words in it, but no row of numbers");
  for (std::size_t row = first; row < rows.size(); ++row)
    width = std::max<std::size_t>(width, rows[row].cells);
  const std::size_t top =
      first - (first > 1 && mentions(cell(first - 1, 0, width), kUnits) ? 2 : 1);
  const bool headed = first > 0 && (separator_ == ' ' ? rows[top].cells == width
                                                      : rows[top].cells > 1 || width == 1);
  for (std::size_t row = 0; row < first; ++row)
    remarks.append(headed && row == top ? "" : cell(row, 0, kMaxTableColumns)) += '\n';
  headings.resize(headed ? rows[top].cells : width);
  for (std::size_t column = 0; column < headings.size(); ++column) {
    if (headed) headings[column] = cell(top, column);
    std::size_t row = first;
    while (row < rows.size() && cell(row, column).empty()) ++row;
    if (row < rows.size() || !headings[column].empty()) unread.push_back(column);
  }
  rows.erase(rows.begin(), rows.begin() + static_cast<std::ptrdiff_t>(first));
}

std::string_view Table::cell(std::size_t row, std::size_t column, std::size_t most) const {
  return cell(rows[row], column, most);
}

std::string_view Table::cell(const Row& row, std::size_t column, std::size_t most) const {
  if (column >= row.cells) return {};
  const std::uint32_t* start = &starts_[row.begin + column];
  return {&cells_[*start], start[std::min(most, row.cells - column)] - *start - 1};
}

std::int64_t Table::whole(std::size_t row, std::size_t column, bool may_be_negative) const {
  const std::string_view text = cell(row, column);
  const double number = value_of(text);
  // 1.200 means two different numbers.
  const bool grouped = text.size() > 4 && text.end()[-4] < '0' && mentions(text, R"(\d\W+\d{3}$)");
  const bool fits = std::abs(number) <= 0x1p53 && (number >= 0 || may_be_negative);
  if (fits && !grouped && std::trunc(number) == number) return std::llround(number);
  if (text == "null") refuse("is null, so nothing was counted; iperf3 counts with -R", row);
  const char* kind = grouped ? " must have no thousands separator: " : " is no whole number: ";
  refuse(describe(column) + kind + in_quotes(text), row);
}

bool Table::rises(std::size_t column, std::size_t lag) const {
  std::int64_t lead = 0;
  for (std::size_t row = lag; row < rows.size(); ++row) {
    const double step = value_of(cell(row, column)) - value_of(cell(row - lag, column));
    lead += (step > 0) - 4 * (step < 0);
  }
  return lead > 1;
}

std::optional<std::size_t> Table::find(std::string_view name) const {
  static const std::regex spacing("[ _]");
  const auto fold = [](auto text) { return std::regex_replace(lower_case(text), spacing, ""); };
  const auto is_named = [&](std::string_view heading) { return fold(heading) == fold(name); };
  if (auto n = to_number<std::size_t>(name); n > 0 && n <= headings.size()) return *n - 1;
  if (std::ranges::count_if(headings, is_named) != 1) return std::nullopt;
  return std::ranges::find_if(headings, is_named) - headings.begin();
}

std::size_t Table::read(std::string_view name) {
  const std::optional<std::size_t> column = find(name);
  if (!column) ask(in_quotes(name) + " must name one column", "Give its heading, or its number.");
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (separator_ == ' ' ? rows[row].cells != headings.size() : rows[row].cells > headings.size())
      refuse(fmt::format("has {} cells for {} columns", rows[row].cells, headings.size()), row);
  }
  std::erase(unread, *column);
  return *column;
}

std::string Table::describe(std::size_t column) const {
  const std::string number = "column " + std::to_string(column + 1);
  return headings[column].empty() ? number : number + " (" + in_quotes(headings[column]) + ")";
}

std::string Table::survey() const {
  check_limit(unread.size(), kMaxTableColumns, "column");
  std::string text;
  for (const std::size_t column : unread) {
    std::map<std::string_view, std::size_t> values;
    for (std::size_t row = 0; row < rows.size() && values.size() <= kFewValues; ++row)
      ++values[cell(row, column)];
    if (values.size() > kFewValues) values.clear();
    text += "\n  " + describe(column);
    for (const auto& [value, count] : values)
      text += ", " + in_quotes(value) + " in " + counted(count, "row");
  }
  return text;
}

void Table::check_limit(std::uint64_t count, std::uint64_t limit, std::string_view noun) const {
  if (count > limit) refuse("passes the limit of " + counted(limit, noun));
}

void Table::refuse(const std::string& cause, std::optional<std::size_t> row) const {
  throw BadInput(file + (row ? fmt::format(", line {}: ", rows[*row].line) : ": ") + cause);
}

void Table::ask(const std::string& cause, const std::string& remedy) const {
  std::string text = cause + ".";
  for (std::size_t i = 0; i < std::min(rows.size(), kRowsShown); ++i)
    text += fmt::format("\n  line {}: {}", rows[i].line, in_quotes(cell(i, 0, kMaxTableColumns)));
  refuse(text + survey() + "\n" + remedy);
}

}  // namespace layercast::inline scenario
