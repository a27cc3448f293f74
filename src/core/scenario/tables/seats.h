#pragma once

#include <optional>
#include <string>

#include "core/channel/radio/radio_link.h"
#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// A seat for each row that has a SINR. A file of one column needs no `name`. Throws BadInput.
SeatMap read_seats_table(const TableFile& file, const std::optional<std::string>& name);

}  // namespace layercast::inline scenario
