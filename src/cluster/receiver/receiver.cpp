#include "cluster/receiver/receiver.h"

#include <algorithm>

#include "cluster/receiver/timetable.h"
#include "core/base/random.h"

namespace layercast::inline receiver {
namespace {

using namespace std::chrono_literals;

// A pass can break off after every so many phones.
constexpr std::uint32_t kPhonesAtOnce = 32;

constexpr Duration kWaitForSchedule = 10s;

}  // namespace

Receiver::Receiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
                   ResultTable& table)
    : scenario_(settings.scenario),
      share_(share),
      ring_(ring),
      table_(table),
      player_(settings, share, ring, table),
      gaps_(scenario_) {}

bool Receiver::step() {
  const std::uint32_t bell = ring_.bell();
  const std::optional<Schedule> schedule = ring_.schedule();
  if (!schedule) {
    sleep(bell, kWaitForSchedule);
    return true;
  }
  const Duration now = ring_.run_time();
  update_tasks(*schedule, now);
  if (tasks_.empty()) return false;

  const auto due =
      std::ranges::find_if(tasks_, [&](const Task& task) { return is_due(task, now); });
  if (due == tasks_.end()) {
    note_gap();
    sleep(bell, std::ranges::min(tasks_, {}, &Task::next_look).next_look - ring_.run_time());
  } else if (work_on(*due)) {
    tasks_.erase(due);
  }
  return true;
}

// Keeps a task for every segment that has begun and can still be played, and for the next.
void Receiver::update_tasks(const Schedule& schedule, Duration now) {
  const std::uint32_t first_open =
      std::max(schedule.unsealed, first_segment_after(scenario_, now - scenario_.deadline_of(0)));
  // A gap must be in the result table before the host can see that the segment was given up.
  if (!tasks_.empty() && tasks_.front().segment < first_open) note_gap();
  std::erase_if(tasks_, [&](const Task& task) { return task.segment < first_open; });

  next_segment_ = std::max(next_segment_, first_open);
  const std::uint32_t upcoming = std::max(first_open, first_segment_after(scenario_, now));
  for (; next_segment_ < scenario_.segments && (next_segment_ <= upcoming || tasks_.empty());
       ++next_segment_) {
    // Under overload the last phones go unplayed, so each segment starts with other ones.
    Random order(Stream::kPlayingOrder, {share_.phone_at(0), next_segment_});
    tasks_.push_back({.segment = next_segment_,
                      .next_look = next_look(scenario_, share_.phones(), next_segment_, now),
                      .place = order.below(share_.phones())});
  }
  table_.set_reached(tasks_.empty() ? next_segment_ : tasks_.front().segment);
}

// A host that stands still has yet to read the older segment in the same row.
bool Receiver::may_write(std::uint32_t segment) const {
  return segment < ring_.schedule()->unsealed + ResultTable::rows_for(scenario_);
}

bool Receiver::is_complete(std::uint32_t segment) const {
  return ring_.arrived(segment) == scenario_.budget;
}

bool Receiver::is_due(const Task& task, Duration now) const {
  return now >= task.next_look ||
         ((task.phones_left > 0 || is_complete(task.segment)) && may_write(task.segment));
}

// Returns whether the segment is finished with.
bool Receiver::work_on(Task& task) {
  const std::uint32_t phones = share_.phones();
  task.next_look = next_look(scenario_, phones, task.segment, ring_.run_time());
  if (!may_write(task.segment)) return false;

  // The pass that begins with a complete block is the last, and every phone must have it.
  const std::uint32_t arrived = ring_.arrived(task.segment);
  const bool complete = arrived == scenario_.budget;
  if (arrived > task.slots_seen && (task.phones_left == 0 || complete)) {
    task.slots_seen = arrived;
    task.phones_left = phones;
  }
  if (task.phones_left > 0)
    player_.tune(task.segment, complete ? Patience::kLastChance : Patience::kWait);
  while (task.phones_left > 0) {
    const std::uint32_t some = std::min(task.phones_left, kPhonesAtOnce);
    player_.play(task.place, some);
    task.place = (task.place + some) % phones;
    task.phones_left -= some;
    if (task.phones_left > 0 && must_break_off(task)) return false;
  }
  return complete;
}

bool Receiver::must_break_off(const Task& task) const {
  const Duration now = ring_.run_time();
  return now >= scenario_.deadline_of(task.segment) ||
         (task.slots_seen < scenario_.budget && is_complete(task.segment)) ||
         (&task != &tasks_.front() && is_due(tasks_.front(), now));
}

void Receiver::sleep(std::uint32_t bell, Duration longest) {
  const Instant start = BootClock::now();
  gaps_.excuse(ring_.sleep(bell, start + longest) - start);
}

void Receiver::note_gap() {
  const std::optional<Instant> since = gaps_.find_gap();
  if (!since) return;
  const Schedule schedule = *ring_.schedule();
  const Range turns = turns_in(scenario_, {*since - schedule.origin, ring_.run_time()});
  for (std::uint32_t segment = std::max<std::uint32_t>(turns.begin, schedule.unsealed);
       segment < turns.end && may_write(segment); ++segment) {
    table_.set_paused(segment);
  }
}

}  // namespace layercast::inline receiver
