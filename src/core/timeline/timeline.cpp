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

Duration filming(const FrameTiming& frame) {
  return frame.chunk_ms > 0 ? from_ms(frame.segment_ms) : Duration::zero();
}

// Early slots for each millisecond from the first chunk on.
double early_rate(const FrameTiming& frame, Spread spread) {
  const double even = std::floor(even_early_share(frame, spread.ms) * frame.slots);
  const double slots = std::min<double>(spread.early_slots, even);
  return slots > 0 ? slots / (frame.segment_ms - frame.chunk_ms) : 0;
}

// For each slot of a frame, how many frames earlier its owner began.
std::vector<std::uint32_t> deal_frame(const FrameTiming& frame, Spread spread) {
  const std::uint64_t slots = frame.slots;
  const double frames = std::floor(spread.ms / frame.segment_ms);
  const std::uint64_t run_on = static_cast<std::uint64_t>(frames) * slots +
                               frame.slots_over_by(spread.ms - frames * frame.segment_ms);
  const std::uint64_t edge = std::min(run_on, slots) * spread.edge_percent / 100;

  const double rate = early_rate(frame, spread);
  const std::uint32_t filmed = frame.chunk_ms > 0 ? 1 : 0;

  std::vector<std::uint32_t> lags(slots);
  for (std::uint32_t slot = 0, early = 0; slot < slots; ++slot) {
    if (rate > 0 && early + 0.5 <= rate * (frame.start_ms(slot) - frame.chunk_ms)) {
      ++early;
      continue;
    }
    const std::uint64_t to_span_end = slots + run_on - 1 - slot;
    const auto oldest = static_cast<std::uint32_t>(to_span_end / slots);
    const bool at_head = slot < edge && rate == 0;
    const bool at_tail = to_span_end % slots < edge;
    if (at_head && at_tail) {
      lags[slot] = slot % 2 * oldest;
    } else if (at_head || at_tail) {
      lags[slot] = at_tail ? oldest : 0;
    } else {
      lags[slot] = (slot - early) % (oldest + 1);
    }
    lags[slot] += filmed;
  }
  return lags;
}

}  // namespace

double even_early_share(const FrameTiming& frame, std::uint32_t spread_ms) {
  const double early_ms = frame.chunk_ms > 0 ? frame.segment_ms - frame.chunk_ms : 0;
  return early_ms / (early_ms + frame.segment_ms + spread_ms);
}

Timeline::Timeline(const FrameTiming& frame, Spread spread, std::uint32_t deadline_ms,
                   Duration extra_head_start)
    : SegmentTimes(from_ms(frame.segment_ms), filming(frame) + from_ms(spread.ms),
                   filming(frame) + from_ms(deadline_ms), extra_head_start),
      frame_(frame),
      offsets_(frame.slots),
      block_slots_(frame.slots) {
  ensure(frame.slots > 0 && spread.edge_percent <= kMaxEdgePercent);
  const std::vector<std::uint32_t> lags = deal_frame(frame, spread);
  // A counting sort by lag puts the slots in the order of time.
  std::vector<std::uint32_t> next(std::ranges::max(lags) + 1);
  for (const std::uint32_t lag : lags) ++next[lag];
  early_slots_ = frame.chunk_ms > 0 ? next.front() : 0;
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
