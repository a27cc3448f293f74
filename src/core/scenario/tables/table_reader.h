#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace layercast::inline scenario {

// Such as 1200, 1200.0 or 1.2e3. Nothing for 1.200 or 1,200, whose meaning depends on the country.
std::optional<std::uint64_t> to_whole(std::string_view cell);

// Reads rows of numbers as spreadsheets and loggers save them. Cells are parted by semicolons,
// tabs, commas or spaces, and may be in quotes. It passes over a byte-order mark, empty rows,
// lines that start with #, and the words above the first row of numbers.
class TableReader {
 public:
  // Stands on the first row of numbers, if there is one. The text must outlive the reader, and
  // `file` is its name in messages. Throws BadInput unless it is plain text.
  TableReader(std::string_view text, std::string file);

  // The last row of words, if it has a cell for each column. In lower case.
  const std::vector<std::string>& header() const { return header_; }

  bool done() const { return cells_.empty(); }
  void next();

  std::span<const std::string_view> cells() const { return cells_; }

  // Throws BadInput unless the row is as wide as the first, and this cell a whole number.
  std::uint64_t whole(std::size_t column) const;

  // Throws BadInput that names the file, and the line unless the rows are done.
  [[noreturn]] void refuse(const std::string& cause) const;

 private:
  void split(std::string_view line);
  bool on_numbers(std::size_t words_above) const;

  std::string_view rest_;
  std::string file_;
  std::size_t line_ = 0;
  std::size_t columns_ = 0;
  std::vector<std::string_view> cells_;
  std::vector<std::string> header_;
};

}  // namespace layercast::inline scenario
