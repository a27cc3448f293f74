#include "cluster/receiver/receiver.h"

#include <algorithm>
#include <array>

#include "cluster/receiver/timetable.h"
#include "core/base/random.h"

namespace layercast::inline receiver {
namespace {

using namespace std::chrono_literals;

// Tries come at half the time left, until that is less than this.
constexpr Duration kShortestRetry = 10ms;

constexpr Duration kWaitForSchedule = 10s;

}  // namespace

Receiver::Receiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
                   ResultTable& table)
    : run_(settings.id),
      scenario_(settings.scenario),
      share_(share),
      ring_(ring),
      table_(table),
      gaps_(scenario_) {}

bool Receiver::step() {
  const std::uint32_t bell = ring_.bell();
  const std::optional<Schedule> schedule = ring_.schedule();
  if (!schedule) {
    sleep(bell, kWaitForSchedule);
    return true;
  }
  const Duration now = run_time();
  update_tasks(*schedule, now);
  if (tasks_.empty()) return false;

  const auto due =
      std::ranges::find_if(tasks_, [&](const Task& task) { return is_due(task, now); });
  if (due == tasks_.end()) {
    note_gap();
    sleep(bell, std::ranges::min(tasks_, {}, &Task::next_try).next_try - run_time());
  } else if (work_on(*due)) {
    tasks_.erase(due);
  }
  return true;
}

Duration Receiver::run_time() const { return BootClock::now() - ring_.schedule()->origin; }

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
                      .next_try = first_try(next_segment_),
                      .place = order.below(share_.phones())});
  }
  table_.set_reached(tasks_.empty() ? next_segment_ : tasks_.front().segment);
}

// Waits for missing slots for up to half the time allowed, and less if the phones need the rest.
Duration Receiver::first_try(std::uint32_t segment) const {
  const SegmentTimes times = scenario_.times();
  const Duration to_spare = times.margin() - playing_time_ * 3 / 2;
  return std::max(times.block_end(segment) + std::min(to_spare, times.margin() / 2),
                  overdue_at(scenario_, segment));
}

// A host that stands still has yet to read the older segment in the same row.
bool Receiver::may_write(std::uint32_t segment) const {
  return segment < ring_.schedule()->unsealed + ResultTable::rows_for(scenario_);
}

bool Receiver::is_due(const Task& task, Duration now) const {
  return now >= task.next_try ||
         (ring_.arrived(task.segment) == scenario_.budget && may_write(task.segment));
}

// Returns whether the segment is finished with.
bool Receiver::work_on(Task& task) {
  const std::uint32_t arrived = ring_.arrived(task.segment);
  if (may_write(task.segment) && task.slots_played != arrived && play_all(task, arrived)) {
    return true;
  }
  const Duration now = run_time();
  const Duration wait = (scenario_.deadline_of(task.segment) - now) / 2;
  // Even with no try left, the slot that completes the segment may yet ring the bell.
  task.next_try = wait < kShortestRetry ? scenario_.deadline_of(task.segment) : now + wait;
  return false;
}

// Returns whether the segment is finished with.
bool Receiver::play_all(Task& task, std::uint32_t arrived) {
  const std::uint32_t segment = task.segment;
  const bool complete = arrived == scenario_.budget;
  const bool first_time = !task.slots_played;
  const Instant began = BootClock::now();
  task.slots_played = arrived;
  if (!table_.slots_played(segment)) table_.set_slots_played(segment, arrived);
  phones_->tune(ring_.air(run_, segment));

  const auto in_time = [&] { return run_time() <= scenario_.deadline_of(segment); };
  bool settled = true;
  const std::uint32_t abreast = phones_->batch_size(share_.phones());
  for (std::uint32_t left = share_.phones(); left > 0 && in_time();) {
    // The phones still to come are better served by starting over with every slot.
    if (!complete && ring_.arrived(segment) == scenario_.budget) return false;
    places_.clear();
    for (; left > 0 && places_.size() < abreast; --left) {
      if (!is_settled(segment, task.place)) places_.push_back(task.place);
      task.place = (task.place + 1) % share_.phones();
    }
    settled &= play(segment, places_);
  }
  if (first_time) playing_time_ = std::max(BootClock::now() - began, playing_time_ / 2);
  if (!in_time()) return false;
  table_.set_slots_played(segment, settled ? scenario_.budget : arrived);
  return complete || settled;
}

// Returns whether the phones' outcomes are settled.
bool Receiver::play(std::uint32_t segment, std::span<const std::uint32_t> places) {
  numbers_.clear();
  for (const std::uint32_t place : places) numbers_.push_back(share_.phone_at(place));

  struct {
    Duration deadline;
    std::array<Duration, kMaxLayers + 1> verified{};  // By layer.
  } times{scenario_.deadline_of(segment)};
  const std::span<const Outcome> outcomes =
      phones_->play(numbers_, [this, &times](std::uint32_t layer) {
        times.verified[layer] = run_time();
        return times.verified[layer] <= times.deadline;
      });
  if (ring_.lapped(segment)) return true;

  bool settled = true;
  for (std::size_t i = 0; i < places.size(); ++i) {
    const Duration verified = times.verified[outcomes[i].layer];
    note_result(segment, places[i], {outcomes[i], verified - scenario_.start_of(segment + 1)});
    settled &= is_settled(segment, places[i]);
  }
  return settled;
}

void Receiver::note_result(std::uint32_t segment, std::uint32_t place, PhoneResult result) {
  const std::optional<PhoneResult> earlier = table_.result(segment, place);
  Outcome& outcome = result.outcome;
  if (earlier && outcome.cause == Cause::kMissed) {
    // A second try that runs out of time is still the slow feed's doing.
    outcome = outcome.layer > earlier->outcome.layer ? Outcome{outcome.layer, Cause::kFeed}
                                                     : earlier->outcome;
  }
  if (!earlier || outcome != earlier->outcome) table_.set_result(segment, place, result);
}

// With a process for each phone, memory runs out long before time does.
std::unique_ptr<Phones> Receiver::make_phones() const {
  return std::make_unique<Phones>(scenario_, chosen_kernel(),
                                  share_.phones() == 1 ? Scratch::kLean : Scratch::kAmple);
}

// No further slot could change the outcome. Where packets are corrupted, any might.
bool Receiver::is_settled(std::uint32_t segment, std::uint32_t place) const {
  const std::optional<PhoneResult> result = table_.result(segment, place);
  return result && result->outcome.cause != Cause::kFeed &&
         scenario_.groups[scenario_.group_of(share_.phone_at(place))].loss.corrupt == 0;
}

void Receiver::sleep(std::uint32_t bell, Duration longest) {
  const Instant start = BootClock::now();
  gaps_.excuse(ring_.sleep(bell, start + longest) - start);
}

void Receiver::note_gap() {
  const std::optional<Instant> since = gaps_.find_gap();
  if (!since) return;
  const Schedule schedule = *ring_.schedule();
  const Range turns = turns_in(scenario_, {*since - schedule.origin, run_time()});
  for (std::uint32_t segment = std::max<std::uint32_t>(turns.begin, schedule.unsealed);
       segment < turns.end && may_write(segment); ++segment) {
    table_.set_paused(segment);
  }
}

}  // namespace layercast::inline receiver
