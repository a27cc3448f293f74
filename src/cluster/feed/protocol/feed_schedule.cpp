#include "cluster/feed/protocol/feed_schedule.h"

#include <algorithm>

#include "core/coding/air.h"

namespace layercast::inline feed {
namespace {

// A dense schedule gets smaller bundles, so that a relay can pass one on while the next arrives.
constexpr std::size_t kMostBundleBytes = 256 << 10;

}  // namespace

FeedSchedule::FeedSchedule(const Scenario& scenario)
    : segments_(scenario.segments),
      segment_length_(scenario.start_of(1)),
      deadline_(std::chrono::milliseconds(scenario.deadline_ms)),
      packet_size_(kHeaderBytes + scenario.packet_bytes) {
  const FrameTiming timing = scenario.timing();
  for (std::uint32_t slot = 0; slot < timing.slots; ++slot) {
    starts_.push_back(from_seconds(timing.start_ms(slot) / std::milli::den));
    if (slot == 0 || starts_[slot] / kBundlePeriod != starts_[slot - 1] / kBundlePeriod ||
        (slot - cuts_.back()) * packet_size_ >= kMostBundleBytes) {
      cuts_.push_back(slot);
    }
  }
  cuts_.push_back(timing.slots);
}

Duration FeedSchedule::start_of(SlotNumber slot) const {
  return segment_of(slot) * segment_length_ + starts_[slot % starts_.size()];
}

std::uint32_t FeedSchedule::segment_at(Duration time) const {
  return std::clamp<std::int64_t>(time / segment_length_, 0, segments_);
}

SlotNumber FeedSchedule::next_slot(Duration time) const {
  const std::uint32_t segment = segment_at(time);
  const auto next = std::ranges::upper_bound(starts_, time - segment * segment_length_);
  return std::min(end(), first_slot_of(segment) + (next - starts_.begin()));
}

SlotNumber FeedSchedule::oldest_useful(Duration time) const {
  return first_slot_of(segment_at(time - deadline_));
}

Range FeedSchedule::bundle_of(SlotNumber slot) const {
  const SlotNumber base = first_slot_of(segment_of(slot));
  const auto next = std::ranges::upper_bound(cuts_, slot - base);
  return {base + *(next - 1), base + *next};
}

bool FeedSchedule::fits(const Bundle& bundle) const {
  return bundle.first_slot < end() && bundle.slots() == bundle_of(bundle.first_slot) &&
         std::ranges::all_of(bundle.packets, [this](const std::string& packet) {
           return packet.empty() || packet.size() == packet_size_;
         });
}

std::size_t FeedSchedule::burst_bytes() const {
  const std::size_t segments = std::max<std::size_t>(1, std::chrono::seconds(1) / segment_length_);
  return segments * starts_.size() * packet_size_;
}

}  // namespace layercast::inline feed
