// Tables as spreadsheets and loggers save them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace layercast::inline scenario {

// Such as 1200, 1200.0 or 1.2e3. Nothing for 1.200 or 1,200, whose meaning depends on the country.
std::optional<std::uint64_t> to_whole(std::string_view cell);

// 1 or true, 0 or false.
std::optional<bool> to_flag(std::string_view cell);

using Columns = std::vector<std::size_t>;

// The rows of values in a file, and the headings above them. One separator holds for the whole
// file: a semicolon, tab, bar, comma or blanks. Empty cells keep their place. A byte-order mark,
// empty rows, comments, titles and brackets around the whole are passed over.
class Table {
 public:
  // `file` is its name in messages. Everything here refuses by throwing BadInput.
  Table(std::string text, std::string file);

  const std::string& file() const { return file_; }
  std::size_t rows() const { return rows_.size(); }
  std::size_t width() const { return width_; }
  std::size_t cells_in(std::size_t row) const { return rows_[row].end - rows_[row].begin; }
  // Empty past the row's end.
  std::string_view cell(std::size_t row, std::size_t column) const;
  // Refuses any other value, and a row whose cells may have slipped into the wrong columns.
  std::uint64_t whole(std::size_t row, std::size_t column) const;
  void check_width(std::size_t row) const;

  bool has_headings() const { return !headings_.empty(); }
  std::string_view heading(std::size_t column) const;
  Columns columns_where(const std::function<bool(std::size_t column)>& test) const;
  // How many of the column's cells pass.
  std::size_t count(std::size_t column, const std::function<bool(std::string_view)>& test) const;
  // Such as `column 2` or `columns 1 ("seq"), 2 ("rssi")`.
  std::string describe(const Columns& columns) const;
  std::string describe() const {
    return describe(columns_where([](auto) { return true; }));
  }

  void check_limit(std::uint64_t count, std::uint64_t limit, std::string_view noun) const;
  [[noreturn]] void refuse(const std::string& cause) const;
  [[noreturn]] void refuse(std::size_t row, const std::string& cause) const;

 private:
  struct Row {
    std::uint32_t begin, end;  // In cell_starts_.
    std::uint32_t line;
  };

  Table(std::string text, char separator) : text_(std::move(text)), separator_(separator) {}
  static char separator_of(std::string_view text);
  // Returns the line of a quote that is never closed, or 0.
  std::uint32_t split();
  bool starts_the_values(std::size_t row) const;
  void take_headings(std::size_t rows_above);

  std::string text_;  // split() leaves only the cells, end to end.
  std::string file_;
  char separator_;
  std::vector<std::uint32_t> cell_starts_{0};
  std::vector<Row> rows_;
  std::vector<std::string> headings_;
  std::size_t width_ = 0;
};

}  // namespace layercast::inline scenario
