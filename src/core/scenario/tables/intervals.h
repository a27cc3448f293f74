// From rows of counts to their replay. Each row loses the time that its lost packets may have
// taken. Counts do not say when, so the losses are put where they make the longest outages.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Of the rows that sent any.
double usual_packets(const std::vector<RowCounts>& intervals);

// There is one interval for each of the table's rows, and none loses more than it sent.
TraceFile replay_of(const std::vector<RowCounts>& intervals, const Table& table,
                    const TraceOptions& options);

// Moves the losses of the two rows at `join` together, if that makes a longer outage.
void join_losses(std::vector<std::uint8_t>& walk, std::size_t join, std::size_t packets_a_row);

}  // namespace layercast::inline scenario
