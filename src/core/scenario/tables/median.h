#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

namespace layercast::inline scenario {

inline double sum_of(const std::vector<double>& all) { return std::reduce(all.begin(), all.end()); }

// The lower of the middle two, or the same at another share of them. 0 of none.
inline double median(std::vector<double> values, double share = 0.5) {
  if (values.empty()) return 0;
  const auto at = values.begin() + static_cast<std::ptrdiff_t>(share * (values.size() - 1));
  std::ranges::nth_element(values, at);
  return *at;
}

}  // namespace layercast::inline scenario
