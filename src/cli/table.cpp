#include "cli/table.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/scenario/wording.h"

namespace layercast::inline cli {
namespace {

std::size_t characters_in(const std::string& text) {
  return text.size() - std::ranges::count_if(text, continues_character);
}

}  // namespace

void print_table(const std::vector<Row>& rows, std::size_t text_columns) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], characters_in(row[column]));
    }
  }
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      const std::string padding(widths[column] - characters_in(row[column]), ' ');
      line += column < text_columns ? row[column] + padding : padding + row[column];
      line += "  ";
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

}  // namespace layercast::inline cli
