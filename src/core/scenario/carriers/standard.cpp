#include "core/scenario/carriers/standard.h"

#include <cmath>

namespace layercast::inline scenario {

double StandardMode::threshold_db() const {
  constexpr double kGapDb = 4.5;
  // Rounded, so that no plan depends on the last bit of a logarithm.
  return std::round(100 * (10 * std::log10(std::exp2(bits_per_element) - 1) + kGapDb)) / 100;
}

}  // namespace layercast::inline scenario
