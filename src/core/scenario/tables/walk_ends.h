// What a column that steps evenly shows beyond a file's own rows: at a join, and beside the rows of
// other receivers.
#pragma once

#include "core/scenario/tables/clocks.h"

namespace layercast::inline scenario {

// For a piece that is too short to show its step, that of the piece before.
std::optional<Clock> clock_of_few_rows(const Table& table, std::size_t column, Range placed,
                                       const Join::Reading& earlier);

// Nothing if the clock runs on from the piece before, or starts again from about 0.
std::optional<Misstep> misstep_at_join(const Join::Reading& earlier, const Clock& clock,
                                       const RowSpan& first);

// In rows.
// The rows between them whose packets the first row holds.
double made_up_at_join(const Join::Reading& earlier, const Clock& clock, const RowSpan& first);

struct Overhang {
  std::uint64_t before = 0;
  std::uint64_t after = 0;
};

// How long other streams, which `where` left out and which take turns with this one, go on beyond
// it. Receivers never start and stop quite together, so a moment counts as nothing.
Overhang overhang_of_others(const Table& table, std::size_t column, std::span<const RowSpan> rows,
                            double interval_ms);

}  // namespace layercast::inline scenario
