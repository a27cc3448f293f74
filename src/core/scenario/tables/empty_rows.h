// Rows of flags or counts that have nothing in them.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Those that stand for packets, before each row and after the last. Without `empty` none does, and
// the table is refused if they may be losses beside the `counts` of its other rows.
std::vector<std::uint32_t> settle_empty_rows(const Table& table, const TraceOptions& options,
                                             RowCounts counts);

}  // namespace layercast::inline scenario
