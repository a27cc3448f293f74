// Lists of figures, such as one for each row.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

namespace layercast::inline scenario {

template <typename Figure = double>
std::vector<Figure> each_of(const auto& all, const auto& figure_of) {
  std::vector<Figure> figures(std::size(all));
  std::transform(all.begin(), all.end(), figures.begin(), std::ref(figure_of));
  return figures;
}

// How many lie above the one `lag` before them, and how many below.
inline std::pair<double, double> rises_and_falls(const std::vector<double>& all, std::size_t lag) {
  double rises = 0, falls = 0;
  for (std::size_t at = lag; at < all.size(); ++at)
    (all[at] > all[at - lag] ? rises : falls) += std::islessgreater(all[at], all[at - lag]);
  return {rises, falls};
}

inline double sum_of(const std::vector<double>& all) { return std::reduce(all.begin(), all.end()); }

// The lower of the middle two, or the same at another share of them. 0 of none.
inline double median(std::vector<double> values, double share = 0.5) {
  if (values.empty()) return 0;
  const auto at = values.begin() + static_cast<std::ptrdiff_t>(share * (values.size() - 1));
  std::ranges::nth_element(values, at);
  return *at;
}

}  // namespace layercast::inline scenario
