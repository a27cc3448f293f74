#include "cluster/host/previewer.h"

#include <algorithm>
#include <utility>

#include "cluster/feed/timing.h"
#include "results/outcomes/precedence.h"

namespace layercast::inline host {
namespace {

bool is_decided_by_the_radio(const Batch& batch) {
  for (std::uint32_t seat = 0; seat < batch.outcomes.size(); ++seat) {
    if (home_contender(batch, seat).standing != Standing::kSure) return false;
  }
  const auto was_on_time = [](const Guests& guests) {
    return guests.crashed_places.empty() &&
           std::ranges::count(guests.outcomes, Cause::kMissed, &Outcome::cause) == 0;
  };
  return batch.missing_slots.empty() && std::ranges::all_of(batch.guests, was_on_time);
}

}  // namespace

Previewer::Previewer(const SegmentTimes& times, Handlers handlers)
    : times_(times), handlers_(std::move(handlers)) {}

void Previewer::offer(Batch batch, Instant now, Duration time) {
  if ((batch.outcomes.empty() && batch.guests.empty()) || !is_decided_by_the_radio(batch)) return;
  const Duration spare = times_.deadline(batch.segment) - time;
  waiting_.push_back({std::move(batch), now, spare});
}

bool Previewer::review(std::span<const ClockReading> readings, std::uint32_t first_unsealed,
                       Instant now) {
  for (Waiting& one : std::exchange(waiting_, {})) {
    if (one.batch.segment < first_unsealed) continue;
    if (!is_confirmed(one, readings)) {
      waiting_.push_back(std::move(one));
      continue;
    }
    sent_.note(one.batch.segment, now, one.spare);
    handlers_.send(std::move(one.batch));
  }
  // Without the operator, a reading comes one tier down the tree with each question.
  return !waiting_.empty() && now < waiting_.back().done_by + kSilence;
}

void Previewer::take_back(const LeapRecord::Behind& behind) {
  std::erase_if(waiting_, [&](const Waiting& one) { return one.done_by < behind.until; });
  const RangeSet suspect = sent_.take_back(behind);
  for (const Range segments : suspect.ranges()) handlers_.withdraw(segments);
}

bool Previewer::is_confirmed(const Waiting& one, std::span<const ClockReading> readings) const {
  TowerSet towers = 0;
  for (const ClockReading& reading : readings) {
    towers |= reading.shows_timely_for(one.done_by, times_.deadline(one.batch.segment));
  }
  return towers == kBothTowers;
}

}  // namespace layercast::inline host
