#include "core/scenario/tables/marks.h"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <unordered_map>

#include "core/scenario/tables/clock.h"
#include "core/scenario/tables/left_out.h"

namespace layercast::inline scenario {
namespace {

// What has a few values by its nature, or stays at one while the walker stands.
constexpr const char* kSettings =
    "len|size|bytes|ttl|mcs|cqi|chan|freq|cell|pci|port|type|layer|rate|speed|veloc|dist|odom|"
    "itude|"
    "^(lat|lon|lng|alt)$";

// Also true and false, and one with a short unit. NaN for other text.
double number_in(std::string_view cell) {
  constexpr std::size_t kLongestUnit = 4;
  if (const double value = value_of(cell); std::isfinite(value)) return value;
  const std::size_t unit = cell.find_first_not_of("0123456789.,+-");
  const bool has_unit = unit != cell.npos && cell.size() - unit <= kLongestUnit &&
                        cell.find_first_of("0123456789", unit) == cell.npos;
  return has_unit ? value_of(cell.substr(0, unit)) : NAN;
}

// Of text that is no number. Each word is a kind of its own, and so is an empty cell.
std::string kind_of(std::string_view cell) {
  if (cell.find_first_of("0123456789") == cell.npos) return lower_case(cell);
  const bool is_sentence =
      std::isalpha(static_cast<unsigned char>(cell.front())) != 0 && cell.find(' ') != cell.npos;
  return is_sentence ? "1 sentence" : "1 code";
}

// How many of these sorted numbers come before the measurements that the rest are. They lie close
// together and far from the rest, or pile up beyond its tail, or are customary marks that come too
// often.
template <typename Iterator>
std::size_t count_of_outliers(Iterator begin, Iterator end) {
  constexpr double kFar = 3;
  constexpr std::ptrdiff_t kLeastCrowd = 5;
  const auto after = [end](Iterator at) {
    return std::find_if(at, end, [at](double number) { return number != *at; });
  };
  bool are_customary = true;
  for (Iterator edge = begin, rest = after(edge); rest != end; edge = rest, rest = after(rest)) {
    const Iterator next = after(rest);
    const double width = std::abs(*edge - *begin);
    const double gap = std::abs(*rest - *edge);
    const double spread = std::abs(*(end - 1) - *rest);
    const bool piles_up = rest - edge > kFar * (next - rest);
    const bool is_crowd = rest - begin >= kLeastCrowd;
    are_customary &= *edge == 0 || *edge == -1 || *edge == -2;
    bool is_apart = false;
    if (are_customary) {
      is_apart = piles_up || (next == end ? edge == begin : gap > kFar * std::abs(*next - *rest));
    } else if ((edge == begin || is_crowd) && kFar * width < std::min(spread, gap)) {
      is_apart = gap > kFar * spread ||
                 (is_crowd && piles_up && kFar * gap > spread && rest - begin < end - rest);
    }
    if (is_apart) return static_cast<std::size_t>(rest - begin);
  }
  return 0;
}

// By the cells as they are written, whatever they mean: all but the commonest of a few, or those
// of the one that many more rows have than any other.
std::size_t rows_with_a_code(const Table& table, std::size_t column) {
  constexpr std::size_t kFew = 8;
  constexpr std::size_t kLeastPile = 5;
  std::unordered_map<std::string_view, std::size_t> counts;
  for (std::size_t row = 0; row < table.rows.size(); ++row) ++counts[table.cell(row, column)];
  std::size_t most = 0;
  std::size_t second = 0;
  for (const auto& [cell, count] : counts) {
    second = std::max(second, std::min(most, count));
    most = std::max(most, count);
  }
  const std::size_t others = table.rows.size() - most;
  // A seated phone's level has few values too, but a floor under a level piles up.
  if (counts.size() <= kFew && mentions(table.headings[column], "rssi|rsr[pq]|si?nr|lev|dbm|power"))
    return 0;
  if (counts.size() <= kFew) return 2 * counts.size() < table.rows.size() ? others : 0;
  return most >= kLeastPile && most > 3 * second ? std::min(most, others) : 0;
}

std::size_t rows_without_a_time(const Table& table, std::size_t column) {
  std::size_t rows = 0;
  bool has_begun = false;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const double time = value_of(table.cell(row, column));
    has_begun |= time > 0;
    rows += !(time > 0) && (has_begun || time != 0);
  }
  return rows;
}

}  // namespace

