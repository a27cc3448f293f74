#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace layercast::inline results {

// A supervisor's word that one of the scenario's faults has struck its node.
struct FaultRecord {
  std::chrono::nanoseconds at{};  // In run time.
  std::uint32_t index = 0;        // Among the scenario's faults.
  // It has held for all its time, or to the end of the last block.
  bool has_lasted = false;
  // It has held for all its time, or to the last deadline. Nobody can lift it before its time now.
  bool is_final = false;

  auto operator<=>(const FaultRecord&) const = default;
};

}  // namespace layercast::inline results
