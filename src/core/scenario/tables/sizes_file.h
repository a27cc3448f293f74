#pragma once

#include <string>
#include <vector>

#include "core/scenario/scenario.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Each layer's own bytes, one row a segment, and at least one. The layers are the columns headed
// layer1, layer2 and on, if there are any, and else all that can hold bytes. A note says which.
std::vector<LayerSizes> read_sizes_table(const Table& table, const std::vector<std::string>& names,
                                         std::vector<std::string>& notes);

}  // namespace layercast::inline scenario
