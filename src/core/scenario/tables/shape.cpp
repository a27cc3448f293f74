// Holds every line of a table against the shape of its rows, so that none is misread or dropped.

#include "core/base/error.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

std::vector<std::size_t> Table::columns_of_values(std::size_t first) const {
  std::vector<std::int64_t> lead;
  for (const Row& row :
       std::span(rows).subspan(first, std::min(rows.size() - first, kSampleRows))) {
    const bool is_odd = row.fields != headings.size() && row.fields != full_fields_;
    if (is_odd && !headings.empty()) continue;
    lead.resize(std::max<std::size_t>(lead.size(), row.cells));
    for (std::size_t at = 0; at < row.cells; ++at)
      lead[at] += is_value(cell(row, at)) ? 1 : is_word(cell(row, at)) ? -1 : 0;
  }
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < lead.size(); ++column) {
    if (lead[column] > 0) columns.push_back(column);
  }
  return columns;
}

bool Table::numbers_its_rows() const {
  const auto is_out_of_step = [&](const Row& before, const Row& row) {
    return before.fields != row.fields && value_of(cell(row, 0)) != value_of(cell(before, 0)) + 1;
  };
  return std::ranges::adjacent_find(rows, is_out_of_step) == rows.end();
}

void Table::check_widths(std::size_t column, bool is_by_number) const {
  const std::size_t width = headings.size();
  const std::vector<std::size_t> numeric = columns_of_values(0);
  const bool are_alike =
      std::ranges::adjacent_find(rows, std::not_equal_to(), &Row::fields) == rows.end();
  const bool first_stays = !takes_any_number || (column > 0 && numbers_its_rows());
  const auto fits = [&](const Row& row) {
    if (separator_ == ' ' || row.cells > width) return row.cells == width;
    if (row.fields == width || row.fields == full_fields_) return true;
    if (column == 0 && !takes_any_number) return true;
    // Then it is the headings that may be out of place.
    if (are_alike) return is_by_number;
    // No number has moved if each is in its column, or if there is none but the row's own.
    const auto has_value = [&](std::size_t at) { return is_value(cell(row, at)); };
    std::size_t values = 0;
    for (std::size_t at = 1; at < row.cells; ++at) values += has_value(at);
    return (values == 0 && (!has_value(0) || first_stays)) ||
           (values + has_value(0) == numeric.size() && std::ranges::all_of(numeric, has_value));
  };
  const auto odd = std::ranges::find_if_not(rows, fits);
  if (odd == rows.end()) return;
  // Without headings, it may be the widest row that is wrong.
  const auto like_it = std::ranges::count(rows, odd->fields, &Row::fields);
  if (!is_headed() && 2 * like_it > std::ssize(rows)) {
    const auto wide = std::ranges::max_element(rows, {}, &Row::cells);
    refuse_line(wide->line, fmt::format("has {} cells, and most rows {}", width, odd->cells));
  }
  const bool number_settles = are_alike && separator_ != ' ' && odd->cells <= width;
  std::string_view cure;
  if (number_settles) cure = ". Give each cell a heading, or the column by its number";
  if (separator_ == ',' && odd->cells > width)
    cure = ". If a comma is a decimal mark or part of a name, put that cell in quotes";
  refuse(fmt::format("has {} cells for {} columns{}", odd->cells > width ? odd->cells : odd->fields,
                     width, cure),
         odd - rows.begin());
}

void Table::check_titles(std::size_t column) const {
  for (const Row& title : doubtful_titles_) {
    const bool begins_otherwise = is_value(cell(0, 0)) && is_word(cell(title, 0));
    if (title.fields != rows.front().fields || begins_otherwise || !is_value(cell(title, column)))
      continue;
    refuse_line(title.line, fmt::format("may be a title, or a row with a value in {}. Name that "
                                        "column by its heading, or begin a title with \"# \"",
                                        describe(column)));
  }
}

void Table::check_comments(std::size_t column) const {
  const std::vector<std::size_t> numeric = columns_of_values(0);
  const auto is_heading = [&](std::string_view text) { return !is_value(text) && find(text); };
  for (const auto& [line, text] : comments_) {
    const std::vector<std::string_view> cells = cells_of(text, separator_);
    const auto is_in_place = [&](std::size_t at) { return at == 0 || !is_word(cells[at]); };
    // A spreadsheet fills a cell with marks if its number does not fit.
    const bool is_prose = mentions(text, "^#+ +[a-z]");
    const bool is_row = cells.size() == 1 ? (headings_at_ > 0 || line > rows.front().line) &&
                                                mentions(text, "^###+$")
                                          : std::ranges::any_of(cells, is_value) && !is_prose;
    const bool has_its_value = !is_prose && column < cells.size() && is_value(cells[column]) &&
                               cells.size() <= headings.size();
    if (has_its_value || (is_row && cells.size() == rows.front().fields &&
                          std::ranges::all_of(numeric, [&](auto at) {
                            return at >= cells.size() || is_in_place(at);
                          }))) {
      refuse_line(line,
                  "may be a comment, or a row. Remove it, or if it is a row, put its first cell in "
                  "quotes");
    }
    const auto names = cells_of(std::string_view(text).substr(1), separator_);
    if (names.size() != headings.size() || find(names[column]) == column) continue;
    if ((separator_ == ' ' && std::ranges::all_of(names, is_heading)) ||
        (std::ranges::any_of(names, is_heading) && line > rows.front().line))
      refuse_line(line, "gives the columns other headings. Give all rows the same columns");
  }
}

void Table::check_last_line(std::span<const std::size_t> columns) const {
  if (rows.size() < 2 || rows.back().line != open_line) return;
  const std::size_t last = rows.size() - 1, column = rows.back().cells - 1;
  if (std::ranges::count(columns, column) == 0) return;
  const std::string_view own = cell(last, column), above = cell(last - 1, column);
  const auto fell_too = [&](std::size_t other) {
    return other != column && 2 * value_of(cell(last, other)) < value_of(cell(last - 1, other));
  };
  if (own == "0" || above.size() <= own.size() || std::ranges::any_of(columns, fell_too) ||
      2 * value_of(own) > value_of(above))
    return;
  refuse("has no line break, and may have been cut off in " + in_quotes(own) +
             ". Remove the line, or if it is whole, end it with a line break",
         last);
}

}  // namespace layercast::inline scenario
