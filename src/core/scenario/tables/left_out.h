// The rows that `where` leaves out: another receiver's, a stretch that is not wanted, or an outage.
#pragma once

#include <functional>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Whether a cell says in words that nothing arrived, as "timeout" does.
bool speaks_of_failure(std::string_view cell);

// Whether `where` has "!none" for the column, which takes its rows as they stand.
bool is_vouched_for(const Table& table, std::size_t column, const TraceOptions& options);

// What a row's flag or counts say.
enum class RowFate { kArrived, kLost, kNothingSent, kUnsaid };

// Sets `is_outage` in the rows that were left out for a value under which nothing ever arrived.
void mark_outages(Table& table, const TraceOptions& options,
                  const std::function<RowFate(const Table::Row&)>& fate_of);

// For a table without a clock, which would tell an outage from another receiver that is dead.
void refuse_outages_left_out(const Table& table, const TraceOptions& options);

struct LeftOut {
  std::uint32_t rows = 0;
  std::uint32_t of_outages = 0;
};

// Before each row that is read, and after the last.
std::vector<LeftOut> left_out_between(const Table& table);

}  // namespace layercast::inline scenario
