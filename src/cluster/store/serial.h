#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>

namespace layercast::inline store {

// A number above `known`, whatever the wall clock says. A sane clock also puts it above the numbers
// that were given out earlier and then lost with every disk that knew of them.
inline std::uint64_t serial_after(std::uint64_t known) {
  const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
  const std::int64_t milliseconds = since_1970 / std::chrono::milliseconds(1);
  return std::max<std::uint64_t>(known + 1, std::max<std::int64_t>(milliseconds, 0));
}

// When a serial was given out, if that clock was sane.
inline std::time_t time_of(std::uint64_t serial) { return serial / std::milli::den; }

}  // namespace layercast::inline store