void refuse_marks(const Table& table, std::size_t column, std::span<const std::uint8_t> lost) {
  const std::size_t missing = std::ranges::count(lost, 1);
  std::size_t gaps = 0;
  for (std::size_t packet = 1; packet < lost.size(); ++packet)
    gaps += lost[packet] > lost[packet - 1];
  // The packets of a frame share these, so those of a key frame pile up.
  if (mentions(table.headings[column], R"(^(rtp.?(timestamp|ts)|pts|dts)$)") &&
      rows_without_a_time(table, column) == 0)
    return;
  std::vector<double> numbers;
  std::map<std::string, std::size_t> kinds;
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    if (const double number = number_in(cell); std::isfinite(number)) {
      numbers.push_back(number);
    } else {
      ++kinds[kind_of(cell)];
    }
  }
  std::ranges::sort(numbers);
  const bool are_flags = kinds.empty() && std::ranges::all_of(numbers, [](double number) {
                           return number == 0 || number == 1;
                         });
  const std::string& heading = table.headings[column];
  std::size_t lowest = 0;
  std::size_t highest = 0;
  // A walker who stands still has a speed of 0, and a packed time falls far at midnight.
  const bool is_clock = is_named_as_time(table, column) && table.rises(column) &&
                        rows_without_a_time(table, column) <= 1;
  if (!numbers.empty() && !is_clock &&
      (numbers.front() < 0 || !mentions(heading, "speed|veloc|dist|odom"))) {
    lowest = count_of_outliers(numbers.begin(), numbers.end());
    highest = count_of_outliers(numbers.rbegin(), numbers.rend());
  }
  std::size_t commonest = std::max({lowest, highest, numbers.size() - lowest - highest});
  for (const auto& [kind, count] : kinds) commonest = std::max(commonest, count);
  std::size_t apart = table.rows.size() - commonest;
  // Any code may be a mark where the numbers show no loss at all, or the heading speaks of one.
  const bool is_a_status = mentions(
      in_words(heading), R"(\b(los[st]|rx$|received|ok|stat(us|e)?|crc|err(or|no)?|drop(ped)?|)"
                         R"(fail(ed|ure)?|success|valid|result|outcome|fate)\b)");
  const bool is_a_setting = mentions(heading, kSettings) && numbers.size() == table.rows.size();
  if ((missing == 0 || is_a_status) && !is_a_setting)
    apart = std::max(apart, rows_with_a_code(table, column));

  // A flag may say many things. Its heading may tell, or else so many numbers are missing that lost
  // packets plainly have no rows. A first row often lacks what takes two packets to measure.
  constexpr std::size_t kNegligible = 20;
  constexpr auto kHarmless = R"(^((is|was|rx|rtp|wlan(\.fc)?|tcp\.analysis|mac|video)[ .])?)"
                             R"((marker|m|retr(y|ie[sd]|ans\w*|x)|dup\w*|key[ -]?(frame)?))"
                             R"(( (bit|flag|pkt|packet))?\W*$)";
  if (are_flags && mentions(in_words(heading), kHarmless)) return;
  // So may an odd measurement, where gap after gap shows the same.
  constexpr std::size_t kManyGaps = 8;
  const bool is_suspect =
      are_flags ? mentions(heading, "los[st]|rec|rx|ok|stat|crc|err|drop|fail|succ|valid")
                : !kinds.empty() || gaps < kManyGaps || is_a_status ||
                      mentions(heading, "rtt|delay|latency|time");
  if (apart > 1 && (is_suspect ? kNegligible : 1) * apart > missing) {
    table.ask(
        table.describe(column) + " may mark lost packets",
        fmt::format(
            R"(Keep the arrivals with where = {{ HEADING = "VALUE" }}, leave a mark out with "!VALUE",)"
            "\n"
            R"(or keep all with where = {{ {} = "!none" }} (--where).)",
            column + 1));
  }
}

void refuse_marks(const Table& table, std::size_t column, std::span<const RowCounts> rows) {
  std::unordered_map<std::string_view, bool> is_mark;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    if (rows[row].sent <= 0 || rows[row].lost > 0 || is_value(cell)) continue;
    if (!is_mark.contains(cell)) is_mark[cell] = speaks_of_failure(cell);
    if (!is_mark[cell]) continue;
    table.refuse(
        fmt::format("{} says {}, but the row counts no loss. Write its packets as lost, or if they "
                    R"(arrived, add where = {{ {} = "!none" }} (--where))",
                    table.describe(column), in_quotes(cell), column + 1),
        row);
  }
}

}  // namespace layercast::inline scenario
