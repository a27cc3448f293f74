#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "core/scenario/load.h"

namespace layercast::inline sweep {

inline constexpr std::size_t kMaxPoints = 10'000;

struct Axis {
  // A key as --set takes it, or "phones" for the total that --phones scales to.
  std::string key;
  std::vector<std::string> values;
};

// Every combination of some keys' values. From point to point, the first key changes fastest.
class Grid {
 public:
  // Each is KEY=A,B,C, where any of the values may be FROM:TO:STEP. A comma in brackets, braces
  // or quotes parts nothing. Throws BadInput.
  explicit Grid(const std::vector<std::string>& varied);

  const std::vector<Axis>& axes() const { return axes_; }
  std::size_t points() const { return points_; }

  // One for each axis.
  std::vector<std::string> values_at(std::size_t point) const;

  // `base` with the point's values, which win over its own.
  ScenarioRequest request_at(std::size_t point, ScenarioRequest base) const;

 private:
  std::vector<Axis> axes_;
  std::size_t points_ = 1;
};

}  // namespace layercast::inline sweep
