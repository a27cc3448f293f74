#include "results/export/csv.h"

namespace layercast::inline results {
namespace {

// A spreadsheet that splits at one of these takes no notice of quotes that began in mid-cell.
constexpr std::string_view kSeparators = ",;\t\r\n";

bool starts_formula(std::string_view text) {
  constexpr std::string_view kSigns = "=+-@\t\r";
  const std::size_t first = text.find_first_not_of(" \"");
  return first != text.npos && kSigns.find(text[first]) != text.npos;
}

}  // namespace

std::string csv_text(std::string_view text) {
  std::string cell;
  for (std::size_t at = 0; at < text.size(); ++at) {
    // Whoever splits at commas honours our quotes.
    const bool may_begin_cell = at == 0 || kSeparators.find(text[at - 1], 1) != text.npos;
    if (may_begin_cell && starts_formula(text.substr(at))) cell += '\'';
    cell.append(text[at] == '"' ? 2 : 1, text[at]);
  }
  const bool is_plain = text.find_first_of(kSeparators) == text.npos && text.find('"') == text.npos;
  return is_plain ? cell : '"' + cell + '"';
}

}  // namespace layercast::inline results
