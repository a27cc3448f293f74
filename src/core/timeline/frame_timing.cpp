#include "core/timeline/frame_timing.h"

#include <algorithm>
#include <cmath>

namespace layercast::inline timeline {
namespace {

// How much of the segment's first `ms` is air time.
double air_time_before(double ms, const std::optional<AirWindows>& air) {
  if (!air) return ms;
  const double periods = std::floor(ms / air->period_ms);
  return periods * air->on_ms + std::min(ms - periods * air->period_ms, air->on_ms);
}

double air_time_before_slot(const FrameTiming& timing, std::uint32_t slot) {
  return slot * air_time_before(timing.segment_ms, timing.air) / timing.slots;
}

double windows_before_slot(const FrameTiming& timing, std::uint32_t slot) {
  return std::floor(air_time_before_slot(timing, slot) / timing.air->on_ms);
}

}  // namespace

double FrameTiming::slot_ms() const { return air_time_before_slot(*this, 1); }

double FrameTiming::start_ms(std::uint32_t slot) const {
  const double pauses = air ? windows_before_slot(*this, slot) * (air->period_ms - air->on_ms) : 0;
  return air_time_before_slot(*this, slot) + pauses;
}

std::uint32_t FrameTiming::first_slot_from(double ms) const {
  if (ms >= segment_ms) return slots;
  const double exact = air_time_before(ms, air) * slots / air_time_before(segment_ms, air);
  auto slot = static_cast<std::uint32_t>(std::clamp<double>(std::ceil(exact), 0, slots));
  if (air) {
    // Rounding can put a slot on the wrong side of a whole pause, so start_ms has the last word.
    if (slot > 0 && start_ms(slot - 1) >= ms) --slot;
    if (slot < slots && start_ms(slot) < ms) ++slot;
  }
  return slot;
}

std::uint32_t FrameTiming::slots_over_by(double ms) const {
  return static_cast<std::uint32_t>(air_time_before(ms, air) * slots /
                                    air_time_before(segment_ms, air));
}

std::uint32_t FrameTiming::next_window(std::uint32_t slot) const {
  if (!air || air->on_ms == air->period_ms) return slots;
  const double mid_pause = (air->on_ms + air->period_ms) / 2;
  const double pause = windows_before_slot(*this, slot) * air->period_ms + mid_pause;
  return std::max(slot + 1, first_slot_from(pause));
}

}  // namespace layercast::inline timeline
