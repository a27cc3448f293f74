#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace layercast::inline results {

// A tower's word that a process of a host was there, and did not get through its start.
struct HeldStart {
  std::uint32_t host = 0;
  // In run time.
  std::chrono::nanoseconds from{};
  std::chrono::nanoseconds to{};
  // It then ended by its own fault.
  bool has_failed = false;

  auto operator<=>(const HeldStart&) const = default;
};

}  // namespace layercast::inline results
