#include "cluster/host/receivers/receiver_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <functional>
#include <utility>

#include "cluster/host/receivers/child_state.h"
#include "os/control_groups.h"

namespace layercast::inline host {
namespace {

// A receiver that fails as soon as it starts is started no more often than this, or than twice in
// a segment if that is sooner.
constexpr Duration kCrashLoopPeriod = std::chrono::milliseconds(100);

// A receiver that has been due for less is most likely at work.
constexpr Duration kOverdue = std::chrono::milliseconds(25);
// For one that is merely slow. It is under kSealDelay, so no batch overtakes the news.
constexpr Duration kHoldCheckPeriod = std::chrono::milliseconds(150);

}  // namespace

ReceiverProcess::ReceiverProcess(const Scenario& scenario, const PhoneShare& share,
                                 const ResultTable& table)
    : scenario_(scenario), share_(share), table_(table) {}

void ReceiverProcess::prepare_start() {
  started_ = seen_free_at_ = BootClock::now();
  next_start_ = started_ + std::min(kCrashLoopPeriod, scenario_.times().frame_length() / 2);
  table_.set_ready_at(std::nullopt);
}

void ReceiverProcess::adopt(std::unique_ptr<Child> child) {
  child_ = std::move(child);
  if (resuming_since_) ++restarts_;
}

void ReceiverProcess::check_signals(Instant now, OutOfMemoryWatch& memory) {
  if (!child_) return;
  if (const std::optional<Ending> ending = child_->poll()) {
    return note_ending(*ending, blame_for(*ending, memory), now);
  }
  if (const std::optional<bool> stopped = stop_news(child_->pid())) {
    // Word that it has continued may have overtaken word that it stopped.
    paused_.begin(now);
    has_started_ = true;
    if (!*stopped) paused_.end(now);
    restart_resume_clock(now);
  }
}

bool ReceiverProcess::check_hold(Instant now, std::optional<Duration> time) {
  if (!child_) return false;
  Instant due = started_;
  if (ready_) {
    due = time ? now - (*time - std::clamp(table_.due_at(), *time - (now - started_), *time)) : now;
  }
  const bool looks = due < now - kOverdue && now > seen_free_at_ + kHoldCheckPeriod;
  if (looks && is_held(child_->pid())) {
    held_.begin(std::max(due, seen_free_at_));
    has_started_ = true;
  } else {
    held_.end(now);
    if (looks) seen_free_at_ = now;
  }
  return looks;
}

void ReceiverProcess::note_ending(const Ending& ending, Blame blame, Instant now) {
  const std::string news = fmt::format("receiver {} {}", share_.receiver + 1, ending.describe());
  constexpr std::array kWords{"down", "failed", "in doubt, since the machine ran out of memory"};
  spdlog::warn("{}; its phones count as {}", news, kWords.at(static_cast<std::size_t>(blame)));
  check_ready(now);
  child_.reset();
  ready_ = false;
  has_started_ = true;
  cpu_of_the_dead_ += ending.cpu_time;
  paused_.end(now);
  held_.end(now);
  if (blame != Blame::kOutside) {
    failure_ = news;
    down_.end(now);
    (blame == Blame::kOwn ? failed_ : down_or_failed_).begin(now);
    resuming_since_ = resuming_since_.value_or(now);
  } else {
    // Each kill from outside is a new fault, with its own time to resume in.
    down_.begin(now);
    resuming_since_ = next_start_ = now;
  }
}

void ReceiverProcess::check_ready(Instant now) {
  if (paused_.ongoing() || held_.ongoing()) restart_resume_clock(now);
  const std::optional<Instant> claimed = table_.ready_at();
  if (!child_ || ready_ || !claimed) return;
  const Instant at = std::max(std::min(*claimed, now), started_);
  ready_ = has_started_ = true;
  failure_.clear();
  for (TimeSpans* spans : {&down_, &failed_, &down_or_failed_}) spans->end(at);
  slowest_resume_ = std::max(slowest_resume_, segments_to_resume(at));
  resuming_since_.reset();
}

void ReceiverProcess::note_resumption(Instant now) {
  slowest_resume_ = std::max(slowest_resume_, segments_to_resume(now));
}

void ReceiverProcess::restart_resume_clock(Instant now) {
  if (resuming_since_) resuming_since_ = now;
}

std::uint32_t ReceiverProcess::segments_to_resume(Instant at) const {
  if (!resuming_since_) return 0;
  return 1 + std::max(at - *resuming_since_, Duration::zero()) / scenario_.times().frame_length();
}

Duration ReceiverProcess::enter_outcomes(Batch& batch, const Turn& turn) const {
  // A process that broke by itself may have written anything first.
  const bool failed = failed_.touch(turn.begins, turn.ends);
  const Absence absence = failed ? Absence::kPresent : absence_in(turn);
  Duration longest{};
  for (std::uint32_t place = 0, phones = share_.phones(); place < phones; ++place) {
    PhoneResult result = failed ? PhoneResult{{.cause = Cause::kFailed}}
                                : table_.result(turn.segment, place).value_or(PhoneResult{});
    result.outcome.absent = absence;
    batch.outcomes[share_.seat_at(place)] = result.outcome;
    if (failed) batch.crashed_seats.add(Range::only(share_.seat_at(place)));
    enter_times(batch, result);
    if (result.outcome.layer > 0) longest = std::max(longest, result.decode_time);
  }
  if (down_or_failed_.touch(turn.begins, turn.ends)) doubt_misses(batch, Doubt::kMemory);
  return longest;
}

ReceiverProcess::Fate ReceiverProcess::fate_in(const Turn& turn) const {
  if (failed_.touch(turn.begins, turn.ends)) return Fate::kCrashed;
  const bool was_away =
      absence_in(turn) != Absence::kPresent || down_or_failed_.touch(turn.begins, turn.ends);
  return was_away ? Fate::kAway : Fate::kPresent;
}

void ReceiverProcess::enter_times(Batch& batch, const PhoneResult& result) const {
  if (result.was_retried) ++batch.retried;
  if (result.outcome.layer == 0) return;
  batch.busy_for = std::max(batch.busy_for, head_start_ + result.decode_time);
  batch.decode_times.add(result.decode_time);
  batch.latencies.add(result.latency);
}

void ReceiverProcess::add_to(Batch& batch, const Turn& turn, Instant now) {
  for (TimeSpans* spans : {&down_, &failed_, &down_or_failed_}) spans->forget_before(turn.ends);
  for (TimeSpans* spans : {&paused_, &held_}) spans->forget_before(turn.opening(scenario_));

  batch.receiver_restarts += std::exchange(restarts_, 0);
  batch.cpu_time += take_cpu_time();
  // Guests that it cannot play move on, so nothing is promised of when it resumes.
  if (share_.plays_guests()) return;
  batch.slowest_resume =
      std::max({batch.slowest_resume, std::exchange(slowest_resume_, 0), segments_to_resume(now)});
}

void ReceiverProcess::doubt_misses_if_paused(Batch& batch, Instant from, Instant to,
                                             bool host_paused) const {
  if (host_paused || was_paused(from, to)) doubt_misses(batch, Doubt::kPauseOutOfTurn);
}

void ReceiverProcess::doubt_misses(Batch& batch, Doubt doubt) const {
  for (std::uint32_t place = 0, phones = share_.phones(); place < phones; ++place) {
    Outcome& outcome = batch.outcomes[share_.seat_at(place)];
    if (outcome.cause != Cause::kMissed || outcome.absent != Absence::kPresent) continue;
    outcome.cause = Cause::kInDoubt;
    batch.doubt = doubt;
  }
}

bool ReceiverProcess::was_paused(Instant from, Instant to, Duration shortest) const {
  return paused_.touch(from, to, shortest) || held_.touch(from, to, shortest);
}

// Only the kernel's word is evidence. A receiver that merely stands still may be waiting for its
// memory or its disk, which is overload.
Absence ReceiverProcess::absence_in(const Turn& turn) const {
  if (down_.touch(turn.begins, turn.ends)) return Absence::kDown;
  const bool is_paused =
      turn.is_paused(scenario_, std::bind_front(&ReceiverProcess::was_paused, this));
  return is_paused ? Absence::kPaused : Absence::kPresent;
}

Duration ReceiverProcess::cpu_time() const {
  return child_ ? cpu_time_of(child_->pid()) : Duration::zero();
}

Duration ReceiverProcess::take_cpu_time() {
  const Duration total = std::max(cpu_of_the_dead_ + cpu_time(), cpu_reported_);
  return total - std::exchange(cpu_reported_, total);
}

void ReceiverProcess::kill() const {
  if (child_) child_->signal(SIGKILL);
}

bool ReceiverProcess::has_ended() { return !child_ || child_->poll(); }

}  // namespace layercast::inline host
