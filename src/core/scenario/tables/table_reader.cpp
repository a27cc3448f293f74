#include "core/scenario/tables/table_reader.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>

#include "core/base/error.h"
#include "core/base/files.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::size_t kNone = std::string_view::npos;

std::size_t find_outside_quotes(std::string_view text, char wanted) {
  bool quoted = false;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '"') quoted = !quoted;
    if (text[i] == wanted && !quoted) return i;
  }
  return kNone;
}

// Commas come late, since a file with another separator may have them in its numbers.
char separator_of(std::string_view line) {
  for (const char separator : {';', '\t', '|', ','}) {
    if (find_outside_quotes(line, separator) != kNone) return separator;
  }
  return ' ';
}

std::string_view unquoted(std::string_view cell) {
  cell = trimmed(cell);
  if (cell.size() < 2 || cell.front() != '"' || cell.back() != '"') return cell;
  return trimmed(cell.substr(1, cell.size() - 2));
}

bool looks_like_number(std::string_view cell) {
  double number = 0;
  const char* end = std::from_chars(cell.data(), cell.data() + cell.size(), number).ptr;
  return end != cell.data() && cell.find_first_not_of("0123456789., ", end - cell.data()) == kNone;
}

// A spreadsheet's #N/A or #REF! is a broken value, and no comment.
bool is_comment(std::string_view line) {
  return line.starts_with('#') && (line.size() == 1 || line[1] < 'A' || line[1] > 'Z');
}

std::string lower_case(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower)
    letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return lower;
}

}  // namespace

std::optional<std::uint64_t> to_whole(std::string_view cell) {
  if (const auto digits_alone = to_number<std::uint64_t>(cell)) return digits_alone;
  // Three digits after the last point or comma could be thousands.
  const std::size_t mark = cell.find_last_of(".,");
  if (mark != kNone && cell.size() - mark == 4 && cell.find_first_of("eE") == kNone)
    return std::nullopt;
  std::string decimal(cell);
  std::ranges::replace(decimal, ',', '.');
  const std::optional<double> number = to_number<double>(decimal);
  if (!number || *number < 0 || *number > 0x1p53 || std::fmod(*number, 1) != 0) return std::nullopt;
  return static_cast<std::uint64_t>(*number);
}

TableReader::TableReader(std::string_view text, std::string file)
    : rest_(without_byte_order_mark(text)), file_(std::move(file)) {
  if (text.find('\0') != kNone) refuse("is not plain text; save it as CSV in UTF-8");
  std::vector<std::string_view> words;
  for (next(); !done() && !on_numbers(words.size()); next()) words = cells_;
  if (done() && !words.empty()) refuse("has words in it, but no row of numbers");
  columns_ = cells_.size();
  if (words.size() == columns_)
    std::ranges::transform(words, std::back_inserter(header_), lower_case);
}

void TableReader::next() {
  cells_.clear();
  while (cells_.empty() && !rest_.empty()) {
    const std::size_t length =
        std::ranges::find_if(rest_, [](char letter) { return letter == '\n' || letter == '\r'; }) -
        rest_.begin();
    const std::string_view line = trimmed(rest_.substr(0, length));
    rest_.remove_prefix(length);
    rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, rest_.size()));
    ++line_;
    if (!is_comment(line)) split(line);
  }
}

void TableReader::split(std::string_view line) {
  const char separator = separator_of(line);
  for (std::size_t end = 0; end != kNone; line = trimmed(line.substr(end + 1))) {
    end = find_outside_quotes(line, separator);
    cells_.push_back(unquoted(line.substr(0, end)));
  }
  while (!cells_.empty() && cells_.back().empty()) cells_.pop_back();
}

// Right below a header, one number is enough, so that a broken first row is not passed over.
bool TableReader::on_numbers(std::size_t words_above) const {
  const std::size_t numbers = std::ranges::count_if(cells_, looks_like_number);
  return looks_like_number(cells_.front()) || 2 * numbers > cells_.size() ||
         (numbers > 0 && cells_.size() == words_above);
}

std::uint64_t TableReader::whole(std::size_t column) const {
  if (cells_.size() != columns_) {
    refuse("has " + counted(cells_.size(), "value") + ", but the first row of numbers has " +
           std::to_string(columns_));
  }
  const std::optional<std::uint64_t> number = to_whole(cells_[column]);
  if (!number) {
    refuse("column " + std::to_string(column + 1) +
           " must be a whole number without thousands separators, not " +
           in_quotes(cells_[column]));
  }
  return *number;
}

void TableReader::refuse(const std::string& cause) const {
  throw BadInput(file_ + (done() ? "" : ", line " + std::to_string(line_)) + ": " + cause);
}

}  // namespace layercast::inline scenario
