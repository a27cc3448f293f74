// Tables as people save them. A reader reads the columns that the user named, or all, or refuses.
#pragma once

#include <fmt/ranges.h>

#include <map>
#include <utility>

#include "core/base/ranges.h"
#include "core/scenario/limits.h"
#include "core/scenario/scenario.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {

// With a decimal point or comma; true and yes are 1, and false and no are 0. NaN for other text.
double value_of(std::string_view cell);
// Whether the regular expression occurs in the text, in any case.
bool mentions(std::string_view text, const char* pattern);

// A file's rows of values, and the headings above them. It refuses by throwing BadInput.
struct Table {
  struct Row {
    std::uint32_t begin, cells, line;
    std::uint32_t number = 0;        // Among the file's rows that hold anything.
    std::uint32_t empty_before = 0;  // The rows with nothing in them, since the last of those.
  };

  Table(std::string_view text, std::string name, std::vector<std::string>& add_notes_to);

  std::string_view cell(std::size_t row, std::size_t column, std::size_t most = 1) const;
  std::string_view cell(const Row& row, std::size_t column, std::size_t most = 1) const;
  std::int64_t whole(std::size_t row, std::size_t column, bool may_be_negative = false) const;
  // Whether it rises over four times as often as it falls, from `lag` rows before.
  bool rises(std::size_t column, std::size_t lag = 1) const;
  // By heading, in any case and spacing, or by number from 1. read() takes it out of `unread`.
  std::optional<std::size_t> find(std::string_view name) const;
  std::size_t read(std::string_view name);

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
  std::vector<std::string> headings;  // Empty for a column that has none.
  std::string remarks;                // Titles, comments and units.
  std::vector<std::size_t> unread;    // At first, all columns that hold anything.

 private:
  bool split(std::string_view text, char separator);
  void take_headings();

  char separator_ = 0;
  std::string cells_;  // Each ends in a bar, so that `most` of them can be shown together.
  std::vector<std::uint32_t> starts_;
};

// Each layer's own bytes, one row a segment, and at least one. `names` are the layers' columns.
std::vector<LayerSizes> read_sizes_table(Table table, std::vector<std::string> names);

enum class TraceFormat { kReceivedSeq, kOneIsLost, kZeroIsLost, kCounts };

// What an empty row or flag stands for.
enum class EmptyRow { kLost, kReceived, kNothing };

// The keys of a trace, which docs/traces.md explains.
struct TraceOptions {
  TraceFormat format = TraceFormat::kReceivedSeq;
  std::optional<std::string> column, skips;
  std::optional<EmptyRow> empty;
  double interval_ms = 0;
  std::map<std::string, std::string> counts, where;  // `counts` is a `column` that is a table.
  std::optional<std::uint32_t> sent, first, wrap_bits;
  std::optional<bool> totals, replies;
  std::optional<std::int64_t> after;  // The last number of the walk's previous file.
};

struct TraceFile {
  std::vector<std::uint8_t> lost;       // 1 for each packet lost. Never empty.
  std::string column;                   // What was read, in words.
  std::size_t intervals = lost.size();  // Or the rows of counts.
  std::optional<std::int64_t> last;     // The latest sequence number.
  // For each of the table's rows, its packets in `lost`. None for one that was left out.
  std::vector<Range> packets;
};

TraceFile read_trace_table(Table table, const TraceOptions& options);
TraceFile read_sequence(const Table& table, std::size_t column, const TraceOptions& options);
TraceFile read_counts(Table& table, const TraceOptions& options);

}  // namespace layercast::inline scenario
