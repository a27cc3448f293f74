// The linear limit on a segment's source packets that comes nearest to what a policy can certify.
//
// The sizes that just fill a cap form a simplex. At each corner one layer has nearly all the slots,
// and that gives its weight. A mix of layers mostly needs less than its corners suggest, since each
// then gets the slots that suit it. Few packets need more, so some mixes are certified too.
// journal/decisions/cap.md has the figures.
#pragma once

#include <cstdint>

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

// With the weights for segments that need about these slots, and no slots of its own yet.
Cap weighed_cap(const Policy& policy, std::uint32_t slots);

// The most slots, to 0.5%, at which those mixes have certificates under the policy, or 0.
std::uint32_t slots_for_cap(const Cap& cap, const Policy& policy);

}  // namespace layercast::inline planner
