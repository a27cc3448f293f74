// Reads each seat's SINR.
#include <regex>

#include "core/scenario/tables/clock.h"
#include "core/scenario/tables/left_out.h"

namespace layercast::inline scenario {
namespace {

// What loggers and spreadsheets write where nothing was measured.
bool is_no_reading(std::string_view cell) {
  return !is_value(cell) && mentions(cell, "^(-*|#?n/?a|nan|null|none)$");
}

std::vector<double> readings_in(const Table& table, std::size_t column) {
  return each_of(table.rows, [&](const Table::Row& row) -> double {
    const std::string_view cell = table.cell(row, column);
    if (is_no_reading(cell)) return NAN;
    const double sinr_db = value_of(bare_number(cell));
    if (cell.find_first_of("0123456789") != cell.npos && std::abs(sinr_db) <= kMaxSinrDb)
      return sinr_db;
    table.refuse(
        fmt::format("{0} is no SINR from -{1} to {1} dB: {2}; empty the cell if it means none",
                    table.describe(column), to_text(kMaxSinrDb), in_quotes(cell)),
        &row - table.rows.data());
  });
}

// By a title, a comment or a column of units. Those may also give other columns' units.
bool is_called_linear(const Table& table) {
  constexpr auto kRemark =
      R"(\b(si?nrs?|cinr|units?|scale|values)\W{1,8}(\w{1,12}\W{1,8}){0,2}lin(ear)?\b|)"
      R"(\blinear (si?nr|cinr|unit|scale|value|ratio|power))";
  for (std::string_view rest = table.remarks; !rest.empty();) {
    const std::string_view line = take_line(rest);
    const bool says_db = mentions(line, R"(\bdb\b)") && !mentions(line, R"(\bnot (in )?db\b)");
    if (!says_db && mentions(line, kRemark)) return true;
  }
  return std::ranges::any_of(table.unread, [&](std::size_t column) {
    return mentions(table.label(column), "unit|scale") &&
           mentions(table.cell(0, column), "^(lin(ear)?|ratio)$");
  });
}

// Simulators write ratios, and modems write steps from some floor. So beside the unit, no number
// may stand but one with a unit of its own, or a range from below 0.
void refuse_other_units(const Table& table, std::size_t column) {
  constexpr auto kOther = R"(\b(lin(ear)?|dbm|index|idx|code|asu|cqi|[cd]db)\b|%)";
  constexpr auto kScaled =
      R"(\b(steps|tenths|half|biased|shifted|scaled|q\d+)\b|offset|\D (x|×|\*) ?\d+\b|\d ?\*)"
      R"(|(nr|db)\W*(([+*/]|×|- |− |plus|minus) ?\d|(-|−)\d\d)|nr (index|idx|code))"
      R"(|[(\[][^)\]]*(\d[^)\]]*db|db[^)\]]*\d))";
  static const std::regex harmless(
      R"(\d[\d.,]{0,9} ?([kmg]hz|%|m\b)|(-|−)\d\d? ?(to|\.\.+|…) ?\+?\d\d\b)");
  constexpr auto kShifted = R"(nr\b[^,;\n]{0,24}(offset|\b(raw|value|index|db)\W* [-+*/] \d))";
  const std::string label = table.label(column);
  const bool names_db = mentions(label, R"(\bdb\b)");
  if (!mentions(std::regex_replace(lower_case(label.substr(0, 4096)), harmless, "_"), kScaled) &&
      !mentions(table.remarks, kShifted) &&
      (names_db || !(mentions(label, kOther) || is_called_linear(table))))
    return;
  table.refuse(table.describe(column) +
               " is said not to be in plain dB. Convert it, and give its unit as dB");
}

// Whether the column says of which network, cell or quantity each row is. Its heading or its words
// may show that. Or else, in a log, its values take turns, and often at one time.
bool names_sources(const Table& table, std::size_t column, std::size_t other) {
  constexpr auto kSource =
      R"((op(e|é)ra[td]\w*|betreiber|anbieter|provider|carrier|plmn|mnc|network|netz|cell|zelle)"
      R"(|node ?b|\b(pci|e?ci|cid|[eg]nb|sim( slot)?|band|rat|tech\w*|b?ssid)|arfcn)\W*(name|id|code|type|mode)?\W*$)";
  constexpr std::size_t kMostSources = 500, kMostTurns = 8, kFewRows = 5;
  const auto counts = table.tally(other, kMostSources);
  std::size_t most = 0, quantities = 0;
  std::map<double, std::size_t> by_value;  // 101 is 101.0.
  for (const auto& [cell, count] : counts) {
    most = std::max(most, std::isnan(value_of(cell)) ? count : by_value[value_of(cell)] += count);
    quantities += mentions(cell, R"(^(\w{1,4}[-_ ])?(si?nr|cinr)([-_ (]+db\)?)?$)");
  }
  if (counts.size() < 2 || counts.size() > kMostSources) return false;
  if (quantities > 0 && !mentions(table.label(column), "si?nr|cinr")) return true;
  // A walk may stray into the next cell for a moment.
  const std::size_t rows = table.rows.size();
  if (rows - most < std::max(kFewRows, rows / 50)) return false;
  if (mentions(table.label(other), "locat|gps|gnss|price|ticket|neighbo|\\bnbr")) return false;
  // What the SINR's heading ends in too, such as "(PCell)", names no column's own quantity.
  const std::string label = table.label(other);
  const std::size_t tag = std::min(label.find_last_of("(["), label.size());
  const bool shares_tag = table.label(column).find(label.substr(tag)) != label.npos;
  if (mentions(shares_tag ? label.substr(0, tag) : label, kSource)) return true;
  const auto time =
      std::ranges::find_if(table.unread, [&](auto at) { return is_named_as_time(table, at); });
  if (time == table.unread.end() || counts.size() > kMostTurns || rows < 4 * kMostTurns)
    return false;
  std::size_t at_once = 0;
  for (std::size_t row = 1; row < rows; ++row) {
    at_once += table.cell(row, *time) == table.cell(row - 1, *time) &&
               table.cell(row, other) != table.cell(row - 1, other) &&
               is_word(table.cell(row, other));
  }
  return at_once > 0.4 * rows || table.turns(other, counts.size()) > 0.6;
}

// Whether one of the column's cells sets the rows with no SINR apart, as "no service" does in any
// language, or an RSRP that is missing too. Under a word, a SINR that is always 0 is none either.
bool marks_no_service(const Table& table, std::size_t column, std::vector<double>& sinr_db) {
  struct Rows {
    std::size_t empty = 0, zero = 0, read = 0;
  };
  std::map<std::string_view, Rows> by_cell;
  for (std::size_t row = 0; row < sinr_db.size(); ++row) {
    Rows& rows = by_cell[table.cell(row, column)];
    ++(std::isnan(sinr_db[row]) ? rows.empty : sinr_db[row] == 0 ? rows.zero : rows.read);
  }
  constexpr auto kNoService = R"(^(no|out of) ?(serv|signal|coverage|network))";
  constexpr double kLeastServedDb = -10;  // Beside such words, a higher one is left from before.
  std::erase_if(by_cell, [&](const auto& entry) {
    const auto& [cell, rows] = entry;
    if (rows.read == 0 && (rows.empty > 2 || (rows.zero > 4 && is_word(cell)))) return false;
    if (!mentions(in_words(cell), kNoService)) return rows.read > 0 || !speaks_of_failure(cell);
    return rows.read > 0 && mentions(table.label(column), "gps|gnss|locat|position");
  });
  bool marks = false;
  for (std::size_t row = 0; row < sinr_db.size(); ++row) {
    if (!by_cell.contains(table.cell(row, column)) || sinr_db[row] <= kLeastServedDb) continue;
    sinr_db[row] = NAN;
    marks = true;
  }
  return marks;
}

// Takes out the rows with no SINR, and gives their lines. A sign of no service needs `empty`.
std::vector<std::uint32_t> take_out_unserved(Table& table, std::size_t column,
                                             const TraceOptions& options) {
  constexpr std::size_t kLongSilence = 24;
  std::vector<double> sinr_db = readings_in(table, column);
  std::string sign;
  for (const std::size_t other : table.unread) {
    if (!marks_no_service(table, other, sinr_db)) continue;
    sign = table.describe(other) + ", unless you add " + vouching_for(table, other) + ", marks";
  }
  std::vector<std::uint32_t> lines;
  std::vector<Table::Row> served;
  for (std::size_t row = 0, run = 0; row < sinr_db.size(); ++row) {
    run = std::isnan(sinr_db[row]) ? run + 1 : 0;
    if (run == kLongSilence && sign.empty()) sign = "has a long run of";
    const std::uint32_t blank = table.headings.size() == 1 ? table.rows[row].empty_before : 0;
    lines.insert(lines.end(), blank + (run > 0), table.rows[row].line);
    if (run == 0) served.push_back(table.rows[row]);
  }
  for (const Table::Row& row : table.left_out) {
    if (!row.is_outage || options.skips) continue;
    sign = "`where` leaves out";
    lines.push_back(row.line);
  }
  if (!sign.empty() && !options.empty) {
    table.ask(
        sign + " rows with no SINR",
        R"(If they had no service, add empty = "lost". If nobody measured, add empty = "nothing".)");
  }
  table.rows = std::move(served);
  return lines;
}

// A modem without service may keep its last reading, or write one fixed number. A true reading
// stays for so long only at an end of its range.
void refuse_stale_readings(const Table& table, std::size_t column, const std::vector<double>& db) {
  constexpr double kLongerThanUsual = 20, kFewSeats = 0.02;
  std::size_t time = 0;
  while (time < table.headings.size() && !is_named_as_time(table, time)) ++time;
  if (time == table.headings.size()) return;
  const auto [least, most] = std::ranges::minmax(db);
  const auto [rises, falls] = rises_and_falls(db, 1);
  const double longest = db.size() * kLongerThanUsual / (rises + falls + 1);
  for (std::size_t row = 1, run = 1, stale = 0; row < db.size(); ++row) {
    run = db[row] == db[row - 1] && db[row] > least && db[row] < most ? run + 1 : 1;
    if (run > longest) stale += run - 1 <= longest ? run : 1;
    if (stale <= kFewSeats * db.size()) continue;
    table.refuse(fmt::format("{} stands still, as when there is no service. Empty those cells, or "
                             "if they are readings, add {}",
                             table.describe(column), vouching_for(table, column)),
                 row + 1 - run);
  }
}

// Whether the column says for how many seats a row stands: by its heading, or beside even bins.
bool counts_seats(const Table& table, std::size_t column, std::size_t other) {
  const auto is_even = [&](std::size_t at) {
    const std::vector<double> steps = table.steps(at);
    return std::ranges::all_of(steps, [&](auto step) { return std::abs(step - steps[0]) < 1e-6; });
  };
  if (is_even(other) || std::isnan(sum_of(table.numbers(other)))) return false;
  return mentions(table.label(other), R"(^\W*((no|num\w*)\W+(of )?)?(seats|capacity|weight)\b)") ||
         (table.rows.size() > 4 && is_even(column) && table.steps(column)[0] != 0);
}

// A heading may be a setting in dB, or a data frame's number for the column.
void refuse_doubtful_first_seat(const Table& table, std::size_t column) {
  if (table.is_headed() || table.rows.size() < 3) return;
  const auto rest_mentions = [&](const char* pattern) {
    const auto has = [&](const auto& row) { return mentions(table.cell(row, column), pattern); };
    return std::any_of(table.rows.begin() + 1, table.rows.end(), has);
  };
  const std::string_view first = table.cell(0, column);
  if (mentions(first, "db")
          ? rest_mentions("db")
          : first != std::to_string(table.cell(0, 0).empty() ? column - 1 : column) ||
                rest_mentions(R"(^\W*\d+$)"))
    return;
  table.refuse(
      fmt::format("{0} may be a heading, or a seat. Give column = {0}, or put a heading above it",
                  in_quotes(first)),
      0);
}

}  // namespace

SeatMap read_seats_table(const TableFile& file, const std::optional<std::string>& name,
                         TraceOptions options) {
  options.column = name;
  options.format = TraceFormat::kCounts;  // Rows are held against their clock as those are.
  Table table(file, names_in(options, {}));
  if (table.rows.empty()) table.refuse("has no seats");
  table.takes_any_number = true;
  select_rows(table, options);
  if (options.skips) table.read(*options.skips);
  if (!name && table.unread.size() != 1)
    table.ask("has several columns", "Name the one with the SINR in `column`.");
  const std::size_t column = table.read(name ? *name : table.name_of(table.unread.front()));
  table.check_last_line({&column, 1});
  refuse_other_units(table, column);
  refuse_doubtful_first_seat(table, column);
  if (const auto row = summary_of_readings(table, column))
    table.refuse(
        in_quotes(table.cell(*row, 0, column > 0 ? column : kMaxTableColumns)) +
            " looks like a summary, and no seat; delete the row, or put a digit in the seat's name",
        row);

  std::erase_if(table.rows,
                [&](const auto& row) { return table.repeats_heading_or_unit(row, column); });
  mark_outages(table, options, [&](const Table::Row& row) {
    return is_no_reading(table.cell(row, column)) ? RowFate::kLost : RowFate::kArrived;
  });
  std::vector<std::pair<double, std::uint32_t>> seats;  // With their lines.
  if (options.skips && !table.rows.empty()) {
    std::vector<PlacedRow> rows;
    while (rows.size() < table.rows.size()) rows.push_back({1.0 * rows.size()});
    for (const auto clock = read_clock(table, rows, rows.size(), options);
         const SkippedRows& skip : clock->skipped) {
      table.check_limit(seats.size() + skip.count, kMaxSeats, "seat");
      seats.insert(seats.end(), skip.count, {-kMaxSinrDb, 0});
    }
  }
  const std::vector<std::uint32_t> unserved = take_out_unserved(table, column, options);
  if (table.rows.empty())
    table.refuse("has no seats, since " + table.describe(column) + " is empty");
  if (options.empty == EmptyRow::kLost) {
    for (const std::uint32_t line : unserved) seats.emplace_back(-kMaxSinrDb, line);
  } else if (!unserved.empty()) {
    table.note("left out " + counted(unserved.size(), "row") + " with no SINR");
  }
  table.check_limit(seats.size() + table.rows.size(), kMaxSeats, "seat");
  const std::vector<double> readings = readings_in(table, column);
  for (std::size_t row = 0; row < readings.size(); ++row)
    seats.emplace_back(readings[row], table.rows[row].line);
  if (!is_vouched_for(table, column, options)) refuse_stale_readings(table, column, readings);
  std::string sources, pooling;
  for (const std::size_t other : table.unread) {
    if (counts_seats(table, column, other)) {
      table.ask(table.describe(other) + " may count seats, but each row is one seat",
                "Repeat each row by its count, or add " + vouching_for(table, other) + ".");
    }
    if (!names_sources(table, column, other)) continue;
    sources += (sources.empty() ? "" : " and ") + table.describe(other);
    pooling += (pooling.empty() ? "" : ", ") + table.key_of(other) + R"( = "!none")";
  }
  if (!sources.empty()) {
    table.ask(sources + " may name another quantity, network or cell in some rows",
              R"(Pick one with where = { HEADING = "VALUE" }, or pool them with where = { )" +
                  pooling + " }.");
  }

  std::ranges::stable_sort(seats, std::greater(), [](const auto& seat) { return seat.first; });
  SeatMap map;
  for (const auto& [db, line] : seats) {
    map.sinr_db.push_back(db + 0.0);  // The sum turns -0 into 0, as stored settings do.
    map.lines.push_back(line);
  }
  return map;
}

}  // namespace layercast::inline scenario
