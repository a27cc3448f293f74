#pragma once

#include "core/channel/radio/radio_link.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// A file of one column needs no `name`. Of a trace's keys, it takes `where`, `empty` and `skips`.
SeatMap read_seats_table(const TableFile& file, const std::optional<std::string>& name,
                         TraceOptions options = {});

}  // namespace layercast::inline scenario
