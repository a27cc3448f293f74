// Where lost packets have rows too, some column sets those rows apart.
#include <cctype>
#include <unordered_set>

#include "core/scenario/tables/clock.h"
#include "core/scenario/tables/left_out.h"
#include "core/scenario/tables/written_times.h"

namespace layercast::inline scenario {
namespace {

// What has a few values by its nature, or stays at one while the walker stands.
constexpr const char* kSettings =
    "len|size|bytes|ttl|mcs|cqi|chan|freq|cell|pci|port|type|layer|rate|speed|veloc|dist|odom|"
    "itude|antenna|noise|^(lat|lon|lng|alt)$";
constexpr auto kDamage = R"(fcs|crc|checksum|corrupt|damag|malform|\b(bad|tei)\b)";

// Also true and false, a time, and a number with a unit. NaN for other text.
double number_in(std::string_view cell) {
  if (const double value = value_of(cell); std::isfinite(value)) return value;
  return cell.find_first_of("0123456789-") == 0 ? time_in(cell) : NAN;
}

// Of text that is no number. Each word is a kind of its own, and so is an empty cell.
std::string kind_of(std::string_view cell) {
  if (cell.find_first_of("0123456789") == cell.npos) return lower_case(cell);
  return isalpha(cell.front() & 0xff) && cell.find(' ') != cell.npos ? "1 sentence" : "1 code";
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
    const double width = std::abs(*edge - *begin), gap = std::abs(*rest - *edge);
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
// of the one that many more rows have than any other. Unless it `is_suspect` already, the column
// must behave as a mark does: it has two cells or one usual one, and keeps coming back to them. A
// setting moves on, and a measurement spreads.
std::size_t rows_with_a_code(const Table& table, std::size_t column, bool is_suspect) {
  constexpr std::size_t kFew = 8, kLeastPile = 5;
  const auto counts = table.tally(column, is_suspect ? -1 : 256);
  std::size_t most = 0, second = 0, changes = 0;
  for (const auto& [cell, count] : counts)
    std::tie(second, most) = std::minmax({most, std::max(second, count)});
  for (std::size_t row = 1; row < table.rows.size(); ++row)
    changes += table.cell(row, column) != table.cell(row - 1, column);
  const std::size_t others = table.rows.size() - most;
  if (!is_suspect && (changes < counts.size() || (counts.size() > 2 && most < 2 * others)))
    return 0;
  // A seated phone's level has few values too, but a floor under a level piles up.
  if (counts.size() <= kFew && mentions(table.headings[column], "rssi|rsr[pq]|si?nr|lev|dbm|power"))
    return 0;
  if (counts.size() <= kFew) return 2 * counts.size() < table.rows.size() ? others : 0;
  return most >= kLeastPile && most > 3 * second ? std::min(most, others) : 0;
}

// Those of 0 before the first time are none of them.
std::size_t rows_without_a_time(const Table& table, std::size_t column) {
  std::size_t rows = 0;
  bool has_begun = false;
  for (const Table::Row& row : table.rows) {
    const double time = number_in(table.cell(row, column));
    has_begun |= time > 0;
    rows += !(time > 0) && (has_begun || time != 0);
  }
  return rows;
}

}  // namespace

void refuse_marks(const Table& table, std::size_t column, std::span<const std::uint8_t> lost) {
  const std::string& heading = table.headings[column];
  // The packets of a frame share these, so those of a key frame pile up.
  if (mentions(heading, R"(^(rtp.?(timestamp|ts)|pts|dts)$)") &&
      rows_without_a_time(table, column) == 0)
    return;
  constexpr auto kHarmless =
      R"(^((is|was|rx|rtp|wlan(\.fc)?|tcp\.analysis|mac|video|radiotap(\.flags)?)[ .])?)"
      R"((marker|m|retr(y|ie[sd]|ans\w*|x)|dup\w*|key[ -]?(frame)?|more ?data|pwrmgt|short ?gi|antenna))"
      R"(( (bit|flag|pkt|packet))?\W*$)";
  if (mentions(in_words(heading), kHarmless) && table.tally(column, 2).size() <= 2) return;
  std::vector<double> numbers;
  std::map<std::string, std::size_t> kinds;
  std::vector<std::string_view> cells;
  for (const Table::Row& row : table.rows) {
    const std::string_view cell = cells.emplace_back(table.cell(row, column));
    if (const double number = number_in(cell); std::isfinite(number)) {
      numbers.push_back(number);
    } else {
      ++kinds[kind_of(cell)];
    }
  }
  std::ranges::sort(numbers);
  std::size_t lowest = 0, highest = 0;
  // A walker who stands still has a speed of 0, and a time of day falls far at midnight.
  const bool is_clock = is_named_as_time(table, column) &&
                        ((table.rises(column) && rows_without_a_time(table, column) <= 1) ||
                         std::ranges::is_sorted(read_times(cells, false).values));
  if (!numbers.empty() && !is_clock &&
      (numbers.front() < 0 || !mentions(heading, "speed|veloc|dist|odom"))) {
    lowest = count_of_outliers(numbers.begin(), numbers.end());
    highest = count_of_outliers(numbers.rbegin(), numbers.rend());
  }
  std::size_t commonest = std::max({lowest, highest, numbers.size() - lowest - highest});
  for (const auto& [kind, count] : kinds) commonest = std::max(commonest, count);
  const std::size_t missing = std::ranges::count(lost, 1);
  std::size_t gaps = 0;
  for (std::size_t packet = 1; packet < lost.size(); ++packet)
    gaps += lost[packet] > lost[packet - 1];
  // Any code may be a mark where the numbers show no loss at all, or the heading speaks of one.
  const bool is_a_setting = mentions(heading, kSettings) && numbers.size() == table.rows.size();
  const bool is_a_status =
      mentions(in_words(heading),
               R"(\b(los[st]|rx$|rec(ei)?v(ed|d)?|ok|stat(us|e)?|err(ors?|no)?|drop(ped)?|)"
               R"(fail(ed|ure)?|success|(in)?valid|result|outcome|fate)\b)") ||
      mentions(in_words(heading), kDamage);
  const std::size_t coded =
      is_a_setting ? 0 : rows_with_a_code(table, column, missing == 0 || is_a_status);
  const std::size_t apart = std::max(table.rows.size() - commonest, coded);

  // An odd measurement marks nothing where gap after gap shows that lost packets have no rows. A
  // first row often lacks what takes two packets to measure.
  constexpr std::size_t kNegligible = 20, kManyGaps = 8;
  const bool is_suspect = !kinds.empty() || gaps < kManyGaps || is_a_status || coded > 0 ||
                          mentions(heading, "rtt|delay|latency|time") ||
                          (lowest > 0 && numbers[0] <= 0 && mentions(heading, "len|size|bytes"));
  // However few the marked rows are beside the other losses, they may be the longest outage.
  const bool is_marked = coded > kManyGaps || (is_suspect ? kNegligible : 1) * apart > missing;
  if (apart > 1 && is_marked) {
    table.ask(
        table.describe(column) + " may mark lost packets",
        R"(Keep the arrivals with where = { HEADING = "VALUE" }, leave a mark out with "!VALUE",)"
        "\nor keep all with " +
            vouching_for(table, column) + ".");
  }
}

void refuse_marks(const Table& table, std::size_t column, const std::vector<bool>& arrived,
                  TraceFormat format) {
  // Beside flags, a column that speaks of damage must say the same of all arrivals.
  if (format != TraceFormat::kCounts && !mentions(table.label(column), kDamage)) return;
  std::unordered_set<std::string_view> seen;
  for (std::size_t row = 0; row < arrived.size(); ++row) {
    const std::string_view cell = table.cell(row, column);
    if (!arrived[row] || !seen.insert(cell).second) continue;
    if (format != TraceFormat::kCounts ? seen.size() == 1 : !speaks_of_failure(cell)) continue;
    table.refuse(
        fmt::format("{} says {}, but the row counts no loss. Write its packets as lost, or "
                    "if they arrived, add {}",
                    table.describe(column), in_quotes(cell), vouching_for(table, column)),
        row);
  }
}

}  // namespace layercast::inline scenario
