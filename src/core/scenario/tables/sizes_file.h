#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/scenario/scenario.h"

namespace layercast::inline scenario {

struct SizesTable {
  std::vector<LayerSizes> rows;  // Never empty.
  // The column of each layer, from 0.
  std::vector<std::size_t> columns;
};

// Reads each layer's own bytes, one row a segment. The layers are the columns headed layer1,
// layer2 and on, if there are any, and else all columns but one that numbers the segments.
// Throws BadInput that names `file` and the line.
SizesTable parse_sizes(std::string_view text, const std::string& file);

}  // namespace layercast::inline scenario
