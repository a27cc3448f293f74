#include "core/timeline/timeline.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/error.h"

namespace layercast::inline timeline {
namespace {

Duration from_ms(double ms) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(ms));
}

// For each slot of a frame, how many frames earlier its owner began.
std::vector<std::uint32_t> deal_frame(const FrameTiming& frame, Spread spread) {
  const std::uint64_t slots = frame.slots;
  const double frames = std::floor(spread.ms / frame.segment_ms);
  const std::uint64_t run_on = static_cast<std::uint64_t>(frames) * slots +
                               frame.slots_over_by(spread.ms - frames * frame.segment_ms);
  const std::uint64_t edge = std::min(run_on, slots) * spread.edge_percent / 100;

  std::vector<std::uint32_t> lags(slots);
  for (std::uint32_t slot = 0; slot < slots; ++slot) {
    const std::uint64_t to_span_end = slots + run_on - 1 - slot;
    const auto oldest = static_cast<std::uint32_t>(to_span_end / slots);
    const bool at_head = slot < edge;
    const bool at_tail = to_span_end % slots < edge;
    if (at_head && at_tail) {
      lags[slot] = slot % 2 * oldest;
    } else if (at_head || at_tail) {
      lags[slot] = at_tail ? oldest : 0;
    } else {
      lags[slot] = slot % (oldest + 1);
    }
  }
  return lags;
}

}  // namespace

Timeline::Timeline(const FrameTiming& frame, Spread spread, std::uint32_t deadline_ms,
                   Duration extra_head_start)
    : SegmentTimes(from_ms(frame.segment_ms), from_ms(spread.ms), from_ms(deadline_ms),
                   extra_head_start),
      frame_(frame),
      offsets_(frame.slots),
      block_slots_(frame.slots) {
  ensure(frame.slots > 0 && spread.edge_percent <= kMaxEdgePercent);
  const std::vector<std::uint32_t> lags = deal_frame(frame, spread);
  // A counting sort by lag puts the slots in the order of time.
  std::vector<std::uint32_t> next(std::ranges::max(lags) + 1);
  for (const std::uint32_t lag : lags) ++next[lag];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  for (std::uint32_t slot = 0; slot < slots(); ++slot) {
    block_slots_[slot] = next[lags[slot]]++;
    offsets_[block_slots_[slot]] = std::uint64_t{lags[slot]} * slots() + slot;
  }
}

double Timeline::offset_ms(std::uint64_t offset) const {
  const std::uint64_t frames = offset / slots();
  return static_cast<double>(frames) * frame_.segment_ms + frame_.start_ms(offset % slots());
}

std::uint64_t Timeline::run_slot(BlockSlot slot) const {
  return std::uint64_t{slot.segment} * slots() + offsets_[slot.slot];
}

std::optional<BlockSlot> Timeline::owner(std::uint64_t run_slot) const {
  const std::uint32_t slot = block_slots_[run_slot % slots()];
  if (run_slot < offsets_[slot]) return std::nullopt;
  return BlockSlot{static_cast<std::uint32_t>((run_slot - offsets_[slot]) / slots()), slot};
}

Duration Timeline::start_of_slot(std::uint64_t run_slot) const {
  return frame_start(run_slot / slots()) + from_ms(frame_.start_ms(run_slot % slots()));
}

}  // namespace layercast::inline timeline
