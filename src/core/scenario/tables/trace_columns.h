// Which column of a table is the trace: the one that the user named, by its heading or its number
// from 1, or else the only one that can be meant. Anything else is refused, with the columns
// listed.
#pragma once

#include <optional>
#include <string>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

using ColumnName = std::optional<std::string>;

std::size_t sequence_column(const Table& table, const ColumnName& name);

// Numbers without a gap may count the rows, or all packets sent with their fates beside them.
void refuse_hidden_losses(const Table& table, std::size_t numbers, bool has_gaps);

// Nothing if the whole file is one run of flags, to be read row by row.
std::optional<std::size_t> flag_column(const Table& table, const ColumnName& name,
                                       bool one_is_lost);

struct CountColumns {
  std::size_t sent = 0;
  std::size_t count = 0;
  bool counts_lost = true;  // Or else received.
};

CountColumns count_columns(const Table& table, const ColumnName& name);

// Whether the cell is nothing but the digits 0 and 1.
bool is_packed_flags(std::string_view cell);

}  // namespace layercast::inline scenario
