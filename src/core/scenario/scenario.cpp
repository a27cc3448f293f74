#include "core/scenario/scenario.h"

#include <algorithm>

#include "core/base/error.h"

namespace layercast::inline scenario {

std::size_t Scenario::group_of(std::uint32_t phone) const {
  ensure(phone < phones());
  return std::ranges::upper_bound(groups, phone, {}, &Group::first_phone) - groups.begin() - 1;
}

}  // namespace layercast::inline scenario
