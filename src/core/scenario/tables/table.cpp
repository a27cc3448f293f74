#include "core/scenario/tables/table.h"

#include <csv.h>

#include <regex>

#include "core/base/error.h"
#include "core/base/files.h"

namespace layercast::inline scenario {

constexpr std::size_t kSampleBytes = 1 << 16, kRowsShown = 4, kFewValues = 8;
constexpr auto kTime = R"(^[\d/. t_-]*\d\d[:.]\d\d[\d:.,+ apmz-]*$)";  // It begins a row of values.

double value_of(std::string_view cell) {
  std::string text = lower_case(cell);
  if (text == "true" || text == "yes") return 1;
  if (text == "false" || text == "no") return 0;
  std::ranges::replace(text, ',', '.');
  return to_number<double>(text).value_or(NAN);
}

bool mentions(std::string_view text, const char* pattern) {
  thread_local std::map<std::string, std::regex> compiled;
  const std::regex& expression = compiled.try_emplace(pattern, pattern).first->second;
  return std::regex_search(lower_case(text.substr(0, 4096)), expression);
}

// A logger may pad its cells with zero bytes. Any others stand for lost rows, or in no text at all.
std::string Table::without_padding(std::string_view text) const {
  std::string plain;
  for (std::size_t zero = 0; (zero = text.find('\0')) != text.npos;) {
    plain += text.substr(0, zero);
    text.remove_prefix(std::min(text.find_first_not_of('\0', zero), text.size()));
    if (zero > 1 && !plain.ends_with('\n') && text.find_first_of(",;\t| \r\n") == 0) continue;
    refuse_line(std::ranges::count(plain, '\n') + 1,
                "has a zero byte, so the file is damaged, UTF-16 or no text. Save it in UTF-8");
  }
  return plain.append(text);
}

Table::Table(const TableFile& source, std::span<const std::string> names)
    : file(source.name), notes(source.notes) {
  std::string_view text = source.text;
  if (text.find('\0') != text.npos) text = unpadded_ = without_padding(text);
  text = without_byte_order_mark(text);
  const std::size_t last = text.find_last_not_of(" \r\n");
  if (text.starts_with('[') && text.find(']') == last) text = text.substr(1, last - 1);
  text_ = text;
  heading_line_ = find_heading_line(text.substr(0, kSampleBytes), names);
  if (heading_line_ && heading_line_->rival > 0) {
    refuse(
        fmt::format("line {} or line {} may hold the headings. Remove the other, or give the "
                    "column by its number",
                    heading_line_->rival, heading_line_->number));
  }
  if (!split(text, choose_separator(text.substr(0, kSampleBytes))))
    refuse("has a stray quote; remove it, or double it inside a quoted cell", rows.size() - 1);
  take_headings();
  // Numbers may be headings, such as the layers' heights. Then some name is no column's number.
  const auto is_first_cell = [&](const std::string& name) {
    return std::ranges::any_of(unread, [&](auto at) { return is_same_name(cell(0, at), name); });
  };
  if (rows.size() > 1 && !is_headed() && std::ranges::all_of(names, is_first_cell) &&
      std::ranges::any_of(names, [&](const std::string& name) { return !find(name); }))
    raise_first_row();
  for (std::size_t row = 0; row < std::min(rows.size(), kSampleRows); ++row) {
    for (std::size_t column = 0; column < rows[row].cells; ++column) {
      const std::string_view number = cell(row, column);
      const std::size_t mark = number.find_first_not_of("0123456789");
      if (mark > 3 && mark != number.npos && mark + 4 == number.size() && is_value(number))
        decimal_mark_ = number[mark];
    }
  }
}

char Table::choose_separator(std::string_view sample) {
  struct Reading {
    char separator;
    std::size_t score = 0;          // The values that it sets apart. Blanks count for less.
    bool is_headed = false;         // A row of words is as wide as most rows of values below it.
    bool is_bare = false;           // Most rows are several values, and nothing else.
    bool ends_in_readings = false;  // Most rows are several cells, and end in a number or its lack.
  };
  std::vector<Reading> readings;
  for (const char separator : heading_line_ ? heading_line_->separators : kSeparators) {
    split(sample, separator);
    Reading& reading = readings.emplace_back(Reading{separator});
    std::size_t heading_width = 0, under_heading = 0, bare = 0, ending = 0;
    for (const Row& row : rows) {
      std::size_t values = 0;
      bool is_parted = row.cells > 1;
      for (std::size_t at = 0; at < row.cells; ++at) {
        const std::string_view text = cell(row, at);
        values += is_value(text);
        is_parted &= text.empty() || kSeparators.find(text.back()) == text.npos;
      }
      reading.score += (separator == ' ' || row.cells == 1 ? 1 : 8) * values;
      if (values == 0 && under_heading == 0) heading_width = row.fields;
      under_heading += is_parted && values > 0 && row.fields == heading_width;
      bare += is_parted && values == row.cells;
      const std::string_view last = cell(row, row.cells - 1);
      ending +=
          is_parted && (is_value(last) ? std::isfinite(value_of(bare_number(last)))
                                       : is_broken_value(last) && last.find(',') == last.npos);
    }
    reading.is_headed = 2 * under_heading > rows.size();
    reading.ends_in_readings = 2 * ending > rows.size();
    reading.is_bare = 2 * bare > rows.size();
  }
  const Reading best = std::ranges::max(readings, {}, &Reading::score);
  for (const Reading& other : readings) {
    // Only a comma also stands within numbers and lists, so it wins by no count.
    const bool may_hold_commas = best.separator == ',' && other.separator != ',' &&
                                 !best.is_headed && other.ends_in_readings;
    if (heading_line_ ||
        (other.is_headed <= best.is_headed && other.is_bare <= best.is_bare && !may_hold_commas))
      continue;
    refuse(fmt::format(
        "may be separated by {:?} or by {:?}. Give it headings, and name the column by its heading",
        best.separator, other.separator));
  }
  return best.separator;
}

static bool is_whole_cell(std::string_view line, std::size_t at, char separator) {
  const std::size_t begin = line.rfind(separator, at) + 1;
  return trimmed(line.substr(begin, line.find(separator, at) - begin)).size() == 1;
}

// Returns false at a stray quote, which is then in the last row.
bool Table::split(std::string_view text, char separator) {
  separator_ = separator;
  cells_ = remarks = "";
  starts_ = {0};
  rows.clear();
  comments_.clear();
  empty_at_end = 0;
  const auto on_cell = [](void* bytes, std::size_t size, void* self) {
    auto& table = *static_cast<Table*>(self);
    if (table.starts_.size() > kMaxTableCells || (size == 0 && table.separator_ == ' ')) return;
    table.cells_.append(trimmed({static_cast<char*>(bytes), size})) += '|';
    ++table.rows.back().fields;
    if (size > 0) table.rows.back().cells = table.rows.back().fields;
    table.starts_.push_back(table.cells_.size());
  };
  csv_parser csv{};
  csv_init(&csv, CSV_STRICT);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> owner(&csv, csv_free);
  csv_set_delim(&csv, separator);

  bool quoted = false, opened_alone = false;
  for (std::uint32_t number = 1; !text.empty(); ++number) {
    if (text.find_first_of("\r\n") == text.npos) open_line = number;
    std::string_view line = take_line(text);
    if (heading_line_ && number == heading_line_->number) {
      line.remove_prefix(heading_line_->begin);
    } else if (!quoted && is_comment(line)) {
      remarks.append(line) += '\n';
      comments_.emplace_back(number, line);
      check_limit(comments_.size(), kMaxTableRows, "row");
      continue;
    }
    // Two stray quotes would make one cell of all the rows between them.
    if (quoted && is_value(line.substr(0, line.find(separator)))) return false;
    if (!quoted) rows.push_back({static_cast<std::uint32_t>(starts_.size() - 1), 0, number});
    if (csv_parse(&csv, line.data(), line.size(), on_cell, {}, this) < line.size()) return false;
    quoted ^= std::ranges::count(line, '"') % 2;
    // So would two ditto marks, each of which is a cell of its own.
    if (const std::size_t first = line.find('"'); first != line.npos) {
      if (opened_alone && is_whole_cell(line, first, separator)) return false;
      opened_alone = quoted && is_whole_cell(line, line.rfind('"'), separator);
    }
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

// Whether its numbers could be among those below it. Numbers that head columns seldom could.
bool Table::is_like_the_next(std::size_t row) const {
  bool counts = true;
  for (std::size_t column = 1; column < rows[row].cells; ++column) {
    const double value = std::abs(value_of(cell(row, column)));
    double least = INFINITY, most = 0;
    for (std::size_t next = row + 1; next < std::min(rows.size(), row + kSampleRows); ++next) {
      least = std::fmin(least, std::abs(value_of(cell(next, column))));
      most = std::fmax(most, std::abs(value_of(cell(next, column))));
    }
    if (most >= least && !(2 * value + 1 >= least && value <= 2 * most)) return false;
    counts &= value - value_of(cell(row, 1)) == column - 1;
  }
  return !counts || rows[row].cells < 3 || value_of(cell(row, 1)) > 1;
}

bool Table::holds_values(std::size_t row) const {
  const std::size_t next = std::min(row + 1, rows.size() - 1);
  if (lower_case(cell(row, 0)) == "no" && to_number<double>(cell(next, 0))) return false;
  if (is_value(cell(row, 0))) return true;
  // A title may have a number in it too, but then the next row is not like it.
  bool alike = false;
  for (std::size_t i = 1; i < rows[row].cells; ++i)
    alike |= is_value(cell(row, i)) && is_value(cell(next, i));
  if (!alike || !is_value(cell(next, 0))) return alike;
  const bool is_headed = row > 0 && rows[row - 1].cells >= rows[row].cells && separator_ != ' ';
  const bool is_title = rows[row].cells == 2 && mentions(cell(row, 0), R"(^\D+$)");  // "Walk 3"
  return is_headed || is_broken_value(cell(row, 0)) || (!is_title && is_like_the_next(row));
}

// Where the headings are known, one unit tells the row. Elsewhere it could be theirs.
bool Table::holds_units(std::size_t row, bool is_under_headings) const {
  bool any = false, all = true;
  for (std::size_t column = 0; column < std::min<std::size_t>(rows[row].cells, kMaxTableColumns);
       ++column) {
    const std::string_view text = cell(row, column);
    if (is_value(text) || mentions(text, kTime)) return false;
    const bool fits = is_unit(text);
    // Dashes stand for no unit, but a lone one for no value.
    any |= fits && !text.empty() && (!is_broken_value(text) || (text == "-" && column > 0));
    all &= fits;
  }
  return any && (all || is_under_headings);
}

// Rows that begin with a label may lack their values. Unlike headings, they have no word for one.
std::size_t Table::first_of_its_kind(std::size_t row) const {
  const std::vector<std::size_t> numeric = columns_of_values(row);
  if (numeric.empty() || numeric.front() == 0) return row;
  const auto has_word = [&](std::size_t column) { return is_word(cell(row - 1, column)); };
  while (row > 0 && rows[row - 1].fields == rows[row].fields && !holds_units(row - 1, false) &&
         std::ranges::none_of(numeric, has_word))
    --row;
  return row;
}

void Table::take_headings() {
  const auto is_broken = [&](std::size_t row) {
    for (std::size_t column = 0; column < rows[row].cells; ++column) {
      if (!cell(row, column).empty() && !is_broken_value(cell(row, column))) return false;
    }
    return true;
  };
  const std::size_t named =
      heading_line_ ? std::ranges::find(rows, heading_line_->number, &Row::line) - rows.begin()
                    : rows.size();
  const bool is_named = named < rows.size();
  std::size_t first = is_named ? named + 1 : 0, width = 0, top = named;
  while (first < rows.size() && !holds_values(first)) ++first;
  if (first == rows.size() && first > 1 && !is_named) {
    // No two rows running have a value.
    const std::vector<std::size_t> numeric = columns_of_values(0);
    if (numeric.empty()) refuse("has words in it, but no row of numbers");
    for (first = 0; !is_value(cell(first, numeric.front()));) ++first;
  }
  if (!is_named) first = first_of_its_kind(first);
  for (std::size_t row = first; row < rows.size(); ++row)
    width = std::max<std::size_t>(width, rows[row].cells);
  if (is_named) {
    // Under the headings come only their units, or a remark.
    first = top + 1;
    const bool is_remark = first < rows.size() && width > 1 && rows[first].cells == 1 &&
                           !is_value(cell(first, 0)) && !mentions(cell(first, 0), kTime) &&
                           !is_broken(first);
    first += first < rows.size() && (is_remark || holds_units(first, true));
  } else {
    // No title or heading is the same as the row above it.
    const auto whole_row = [&](std::size_t row) { return cell(row, 0, kMaxTableColumns); };
    const std::size_t values = first;
    while (first > 1 && whole_row(first - 2) == whole_row(values - 1)) --first;
    if (first < values) --first;
    while (first > 0 && is_broken(first - 1)) --first;
    for (std::size_t row = first; row < values; ++row)
      width = std::max<std::size_t>(width, rows[row].cells);
    const bool has_units =
        first > 1 && holds_units(first - 1, false) && (rows[first - 2].cells > 1 || width == 1);
    top = first - (has_units ? 2 : 1);
  }
  const bool headed =
      is_named || (first > 0 && (separator_ == ' ' ? rows[top].cells == width
                                                   : rows[top].cells > 1 || width == 1));
  const bool has_units = headed && top + 2 == first && rows[top + 1].cells > 1;
  for (std::size_t row = 0; row < first; ++row) {
    if (!headed || (row != top && (row < top || !has_units)))
      remarks.append(cell(row, 0, kMaxTableColumns)) += '\n';
  }
  const auto widest = std::ranges::find(rows.begin() + first, rows.end(), width, &Row::cells);
  if (headed || widest != rows.end()) full_fields_ = headed ? rows[top].fields : widest->fields;
  if (headed) {
    headings_at_ = rows[top].line;
    std::erase_if(comments_, [&](const auto& comment) { return comment.first < rows[top].line; });
  }
  if (!is_named && first < rows.size())
    doubtful_titles_.assign(rows.begin(),
                            rows.begin() + static_cast<std::ptrdiff_t>(headed ? top : first));
  headings.resize(headed ? rows[top].cells : width);
  units_.resize(headings.size());
  for (std::size_t column = 0; column < headings.size(); ++column) {
    if (headed) headings[column] = cell(top, column);
    if (has_units) units_[column] = cell(top + 1, column);
    std::size_t row = first;
    while (row < rows.size() && cell(row, column).empty()) ++row;
    if (row < rows.size() || !headings[column].empty()) unread.push_back(column);
  }
  rows.erase(rows.begin(), rows.begin() + static_cast<std::ptrdiff_t>(first));
}

void Table::raise_first_row() {
  for (std::size_t column = 0; column < headings.size(); ++column)
    headings[column] = cell(0, column);
  rows.erase(rows.begin());
}

void Table::flatten(bool with_all_empty_cells) {
  const std::vector<Row> grid = std::exchange(rows, {});
  // A separator may end each row, and adds no cell.
  const std::uint64_t width =
      with_all_empty_cells ? std::ranges::max(grid, {}, &Row::cells).cells : 0;
  const auto is_empty = [&](std::size_t at) {
    return at + 1 < starts_.size() && starts_[at + 1] == starts_[at] + 1;
  };
  for (std::size_t row = 0; row < grid.size(); ++row) {
    std::uint32_t begin = grid[row].begin;
    std::uint32_t end = begin + grid[row].cells;
    const bool is_last = row + 1 == grid.size();
    const std::uint64_t lines = 1 + (is_last ? empty_at_end : grid[row + 1].empty_before);
    while (end - begin < lines * width && is_empty(end) && (is_last || end < grid[row + 1].begin))
      ++end;
    const bool is_padded_above =
        row == 0 && grid[0].empty_before * width > 0 && begin > 0 && is_empty(begin - 1);
    if (is_padded_above || (is_last && end > begin + grid[row].cells)) {
      refuse(
          "has empty cells above or after all its flags, which may be padding. Delete them, or "
          "write their flags");
    }
    check_limit(rows.size() + end - begin, kMaxTracePackets, "packet");
    for (; begin < end; ++begin) rows.push_back({begin, 1, grid[row].line});
  }
  left_out.clear();
  empty_at_end = 0;
  headings = {""};
  unread.clear();
}

bool Table::may_hide_headings() const {
  for (std::string_view rest = remarks; !rest.empty() && headings.size() > 1;) {
    const std::string_view line = take_line(rest);
    // A comment is kept as it was written, and a title by its cells.
    const char separator = line.starts_with('#') ? separator_ : '|';
    if (std::ranges::count(line, separator) + 1 >= std::ssize(headings)) return true;
  }
  return false;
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
  const bool is_decimal =
      text.size() > 4 && text.end()[-4] == decimal_mark_ && std::isfinite(number);
  const bool grouped = text.size() > 4 && text.end()[-4] < '0' && !is_decimal &&
                       mentions(text, R"(^-?[1-9]\d{0,2}(\W+\d{3})+$)");
  const bool fits = std::abs(number) <= 0x1p53 && (number >= 0 || may_be_negative);
  if (fits && !grouped && std::trunc(number) == number) return std::llround(number);
  if (text == "null") refuse("is null, so nothing was counted; iperf3 counts with -R", row);
  const char* kind = grouped ? " must have no thousands separator: " : " is no whole number: ";
  refuse(describe(column) + kind + in_quotes(text), row);
}

std::vector<double> Table::numbers(std::size_t column) const {
  return each_of(rows, [&](const Row& row) { return value_of(cell(row, column)); });
}

std::vector<double> Table::steps(std::size_t column) const {
  std::vector<double> steps = numbers(column);
  std::adjacent_difference(steps.begin(), steps.end(), steps.begin());
  return {steps.begin() + !steps.empty(), steps.end()};
}

std::map<std::string_view, std::size_t> Table::tally(std::size_t column, std::size_t most) const {
  std::map<std::string_view, std::size_t> counts;
  for (std::size_t row = 0; row < rows.size() && counts.size() <= most; ++row)
    ++counts[cell(row, column)];
  return counts;
}

double Table::turns(std::size_t column, std::size_t lag) const {
  double turns = 0;
  for (std::size_t row = lag; row < rows.size(); ++row)
    turns +=
        cell(row, column) == cell(row - lag, column) && cell(row, column) != cell(row - 1, column);
  return turns / rows.size();
}

bool Table::rises(std::size_t column, std::size_t lag) const {
  const auto [up, down] = rises_and_falls(numbers(column), lag);
  return up - 4 * down > 1;
}

std::optional<std::size_t> Table::find(std::string_view name) const {
  const auto is_named = [&](std::string_view heading) { return is_same_name(heading, name); };
  const auto named = std::ranges::count_if(headings, is_named);
  if (named == 1) return std::ranges::find_if(headings, is_named) - headings.begin();
  const auto number = to_number<std::size_t>(name.substr(name.starts_with('#')));
  if (named == 0 && number > 0 && number <= headings.size()) return *number - 1;
  return std::nullopt;
}

std::string Table::name_of(std::size_t column) const {
  const std::string number = std::to_string(column + 1);
  return find(number) == column ? number : by_number(number);
}

std::string Table::key_of(std::size_t column) const {
  return name_of(column).starts_with('#') ? in_quotes(name_of(column)) : name_of(column);
}

std::string Table::label(std::size_t column) const {
  return in_words(headings[column] + " " + units_[column]);
}

bool Table::repeats_heading_or_unit(const Row& row, std::size_t column) const {
  const std::string_view text = cell(row, column);
  return (text == headings[column] || text == units_[column]) && is_word(text);
}

std::size_t Table::read_once(std::string_view name) {
  const std::size_t column = read(name);
  if (std::ranges::count(quantities_, column) > 0)
    ask(describe(column) + " would be read twice", "Name each column once, by its heading.");
  quantities_.push_back(column);
  return column;
}

std::size_t Table::read(std::string_view name) {
  const std::optional<std::size_t> column = find(name);
  if (!column && !is_value(name) && !is_headed() &&
      lower_case(remarks).find(lower_case(name)) != std::string::npos)
    ask(in_quotes(name) + " stands in a row that has not one cell for each column",
        "Give its number.");
  if (!column) ask(in_quotes(name) + " must name one column", "Give its heading, or its number.");
  if (!rows.empty()) {
    check_widths(*column, !is_same_name(headings[*column], name));
    check_blanks(*column);
    check_titles(*column);
    check_comments(*column);
  }
  std::erase(unread, *column);
  check_limit(unread.size(), kMaxTableColumns, "column");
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
    auto values = tally(column, kFewValues);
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
  if (row) refuse_line(rows[*row].line, cause);
  throw BadInput(file + ": " + cause);
}

void Table::refuse_line(std::uint32_t line, const std::string& cause) const {
  throw BadInput(fmt::format("{}, line {}: {}", file, line, cause));
}

void Table::ask(const std::string& cause, const std::string& remedy) const {
  std::string text = cause + ".";
  for (std::size_t i = 0; i < std::min(rows.size(), kRowsShown); ++i)
    text += fmt::format("\n  line {}: {}", rows[i].line, in_quotes(cell(i, 0, kMaxTableColumns)));
  refuse(text + survey() + "\n" + remedy);
}

}  // namespace layercast::inline scenario
