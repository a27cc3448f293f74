// Which shuffled codes exist: the dense rows and the waste that go with each K, N and w.
//
// The rule only proposes. What makes its waste true is the proven bound, which the tests and
// bench/rule_survey hold below the law on a sample of layers. Stored plans name only w, so another
// rule needs another coding version.
#pragma once

#include <algorithm>

#include "core/coding/codes/shuffled_code.h"

namespace layercast::inline coding {

// Beyond it, the law would still matter at kLawSpare.
inline constexpr double kMostWaste = 256;

// The law's scale from kLevelSpare packets on. Heavy rows cut the waste, but only dense rows cut
// what fails with many to spare, and each of those is dear to a phone near its limit.
inline constexpr std::uint32_t kLevelSpare = 11;
constexpr double tail_for(double waste) { return std::max(waste, std::min(12 * waste, 0.04)); }

// Nothing where XOR rows have no room, or would leave much to the dense rows, nor beyond the range
// of that sample.
std::optional<ShuffledCode> code_of_weight(LayerSize size, std::uint32_t weight);

std::optional<ShuffledCode> lightest_code(LayerSize size, double most_waste);

}  // namespace layercast::inline coding
