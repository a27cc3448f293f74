// The rows that are not read: the empty ones, and those that `where` leaves out. They may be
// another receiver's, a stretch that is not wanted, or an outage. A mark shows rows that should be.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// As one value of `where` does.
void keep_rows(Table& table, std::size_t column, std::string_view wanted,
               bool may_keep_none = false);

// Applies `where`, and gives the columns that still have something to tell: those whose rows it
// only thinned out. Leaving one mark out does not make the others arrivals.
std::vector<std::size_t> select_rows(Table& table, const TraceOptions& options);

// The row's cells that `where` does not keep.
std::string why_left_out(const Table& table, const Table::Row& row, const TraceOptions& options);

// The headings that the user named, with these in place of a `column`.
std::vector<std::string> names_in(const TraceOptions& options, std::vector<std::string> names);

// Whether a cell says in words that nothing arrived, as "timeout" does.
bool speaks_of_failure(std::string_view cell);

// Whether `where` has "!none" for the column, which takes its rows as they stand.
bool is_vouched_for(const Table& table, std::size_t column, const TraceOptions& options);
std::string vouching_for(const Table& table, std::size_t column);  // As a refusal offers it.

// What a row's flag or counts say.
enum class RowFate { kArrived, kLost, kNothingSent, kUnsaid };

// Sets `is_outage` in the rows that were left out for a value under which nothing ever arrived.
void mark_outages(Table& table, const TraceOptions& options,
                  const std::function<RowFate(const Table::Row&)>& fate_of);

// For a table without a clock, which would tell an outage from another receiver that is dead.
void refuse_outages_left_out(const Table& table, const TraceOptions& options);

struct LeftOut {
  std::uint32_t rows = 0, of_outages = 0;
};

// Before each row that is read, and after the last.
std::vector<LeftOut> left_out_between(const Table& table);

// The empty rows that stand for packets, before each row and after the last. Without `empty` none
// does, and the table is refused if they may be losses beside the `counts` of its other rows.
std::vector<std::uint32_t> settle_empty_rows(const Table& table, const TraceOptions& options,
                                             RowCounts counts);

// Refuses the table if this column may mark so many rows as lost that it would matter beside the
// packets that their numbers show to be `lost`.
void refuse_marks(const Table& table, std::size_t column, std::span<const std::uint8_t> lost);

// The same for rows of counts or flags, all of whose packets `arrived` by their own account.
void refuse_marks(const Table& table, std::size_t column, const std::vector<bool>& arrived,
                  TraceFormat format);

// A row may also sum the table up. It shows by its word, or as a word in the last rows of a column
// that numbers all other rows.
std::optional<std::size_t> row_of_a_summary(const Table& table, std::size_t column);

// The same of readings, whose own rows may have names too. So a late row takes two of three signs:
// a statistic's word, a name where all others have digits, and a statistic of the readings above.
std::optional<std::size_t> summary_of_readings(const Table& table, std::size_t readings);

using Values = std::vector<std::int64_t>;
// Of rows of values, those that in every column are the sum of the rows up to the next such, or up
// to the table's edge, above or below. A sum is of three rows or more that are not all zeros.
// In each column it may be off by `slack` times its first column. `no_sums` are sorted.
std::vector<std::size_t> rows_of_sums(const std::vector<Values>& rows, double slack,
                                      const std::vector<std::size_t>& no_sums = {});

}  // namespace layercast::inline scenario
