#include "results/export/csv.h"

namespace layercast::inline results {

std::string csv_text(std::string_view text) {
  constexpr std::string_view kFormulaStarts = "=+-@\t\r";
  const std::size_t first = text.find_first_not_of(' ');
  const bool formula = first != text.npos && kFormulaStarts.find(text[first]) != text.npos;
  std::string cell = formula ? "'" : "";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  // Spreadsheets in many countries also split at semicolons.
  return text.find_first_of(",;\"\t\r\n") == text.npos ? cell : '"' + cell + '"';
}

}  // namespace layercast::inline results
