// Where lost packets have rows too, some column sets those rows apart.
#pragma once

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Refuses the table if this column may mark so many rows as lost that it would matter beside the
// packets whose numbers are `missing`.
void refuse_marks(const Table& table, std::size_t column, std::size_t missing);

}  // namespace layercast::inline scenario
