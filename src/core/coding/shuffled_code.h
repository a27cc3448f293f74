// The shuffled code: a sparse code whose odds depend only on how many packets a phone heard.
//
//   K source packets   [ 1 . . . . . . . . . ]
//   P dense rows       [ random over GF(256) ]
//   the other rows     [ . 1 . . 1 1 . . 1 . ]   each the XOR of w sources, drawn by itself
//
// All N packets go on air in a uniformly random order, fresh for each layer and segment. So the
// slots that a phone loses say nothing of which packets it loses.
// journal/decisions/shuffled-code.md has the proof of the law.
#pragma once

#include <cstdint>

#include "core/coding/code.h"

namespace layercast::inline coding {

// The law falls no further beyond this many spare packets.
inline constexpr std::uint32_t kLawSpare = 64;

// The code for exactly these counts: in any others its w and P may fail most of the time. It is
// the dense code where XOR rows have no room, and beyond the sizes at which the rule was checked.
// The sturdy grade has heavier XOR rows and more dense ones, for plans with no slot to spare.
LayerCode shuffled_code(std::uint32_t source_packets, std::uint32_t packets, bool sturdy = false);

// The law. With x packets heard beyond the K source packets, and y = min(x, 64), a layer in
// shuffled_code() fails with a chance of at most
//
//   256^-y / 255 + (K / 1600) 0.75^y / (y + 2).
//
// For the sturdy grade the second term is a sixteenth of that.
//
// It holds for any losses that do not depend on the shuffle. It is a mean over the shuffle, so it
// does not hold given the kinds of the packets lost.
double shuffled_failure(std::uint32_t source_packets, std::int64_t spare, bool sturdy = false);

}  // namespace layercast::inline coding
