#pragma once

#include <cstdint>
#include <optional>

namespace layercast {

// Air time that fills only the first `on_ms` of every `period_ms`.
struct AirWindows {
  double period_ms = 0;
  double on_ms = 0;
};

// When a segment's slots are on air: evenly spaced over its air time.
struct SlotTiming {
  std::uint32_t slots = 0;
  double segment_ms = 0;
  std::optional<AirWindows> air;

  // From the start of the segment.
  double start_ms(std::uint32_t slot) const;
};

}  // namespace layercast
