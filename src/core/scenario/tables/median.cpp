#include "core/scenario/tables/median.h"

#include <algorithm>

namespace layercast::inline scenario {

double median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace layercast::inline scenario
