#include "cluster/host/host_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "cluster/feed/timing.h"
#include "cluster/host/sealing.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

// The clock is right about what happened before this. An answer says no more, since it may come
// from a relay that froze along with this host and has yet to ask.
Instant trusted_until(const RunClock& clock, Instant now) {
  return std::min(clock.known_at, now) - kTimeQuestionGap;
}

}  // namespace

HostRun::HostRun(Loop& loop, Metrics& metrics, RunSettings settings, std::uint32_t host,
                 ContactWatch& watch, HostRunHandlers handlers)
    : loop_(loop),
      settings_(std::move(settings)),
      watch_(watch),
      handlers_(std::move(handlers)),
      restarts_(metrics.counter("host_receiver_restarts_total", "Receivers started again")),
      batches_(metrics.counter("host_batches_total", "Batches sealed")),
      pool_(std::make_unique<ReceiverPool>(settings_, host)),
      gate_(settings_, schedule_, pool_->ring(), metrics),
      children_(loop.on_signal(SIGCHLD, [this] {
        child_news_ = true;
        tick();
      })) {
  watch_.watch_for(scenario_);
  tick_after({});
}

void HostRun::bundle_arrived(Bundle bundle) {
  if (is_over()) return;
  const Instant now = BootClock::now();
  watch_.note_bundle(now);
  gate_.hold(std::move(bundle), clock_ ? std::optional(clock_->at_most(now)) : std::nullopt);
}

void HostRun::tick() {
  if (!pool_) return;
  // Only what was due or finished before the look is sealed, so no pause can slip in unseen.
  const Instant now = BootClock::now();
  const std::uint32_t finished = pool_->reached();
  watch_.look();
  if (!is_over()) read_clock(now);
  if (!is_over()) {
    if (const Instant woke = watch_.log().woke_at(); std::exchange(woke_at_, woke) != woke) {
      pool_->restart_resume_clocks(woke);
    }
    if (std::exchange(child_news_, false)) pool_->check_signals(now);
    pool_->check_ready(now);
    if (!receivers_started_at_ && pool_->has_started()) receivers_started_at_ = now;
    if (clock_) {
      release();
      note_resumption(now);
      seal_due_segments(finished, now);
    }
  }
  if (is_over()) {
    watch_.rest();
    if (pool_->dismiss()) return pool_.reset();
    return tick_after(kLookPeriod);
  }

  const bool more_to_start = pool_->start_some();
  const Duration until_seal = clock_ ? next_seal_ - BootClock::now() : kLookPeriod;
  tick_after(more_to_start ? 0ms : std::clamp<Duration>(until_seal, 0ms, kLookPeriod));
}

void HostRun::release() {
  if (is_over()) return;
  const std::optional<Duration> next = gate_.release(*clock_, BootClock::now());
  if (next) next_release_ = loop_.after(*next, [this] { release(); });
}

void HostRun::tick_after(Duration delay) {
  watch_.sleep_for(delay);
  next_tick_ = loop_.after(delay, [this] { tick(); });
}

void HostRun::read_clock(Instant now) {
  const std::optional<RunClock> clock = handlers_.clock();
  if (!clock) return;
  if (gate_.may_begin_block(*clock, now)) {
    in_doubt_since_.reset();
  } else if (!in_doubt_since_) {
    in_doubt_since_ = now;
    spdlog::warn("no block can begin while the run time is in doubt by {:.2f} s",
                 to_seconds(clock->doubt(now)));
  }
  // One slow answer would put the first segment in the past, so it waits for a better one.
  const bool hopes_for_better =
      in_doubt_since_ && now < std::max(*in_doubt_since_, watch_.log().woke_at()) + kLead;
  if (!clock_ && hopes_for_better) return;

  const std::optional<RunClock> before = std::exchange(clock_, clock);
  if (!before) return begin(now);
  const Duration leap = clock->at_least(now) - before->at_most(now);
  if (leap > watch_.shortest_pause()) note_leap(leap, trusted_until(*before, now), now);
}

// The whole machine stood still, and its clock with it, at some time since that was last trusted.
void HostRun::note_leap(Duration leap, Instant trusted_until, Instant now) {
  watch_.note_pause(trusted_until - leap, now);
  if (!unconfirmed_.empty()) handlers_.froze({unsealed_ - unconfirmed_.size(), unsealed_});
  unconfirmed_.clear();
}

