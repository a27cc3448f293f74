// Which XOR rows a phone takes from rounds. A flipped bit spoils a layer only if its packet is
// used, so a stored run replays alike only with the choice that its phones made.
#pragma once

#include <cstdint>
#include <vector>

#include "core/coding/rows/repair_rows.h"
#include "core/coding/solvers/decode_context.h"

namespace layercast::inline coding {

// The rows heard, less the XOR rows that it has no use for. The rank is the same.
//
// It takes the XOR rows as they came, and peels until no unknown is left. If they run out first, it
// inactivates and peels on, and then takes the independent ones of the rest by their numbers.
std::vector<std::uint32_t> choose_from_rounds(RepairRows& rows, const HeardLayer& heard);

}  // namespace layercast::inline coding
