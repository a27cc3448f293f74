#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace layercast::inline results {

// A tower's word that a process of a host was there, and got no further.
struct Holdup {
  std::uint32_t host = 0;
  // In run time.
  std::chrono::nanoseconds from{};
  std::chrono::nanoseconds to{};
  // It then ended by its own fault.
  bool has_failed = false;
  // It had got through its start before.
  bool has_started = false;

  auto operator<=>(const Holdup&) const = default;
};

}  // namespace layercast::inline results
