// A program that was stopped may have written only the first digits of its last number.
#pragma once

#include <span>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Refuses a last line without a line break, if its last cell alone among these columns fell far.
void refuse_cut_number(const Table& table, std::span<const std::size_t> columns);

}  // namespace layercast::inline scenario
