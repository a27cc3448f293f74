// How closely the search works. One plan that a whole run repeats must be right to the slot, and is
// quickly certified. The errors of many plans average out, and their certificate takes long.
#pragma once

#include <limits>

#include "core/planner/segment/policy.h"

namespace layercast::inline planner {

struct Tolerances {
  // How near the failures must come to their aims, and in how many rounds of prices.
  double off_aim;
  int price_rounds;
  // Of the sample that corrects the tables.
  std::size_t picks;
  // About how far a certificate's bound lies above its estimate, once it has had all its paths.
  double doubt;
  // A first proposal is certified while the tables expect at most so many times its aims.
  double benefit_of_doubt;
  int attempts;
  // A budget is found to one part in so many.
  std::uint32_t budget_parts;
};

inline Tolerances tolerances_for(const Policy& policy) {
  // On one plan's few packets, the tables can be any distance off.
  constexpr double kAny = std::numeric_limits<double>::infinity();
  constexpr Tolerances kOnePlan{0.002, 40, 160, 1.01, kAny, 5, 2000};
  constexpr Tolerances kManyPlans{0.008, 14, 384, 1.03, 1.008, 4, 400};
  return policy.has_one_plan() ? kOnePlan : kManyPlans;
}

}  // namespace layercast::inline planner
