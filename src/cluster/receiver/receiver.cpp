#include "cluster/receiver/receiver.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "cluster/receiver/timetable.h"

namespace layercast::inline receiver {
namespace {

using namespace std::chrono_literals;

// No bell tells that a segment is sealed.
constexpr Duration kWaitForSeal = 5ms;

}  // namespace

Receiver::Receiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
                   ResultTable& table, std::uint32_t waves, WaveLane* lane, Clocks clocks)
    : scenario_(settings.scenario),
      number_(share.number_in_run()),
      waves_(waves),
      ring_(ring),
      table_(table),
      lane_(lane),
      now_(clocks.now),
      player_(settings, share, ring, table, std::move(clocks)) {}

bool Receiver::step() {
  const std::uint32_t bell = ring_.bell();
  const std::optional<Duration> rest = work();
  if (lane_ != nullptr && rest != Duration::zero()) {
    lane_->leave();
  } else if (lane_ != nullptr && !lane_->await_turn()) {
    // Lanes that share a core then change places between cohorts, where no margin is running.
    std::this_thread::yield();
  }
  if (rest) ring_.sleep(bell, *rest);
  return rest.has_value();
}

std::optional<Duration> Receiver::work() {
  const std::optional<Schedule> schedule = ring_.schedule();
  if (!schedule) return kWaitForSchedule;
  const Instant now = now_();
  update_passes(*schedule, now);
  if (passes_.empty()) {
    table_.set_due_at(Duration::max());
    return std::nullopt;
  }

  const Duration time = now - schedule->origin;
  Duration rest = Duration::max();
  for (Pass& pass : passes_) {
    rest = std::min(rest,
                    std::max(until_due(pass.segment(), *schedule, now), pass.rests_until() - now));
    if (rest > Duration::zero()) continue;
    table_.set_due_at(time);
    if (lane_ == nullptr || lane_->enter(pass.segment(), now)) player_.play_cohort(pass, now);
    return Duration::zero();
  }
  const std::uint32_t next = passes_.front().segment();
  const Duration start =
      scenario_.times().opening(next) + wave_delay(scenario_, waves_, number_, next);
  table_.set_due_at(std::max({time, start, passes_.front().rests_until() - schedule->origin}));
  return rest;
}

// Keeps a pass for every segment that has begun and can still be played, and for the next.
void Receiver::update_passes(const Schedule& schedule, Instant now) {
  std::uint32_t first_open = schedule.unsealed;
  while (first_open < scenario_.segments &&
         ring_.time_of(first_open, now) >= scenario_.deadline_of(first_open)) {
    ++first_open;
  }
  std::erase_if(passes_,
                [&](const Pass& pass) { return pass.is_over() || pass.segment() < first_open; });

  next_segment_ = std::max(next_segment_, first_open);
  const std::uint32_t upcoming =
      std::max(first_open, first_block_after(scenario_, now - schedule.origin));
  for (; next_segment_ < scenario_.segments && (next_segment_ <= upcoming || passes_.empty());
       ++next_segment_) {
    passes_.push_back(player_.begin(next_segment_));
  }
  table_.set_reached(passes_.empty() ? next_segment_ : passes_.front().segment());
}

Duration Receiver::until_due(std::uint32_t segment, const Schedule& schedule, Instant now) const {
  const SegmentTimes times = scenario_.times();
  const Duration time = ring_.time_of(segment, now);
  if (ring_.arrived(segment) < scenario_.budget) {
    return std::max(times.deadline(segment) - time, Duration(1));
  }
  // A host that stands still has yet to read the older segment in the same row.
  if (segment >= schedule.unsealed + ResultTable::rows_for(scenario_)) return kWaitForSeal;
  // A block that is published has opened, so the first wave needs no clock.
  const Duration delay = wave_delay(scenario_, waves_, number_, segment);
  return delay == Duration::zero() ? delay : times.opening(segment) + delay - time;
}

}  // namespace layercast::inline receiver
