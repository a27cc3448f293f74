// Where lost packets have rows too, some column sets those rows apart.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Refuses the table if this column may mark so many rows as lost that it would matter beside the
// packets that their numbers show to be `lost`.
void refuse_marks(const Table& table, std::size_t column, std::span<const std::uint8_t> lost);

// The same for rows of counts or flags, all of whose packets `arrived` by their own account.
void refuse_marks(const Table& table, std::size_t column, const std::vector<bool>& arrived,
                  TraceFormat format);

}  // namespace layercast::inline scenario
