// A reader reads the columns that the user named, or else all that there are, or else refuses.
#pragma once

#include "core/scenario/scenario.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Each layer's own bytes, one row a segment, and at least one. `names` are the layers' columns.
std::vector<LayerSizes> read_sizes_table(Table table, std::vector<std::string> names);

enum class TraceFormat { kReceivedSeq, kOneIsLost, kZeroIsLost, kCounts };

// The keys of a trace, which docs/traces.md explains.
struct TraceOptions {
  TraceFormat format = TraceFormat::kReceivedSeq;
  std::optional<std::string> column;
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
};

TraceFile read_trace_table(Table table, const TraceOptions& options);
TraceFile read_sequence(const Table& table, std::size_t column, const TraceOptions& options);
TraceFile read_counts(Table& table, const TraceOptions& options);

}  // namespace layercast::inline scenario
