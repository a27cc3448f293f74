// Tables as people save them. A reader reads the columns that the user named, or all, or refuses.
#pragma once

#include <fmt/ranges.h>

#include <map>
#include <span>
#include <utility>

#include "core/base/ranges.h"
#include "core/scenario/limits.h"
#include "core/scenario/scenario.h"
#include "core/scenario/tables/figures.h"
#include "core/scenario/tables/headings.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {

// With a decimal point or comma; true and yes are 1, and false and no are 0. NaN for other text.
double value_of(std::string_view cell);
// Whether the regular expression occurs in the text, in any case.
bool mentions(std::string_view text, const char* pattern);

// A name that is a column's number from 1, even where another column has that for its heading.
inline std::string by_number(std::string_view number) { return fmt::format("#{}", number); }

struct TableFile {
  std::string_view text;
  std::string name;
  std::vector<std::string>& notes;  // Reading adds to them.
};

// A file's rows of values, and the headings above them. It refuses by throwing BadInput.
struct Table {
  struct Row {
    std::uint32_t begin, cells, line;
    std::uint32_t number = 0;        // Among the file's rows that hold anything.
    std::uint32_t empty_before = 0;  // The rows with nothing in them, since the last of those.
    std::uint32_t fields = 0;        // Its cells, with the empty ones at its end.
    bool is_outage = false;          // Of a row that was left out.
  };

  // A row or comment that has one of the `names` holds the headings. The text must outlive it.
  Table(const TableFile& source, std::span<const std::string> names);

  bool is_headed() const { return !std::ranges::all_of(headings, &std::string::empty); }
  // Makes headings of the first row of values.
  void raise_first_row();
  // Makes one column of all cells, row by row. Empty ones at a row's end, or in rows of their own,
  // take part only if asked.
  void flatten(bool with_all_empty_cells);

  std::string_view cell(std::size_t row, std::size_t column, std::size_t most = 1) const {
    return cell(rows[row], column, most);
  }
  std::string_view cell(const Row& row, std::size_t column, std::size_t most = 1) const;
  std::int64_t whole(std::size_t row, std::size_t column, bool may_be_negative = false) const;
  std::vector<double> numbers(std::size_t column) const;  // By value_of().
  std::vector<double> steps(std::size_t column) const;    // From each row to the next.
  // How many rows have each cell. It gives up at the first beyond the `most`.
  std::map<std::string_view, std::size_t> tally(std::size_t column, std::size_t most = -1) const;
  // The share of rows that have the cell of `lag` rows before, and not that of the row before.
  double turns(std::size_t column, std::size_t lag) const;
  // Whether it rises over four times as often as it falls, from `lag` rows before.
  bool rises(std::size_t column, std::size_t lag = 1) const;
  // By heading, in any case and spacing, or else by number from 1. read() takes it out of `unread`.
  std::optional<std::size_t> find(std::string_view name) const;
  std::size_t read(std::string_view name);
  // The same for one of several quantities, no two of which may share a column.
  std::size_t read_once(std::string_view name);
  // What find() takes for it.
  std::string name_of(std::size_t column) const;
  std::string key_of(std::size_t column) const;  // The same in TOML.
  // The words of its heading, and of its cell in the row of units.
  std::string label(std::size_t column) const;
  // As joined logs do.
  bool repeats_heading_or_unit(const Row& row, std::size_t column) const;
  // Whether a title or comment has a cell for each column, as headings would.
  bool may_hide_headings() const;

  // A program that was stopped may have written only the first digits of its last number. So a last
  // line without a line break is refused, if its last cell alone among these columns fell far.
  void check_last_line(std::span<const std::size_t> columns) const;

  std::string describe(std::size_t column) const;
  std::string survey() const;  // The unread columns, each with its values if they are few.
  void note(const std::string& text) const { notes.push_back(file + ": " + text + "."); }
  void check_limit(std::uint64_t count, std::uint64_t limit, std::string_view noun) const;
  [[noreturn]] void refuse(const std::string& cause, std::optional<std::size_t> row = {}) const;
  // Also shows the first rows and the survey.
  [[noreturn]] void ask(const std::string& cause, const std::string& remedy) const;

  std::string file;
  std::vector<std::string>& notes;
  std::vector<Row> rows;
  std::vector<Row> left_out;  // By `where`.
  std::uint32_t empty_at_end = 0;
  std::uint32_t open_line = 0;        // The last line, if no line break ends it.
  std::vector<std::string> headings;  // Empty for a column that has none.
  std::string remarks;                // Titles and comments.
  std::vector<std::size_t> unread;    // At first, all columns that hold anything.
  // The reader could not tell a neighbour's number from its own, as it can a flag or a count.
  bool takes_any_number = false;

 private:
  static constexpr std::size_t kSampleRows = 1000;

  [[noreturn]] void refuse_line(std::uint32_t line, const std::string& cause) const;
  std::string without_padding(std::string_view text) const;
  char choose_separator(std::string_view sample);
  bool split(std::string_view text, char separator);
  bool is_like_the_next(std::size_t row) const;
  bool holds_values(std::size_t row) const;
  bool holds_units(std::size_t row, bool is_under_headings) const;
  std::size_t first_of_its_kind(std::size_t row) const;
  void take_headings();
  // Those with more numbers than words, from that row on.
  std::vector<std::size_t> columns_of_values(std::size_t first) const;
  // Whether the first column counts on by one wherever the width changes.
  bool numbers_its_rows() const;
  // Each refuses a line that may hold a value of the column elsewhere than it would be read.
  void check_widths(std::size_t column, bool is_by_number) const;
  void check_blanks(std::size_t column) const;
  void check_titles(std::size_t column) const;
  void check_comments(std::size_t column) const;

