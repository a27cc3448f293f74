#include "cluster/feed/protocol/feed_schedule.h"

#include <algorithm>

#include "core/coding/air.h"

namespace layercast::inline feed {
namespace {

// A dense schedule gets smaller bundles, so that a relay can pass one on while the next arrives.
constexpr std::size_t kMostBundleBytes = 256 << 10;

}  // namespace

FeedSchedule::FeedSchedule(const Scenario& scenario)
    : timeline_(scenario.timeline()),
      segments_(scenario.segments),
      slot_bytes_(slot_bytes(scenario.packet_bytes)) {
  const auto period_of = [this](std::uint32_t slot) {
    return timeline_.start_of_slot(slot) / kBundlePeriod;
  };
  for (std::uint32_t slot = 0; slot < timeline_.slots(); ++slot) {
    if (slot == 0 || period_of(slot) != period_of(cuts_.back()) ||
        (slot - cuts_.back()) * slot_bytes_ >= kMostBundleBytes) {
      cuts_.push_back(slot);
    }
  }
  cuts_.push_back(timeline_.slots());
}

SlotNumber FeedSchedule::next_to_send(Duration time) const {
  const std::uint32_t frame = frame_at(time + ahead());
  if (frame == segments_) return end();
  const Duration within = time + ahead() - timeline_.frame_start(frame);
  const auto is_due = [&](std::uint32_t slot) { return timeline_.start_of_slot(slot) <= within; };
  const auto next = std::partition_point(cuts_.begin(), cuts_.end() - 1, is_due);
  return first_slot_of(frame) + *next;
}

std::uint32_t FeedSchedule::oldest_on_air(Duration time) const {
  return frame_at(time - timeline_.block_end(0) + timeline_.frame_length());
}

std::uint32_t FeedSchedule::frame_at(Duration time) const {
  return std::clamp<std::int64_t>(time / timeline_.frame_length(), 0, segments_);
}

Range FeedSchedule::bundle_of(SlotNumber slot) const {
  const SlotNumber base = first_slot_of(segment_of(slot));
  const auto next = std::ranges::upper_bound(cuts_, slot - base);
  return {base + *(next - 1), base + *next};
}

bool FeedSchedule::fits(const Bundle& bundle) const {
  return bundle.first_slot < end() && bundle.slots() == bundle_of(bundle.first_slot) &&
         std::ranges::all_of(bundle.packets, [this](const std::string& packet) {
           return packet.size() <= slot_bytes_;
         });
}

std::uint64_t FeedSchedule::slots_in(std::size_t bytes) const {
  return std::max<std::uint64_t>(1, bytes / slot_bytes_);
}

std::size_t FeedSchedule::burst_bytes() const {
  const std::size_t frames =
      std::max<std::size_t>(1, std::chrono::seconds(1) / timeline_.frame_length());
  return frames * timeline_.slots() * slot_bytes_;
}

}  // namespace layercast::inline feed
