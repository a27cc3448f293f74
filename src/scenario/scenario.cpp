#include "scenario/scenario.h"

#include <algorithm>

#include "base/error.h"

namespace layercast {

std::size_t Scenario::group_of(std::uint32_t phone) const {
  ensure(phone < phones());
  return std::ranges::upper_bound(groups, phone, {}, &Group::first_phone) - groups.begin() - 1;
}

}  // namespace layercast