  std::string unpadded_;
  std::string_view text_;
  std::uint32_t headings_at_ = 0;     // Their line.
  std::uint32_t full_fields_ = 0;     // Of the headings, or else of the widest row.
  std::vector<Row> doubtful_titles_;  // Above headings that the user did not name.
  std::vector<std::pair<std::uint32_t, std::string>> comments_;  // Below the headings, by line.
  std::optional<HeadingLine> heading_line_;
  std::vector<std::string> units_;
  std::vector<std::size_t> quantities_;
  char separator_ = 0;
  char decimal_mark_ = 0;  // Where a number such as 37500.000 shows it.
  std::string cells_;      // Each ends in a bar, so that `most` of them can be shown together.
  std::vector<std::uint32_t> starts_;
};

// Each layer's own bytes, one row a segment, and at least one. `names` are the layers' columns.
std::vector<LayerSizes> read_sizes_table(const TableFile& file, std::vector<std::string> names,
                                         double segment_ms);

inline const std::string kIfSegments =
    R"(If each row is one segment, number them in a column "segment")";

// The last is no trace's. A table of sizes is held against its clock as they are.
enum class TraceFormat { kReceivedSeq, kOneIsLost, kZeroIsLost, kCounts, kSegments };

struct RowCounts {
  std::int64_t sent = 0, lost = 0;
};

// What an empty row or flag stands for.
enum class EmptyRow { kLost, kReceived, kNothing };
inline const std::string kEmptyKey = R"(empty = "lost", "received" or "nothing" (--empty))";

// What a row of counts has received beyond the packets that were sent in it.
enum class Surplus { kLate, kDuplicates };

// What a piece of a walk hands on to the next.
struct Join {
  // The latest sequence number, and the packets that `sent` added after it.
  std::optional<std::int64_t> number;
  std::int64_t beyond = 0;
  // The packets that were taken to be lost where the count began, as if it began at 0.
  std::int64_t presumed_at_start = 0;
  // Of counts: the last row of totals, the usual row, and the packets that silent rows at the end
  // were taken to have lost. The next piece may count those late.
  std::optional<RowCounts> totals;
  double packets_a_row = 0;
  std::int64_t presumed_lost = 0;
  // The column of its clock, and the last cells in that. Their places count back from its end.
  struct Reading {
    std::string cell;
    double place = 0;
  };
  std::optional<std::size_t> clock;
  std::vector<Reading> readings;
};

// The keys of a trace, which docs/traces.md explains.
struct TraceOptions {
  TraceFormat format = TraceFormat::kReceivedSeq;
  std::optional<std::string> column, skips;
  std::optional<EmptyRow> empty;
  double interval_ms = 0;
  std::map<std::string, std::string> counts, where;  // `counts` is a `column` that is a table.
  std::optional<std::uint32_t> sent, first, wrap_bits;
  std::optional<bool> totals, replies, restarts, late_polls;
  std::optional<Surplus> surplus;
  std::optional<double> slowest_rate;
  bool even_rows = false, short_outages = false;
  Join after;                    // From the walk's previous file.
  bool may_keep_no_row = false;  // Since `where` may keep some of the walk's other files.
  bool scatters_losses = false;  // Of counts: evenly over their row, and not as one outage.
};

// The first and last of a file's times, as written, or of its numbers.
struct Stretch {
  double first = NAN, last = NAN, unit_ms = 1;
};

struct TraceFile {
  bool arrived(std::size_t at) const { return !packets[at].empty() && !lost[packets[at].begin]; }

  std::vector<std::uint8_t> lost;  // The replay: each packet's fate. Never empty.
  std::string column;              // What was read, in words.
  double intervals = 0;            // How long it lasts. 0 for counts without a row.
  RowCounts counts;  // The log's own packets, which are the replay's unless their rate varies.
  Join join;
  // For each of the table's rows, its packets in `lost`. None for one that was left out.
  std::vector<Range> packets;
  // How far before `lost` the packets lie that seem to repeat the previous file's last ones.
  std::vector<std::uint64_t> overlap;
  bool has_rows = true;
  bool begins_count = false;
  // Of `presumed_at_start`, those that its numbers show to have been lost just before it instead.
  std::int64_t lost_before = 0;
  // Of the previous piece's `beyond`, those that it shows to have been lost where the count began.
  std::int64_t lost_at_start = 0;
  std::int64_t turn = 0;  // After so many packets, its sequence numbers come round.
  Stretch times, numbers;
};

// A file of one column needs no `name`. Of a trace's keys, it takes `where`, `empty` and `skips`.
SeatMap read_seats_table(const TableFile& file, const std::optional<std::string>& name,
                         TraceOptions options = {});
TraceFile read_trace_table(const TableFile& file, const TraceOptions& options);
TraceFile read_sequence(const Table& table, std::size_t column, const TraceOptions& options);
TraceFile read_counts(Table& table, const TraceOptions& options);
// Adds the packets that have no row, as `empty` and `skips` say, and gives each the time that the
// table's clock shows. Refuses the table where it needs one of those keys.
void replay_by_time(Table& table, const TraceOptions& options, TraceFile& trace);

}  // namespace layercast::inline scenario
