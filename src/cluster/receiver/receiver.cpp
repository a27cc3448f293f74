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
      player_(settings, share, ring, table) {}

bool Receiver::step() {
  const std::uint32_t bell = ring_.bell();
  const std::optional<Schedule> schedule = ring_.schedule();
  if (!schedule) {
    ring_.sleep(bell, kWaitForSchedule);
    return true;
  }
  update_tasks(*schedule);
  const Duration now = BootClock::now() - schedule->origin;
  table_.set_due_at(tasks_.empty() ? Duration::max() : now);
  if (tasks_.empty()) return false;

  const auto due = std::ranges::find_if(tasks_, [&](const Task& task) { return is_due(task); });
  if (due == tasks_.end()) {
    Duration longest = Duration::max();
    for (const Task& task : tasks_) longest = std::min(longest, until_look(task));
    // The host rings at the block's end.
    const Duration bell_time = scenario_.times().block_end(tasks_.front().segment);
    table_.set_due_at(std::clamp(bell_time, now, now + std::max(longest, Duration::zero())));
    ring_.sleep(bell, longest);
  } else if (work_on(*due)) {
    tasks_.erase(due);
  }
  return true;
}

// Keeps a task for every segment that has begun and can still be played, and for the next.
void Receiver::update_tasks(const Schedule& schedule) {
  const Duration now = BootClock::now() - schedule.origin;
  std::uint32_t first_open = schedule.unsealed;
  while (first_open < scenario_.segments && is_past_deadline(first_open)) ++first_open;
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

bool Receiver::is_past_deadline(std::uint32_t segment) const {
  return ring_.time_of(segment) >= scenario_.deadline_of(segment);
}

Duration Receiver::until_look(const Task& task) const {
  return task.next_look - ring_.time_of(task.segment);
}

bool Receiver::is_due(const Task& task) const {
  return until_look(task) <= Duration::zero() ||
         ((task.phones_left > 0 || is_complete(task.segment)) && may_write(task.segment));
}

// Returns whether the segment is finished with.
bool Receiver::work_on(Task& task) {
  const std::uint32_t phones = share_.phones();
  task.next_look = next_look(scenario_, phones, task.segment, ring_.time_of(task.segment));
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
  return is_past_deadline(task.segment) ||
         (task.slots_seen < scenario_.budget && is_complete(task.segment)) ||
         (&task != &tasks_.front() && is_due(tasks_.front()));
}

}  // namespace layercast::inline receiver
