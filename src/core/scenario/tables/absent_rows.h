// Rows of a trace that are empty, or that only another column misses.
#pragma once

#include <span>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Adds them to the trace as `skips` and `empty` say. Without those keys, it refuses the table if
// they may be losses, or if one of the `witnesses` shows that rows are doubled.
// Returns whether a column of times would show a turn that sequence numbers hide.
bool settle_absent_rows(const Table& table, std::span<const std::size_t> witnesses,
                        const TraceOptions& options, TraceFile& trace);

}  // namespace layercast::inline scenario
