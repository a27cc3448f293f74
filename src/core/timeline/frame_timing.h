#pragma once

#include <cstdint>
#include <optional>

namespace layercast::inline timeline {

// Air time that fills only the first `on_ms` of every `period_ms`. The periods start afresh
// with each frame.
struct AirWindows {
  double period_ms = 0;
  double on_ms = 0;
};

// When a frame's slots are on air: evenly spaced over its air time.
struct FrameTiming {
  std::uint32_t slots = 0;
  double segment_ms = 0;
  std::optional<AirWindows> air;

  // The share of the time that is on air. A period that the frame cuts short changes it.
  double air_share() const { return slot_ms() * slots / segment_ms; }

  // From one slot to the next, within a window.
  double slot_ms() const;

  // From the start of the frame.
  double start_ms(std::uint32_t slot) const;

  // The first slot that starts at or after this time, or `slots` if none does.
  std::uint32_t first_slot_from(double ms) const;

  // How many slots have ended by a time within the frame.
  std::uint32_t slots_over_by(double ms) const;

  // The first later slot with a pause in the air time before it, or `slots` if there is none.
  std::uint32_t next_window(std::uint32_t slot) const;
};

}  // namespace layercast::inline timeline
