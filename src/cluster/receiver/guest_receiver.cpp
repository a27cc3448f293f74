#include "cluster/receiver/guest_receiver.h"

#include <algorithm>
#include <utility>

#include "cluster/receiver/timetable.h"

namespace layercast::inline receiver {
namespace {

using namespace std::chrono_literals;

// No bell tells that a core is free, or that a segment is sealed.
Duration poll_period(const SegmentTimes& times) {
  return std::min<Duration>(2ms, times.frame_length() / 100);
}

// Long beside a poll, and short beside a frame.
Duration turn_at_a_core(const SegmentTimes& times) { return 12 * poll_period(times); }

// A receiver at work says so before each cohort. One that has not for this long stands still.
Duration longest_cohort(const SegmentTimes& times) {
  return std::min<Duration>(250ms, (times.deadline(0) - times.opening(0)) / 8);
}

// Cohorts may double, and may have to wait a few time slices for their core.
Duration time_to_allow(const SegmentTimes& times, Duration last_cohort) {
  return std::min(times.margin() / 4, 2 * last_cohort + 20ms);
}

}  // namespace

GuestReceiver::GuestReceiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
                             ResultTable& table, std::span<const ResultTable> homes, Clocks clocks)
    : scenario_(settings.scenario),
      number_(share.number_among_guests()),
      ring_(ring),
      table_(table),
      homes_(homes),
      now_(clocks.now),
      player_(settings, share, ring, table, std::move(clocks)) {}

bool GuestReceiver::step() {
  const std::uint32_t bell = ring_.bell();
  const std::optional<Duration> rest = work();
  if (rest) ring_.sleep(bell, *rest);
  return rest.has_value();
}

std::optional<Duration> GuestReceiver::work() {
  const SegmentTimes times = scenario_.times();
  const std::uint32_t edition = ring_.seating().edition();
  const std::optional<Schedule> schedule = ring_.schedule();
  if (!schedule) return kWaitForSchedule;
  const Instant now = now_();
  const Duration time = now - schedule->origin;
  give_up_the_overdue(*schedule, now);

  const std::uint32_t unlisted =
      std::min(scenario_.segments, schedule->unsealed + ring_.seating().shape().rows);
  std::uint32_t reached = std::max(first_open_, unlisted);
  Pass* pass = nullptr;
  for (std::uint32_t segment = first_open_; segment < unlisted && pass == nullptr; ++segment) {
    const bool is_published = ring_.arrived(segment) == scenario_.budget;
    if (is_published) pass = pass_with_work(segment);
    if (!is_published || pass != nullptr) reached = std::min(reached, segment);
  }
  table_.set_reached(reached, edition);

  if (pass != nullptr && now >= pass->rests_until() && has_a_core(*schedule, time)) {
    table_.set_due_at(time);
    player_.play_cohort(*pass, now);
    last_cohort_ = now_() - now;
    return Duration::zero();
  }
  const bool awaits_a_seal =
      unlisted < scenario_.segments && ring_.arrived(unlisted) == scenario_.budget;
  // Waking once in a frame lets the host see that it is not held.
  const Duration rest =
      pass != nullptr || awaits_a_seal ? poll_period(times) : times.frame_length();
  const bool is_over = first_open_ == scenario_.segments;
  table_.set_due_at(is_over ? Duration::max() : time + rest);
  return is_over ? std::nullopt : std::optional(rest);
}

void GuestReceiver::give_up_the_overdue(const Schedule& schedule, Instant now) {
  const Instant done = now + time_to_allow(scenario_.times(), last_cohort_);
  first_open_ = std::max(first_open_, schedule.unsealed);
  while (first_open_ < scenario_.segments &&
         ring_.time_of(first_open_, done) >= last_decode_time(scenario_, first_open_)) {
    ++first_open_;
  }
  passes_.erase(passes_.begin(), passes_.lower_bound(first_open_));
}

// A further pass over a list that has grown leaves out the guests that have their result.
Pass* GuestReceiver::pass_with_work(std::uint32_t segment) {
  const auto last = passes_.find(segment);
  const bool has_begun = last != passes_.end();
  if (has_begun && !last->second.is_over()) return &last->second;
  const Cast& cast = player_.cast();
  if (cast.places(segment) <= (has_begun ? last->second.places() : 0) || !ring_.is_whole(segment)) {
    return nullptr;
  }
  return &passes_.insert_or_assign(segment, cast.begin(segment)).first->second;
}

// The first in line has the first core that the homes leave, and the last has the last. All have as
// many guests, so they change places by the clock.
bool GuestReceiver::has_a_core(const Schedule& schedule, Duration time) {
  const std::uint32_t line = ring_.seating().shape().guest_receivers;
  const auto turn = static_cast<std::uint64_t>(time / turn_at_a_core(scenario_.times()));
  const std::uint32_t cores = line - (turn % line + number_) % line;
  const Duration since = time - longest_cohort(scenario_.times());
  // Those that were at work are looked at first, since there may be thousands of others.
  const std::size_t first = next_home_;
  std::uint32_t at_work = 0;
  for (std::size_t i = 0; i < homes_.size() && at_work < cores; ++i) {
    const std::size_t home = (first + i) % homes_.size();
    const Duration due = homes_[home].due_at();
    // One may have begun a cohort since `time` was read.
    if (due > time && due <= time + poll_period(scenario_.times())) time = now_() - schedule.origin;
    if (due <= since || due > time) continue;
    if (at_work++ == 0) next_home_ = home;
  }
  return at_work < cores;
}

}  // namespace layercast::inline receiver