void HostRun::begin(Instant now) {
  const Duration time = clock_->at_most(now);
  const Duration started = clock_->at_least(now) - (now - watch_.log().started());
  unsealed_ = std::max(first_answered(scenario_, schedule_, started, time),
                       std::min(handlers_.predecessors_end(), scenario_.segments));
  gate_.begin_with(unsealed_, time);
  handlers_.began(unsealed_);
  handlers_.owes_before(first_not_owed(scenario_, unsealed_, clock_->at_least(now)));
}

// Neither a pause nor the wait for a feed is the host's own delay.
void HostRun::note_resumption(Instant now) {
  if (down_until_) return;
  const ContactLog& log = watch_.log();
  const Instant since =
      std::max({log.started(), log.woke_at(), log.waited_until(), clock_->latest_start});
  if (now > since) {
    const std::uint32_t segments = 1 + (now - since) / scenario_.times().frame_length();
    segments_to_resume_ = std::max(segments_to_resume_, segments);
  }
  if (receivers_started_at_) down_until_ = clock_->at_least(*receivers_started_at_);
}

void HostRun::seal_due_segments(std::uint32_t finished, Instant now) {
  // Once every phone has its last outcome, only the clock is worth waiting for.
  if (finished == scenario_.segments && !all_in_since_) all_in_since_ = now;
  const bool all_in =
      all_in_since_ && (clock_->known_at > *all_in_since_ || now > *all_in_since_ + kSealDelay);
  for (; !is_over(); ++unsealed_) {
    const Instant origin = gate_.origin_of(unsealed_);
    next_seal_ = origin + seal_time(scenario_, unsealed_, unsealed_ < finished);
    if (all_in || next_seal_ <= now) {
      seal(unsealed_, now);
      continue;
    }
    const Instant decoded = all_in_since_.value_or(next_seal_ - kSealDelay);
    if (clock_->known_at <= decoded && decoded <= now) handlers_.ask_time();
    const std::uint32_t owed = first_not_owed(scenario_, unsealed_, now - origin);
    if (owed > unsealed_ && !is_catching_up(watch_.log().woke_at(), now))
      handlers_.owes_before(owed);
    break;
  }
  while (!unconfirmed_.empty() && unconfirmed_.front() < trusted_until(*clock_, now)) {
    unconfirmed_.pop_front();
  }
}

void HostRun::seal(std::uint32_t segment, Instant now) {
  const Instant origin = gate_.origin_of(segment);
  const Interval times = turn_of(scenario_, segment);
  const Turn turn{segment, origin + times.from, origin + times.to};

  Batch batch{.segment = segment};
  pool_->add_to(batch, turn, now);
  const RangeSet overdue = gate_.add_to(batch);
  const Duration cpu_time = process_cpu_time();
  batch.cpu_time += cpu_time - std::exchange(cpu_reported_, cpu_time);
  batch.slowest_resume = std::max(batch.slowest_resume, std::exchange(segments_to_resume_, 0));
  note_absences(batch, turn);
  watch_.log().explain(batch, schedule_, origin, overdue);
  watch_.log().forget_before(origin + schedule_.send_time(schedule_.first_slot_of(segment + 1)));

  restarts_.Increment(batch.receiver_restarts);
  batches_.Increment();
  unconfirmed_.push_back(now);
  handlers_.sealed(std::move(batch),
                   origin + schedule_.send_time(schedule_.first_slot_of(segment)));
}

void HostRun::note_absences(Batch& batch, const Turn& turn) {
  const ContactLog& log = watch_.log();
  if (log.was_paused(turn.pauses_count_from(scenario_), turn.ends)) {
    batch.mark_absent(Absence::kPaused);
  }
  const Interval times = turn_of(scenario_, turn.segment);
  // A start that a failed feed held up excuses nothing.
  const bool starting = !down_until_ || *down_until_ >= times.from;
  if (starting && log.waited_until() < log.started()) batch.mark_absent(Absence::kDown);
  if (!batch.missing_slots.empty()) return;
  const Instant from = turn.ends - scenario_.times().frame_length();
  const Instant deadline = turn.ends + scenario_.deadline_of(turn.segment) - times.to;
  pool_->doubt_misses_if_paused(batch, from, deadline, log.was_paused(from, deadline));
}

}  // namespace layercast::inline host
