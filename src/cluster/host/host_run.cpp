#include "cluster/host/host_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <utility>

#include "cluster/collector/reporter.h"
#include "cluster/feed/timing.h"
#include "cluster/host/sealing.h"
#include "cluster/receiver/timetable.h"
#include "results/evidence/host_clocks.h"
#include "results/outcomes/precedence.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

// Only a look finds the run time and the receivers that have started, and each wait for one counts
// against the two segments in which a host must resume.
constexpr Duration kQuickLook = 5ms;

// The clock is right about what happened before this. An answer says no more, since it may come
// from a relay that froze along with this host and has yet to ask.
Instant trusted_until(const RunClock& clock, Instant now) {
  return std::min(clock.known_at, now) - kTimeQuestionGap;
}

// A crowd that fits loses no larger a share of its phones than of its time. Any further misses are
// overload. The contact log and the verdict may yet find another cause of the feed's delay.
void blame_the_feed(Batch& batch, double share_of_time) {
  const auto is_miss = [](Outcome one) {
    return one.cause == Cause::kMissed && one.absent == Absence::kPresent;
  };
  const std::int64_t misses = std::ranges::count_if(batch.outcomes, is_miss);
  const std::int64_t most = std::ceil(share_of_time * static_cast<double>(batch.outcomes.size()));
  std::int64_t owed = 0;  // So that they are spread evenly over the groups.
  for (Outcome& outcome : batch.outcomes) {
    if (!is_miss(outcome)) continue;
    owed += most;
    if (owed < misses) continue;
    owed -= misses;
    outcome.cause = Cause::kFeed;
  }
}

// Some present phone is below its target, or was not played to the end.
bool has_a_miss(const Batch& batch, std::span<const std::uint32_t> targets) {
  return !std::ranges::equal(batch.outcomes, targets, [](Outcome one, std::uint32_t target) {
    return one.absent != Absence::kPresent || (one.cause < Cause::kFailed && one.layer >= target);
  });
}

}  // namespace

HostRun::HostRun(Loop& loop, Metrics& metrics, RunSettings settings, std::uint32_t host,
                 ContactWatch& watch, HostRunHandlers handlers, std::uint32_t hosts_here)
    : loop_(loop),
      settings_(std::move(settings)),
      host_(host),
      watch_(watch),
      handlers_(std::move(handlers)),
      restarts_(metrics.counter("host_receiver_restarts_total", "Receivers started again")),
      batches_(metrics.counter("host_batches_total", "Batches sealed")),
      pool_(std::make_unique<ReceiverPool>(settings_, host, kMemoryCounts, hosts_here)),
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
  const auto at_most = clock_ ? std::optional(clock_->at_most(now)) : std::nullopt;
  if (gate_.hold(std::move(bundle), at_most) && clock_) release();
}

void HostRun::seat(std::uint32_t own_places, const GuestSeats& guests) {
  if (is_over()) return;
  pool_->seat(own_places, guests, {in_turn_, gate_.end_of_released()});
  // Segments that were finished may be decoded again, and sealing must know until when.
  finished_ = 0;
  all_in_since_.reset();
}

bool HostRun::can_play() const {
  if (is_over()) return true;
  // Until the turn of the last block that this process came too late for is over, others must
  // cover for a stand-in that is lost, and must not give this one guests.
  const bool has_caught_up =
      first_ == 0 || clock_->at_least(BootClock::now()) >= turn_of(scenario_, first_ - 1).to;
  return has_caught_up && !in_doubt_since_ && pool_->has_started() && !pool_->is_refused();
}

void HostRun::tick() {
  if (is_over()) return wind_up();
  // Only what was due or finished before the look is sealed, so no pause can slip in unseen.
  const Instant now = BootClock::now();
  const std::uint32_t finished = first_unfinished(now);
  watch_.look();
  if (clock_) note_decoding(BootClock::now());
  finished_ = finished;
  read_clock(now);
  if (!is_over()) {
    if (const Instant woke = watch_.log().held_until(); std::exchange(woke_at_, woke) != woke) {
      pool_->restart_resume_clocks(woke);
    }
    if (std::exchange(child_news_, false)) pool_->check_signals(now);
    pool_->check_holds(now, clock_ ? std::optional(clock_->at_most(now)) : std::nullopt);
    pool_->check_ready(now);
    if (!receivers_started_at_ && pool_->has_started()) receivers_started_at_ = now;
    if (clock_) {
      release();
      note_resumption(now);
      tell_of_slow_resumption();
      tell_of_pauses();
      end_turns(now);
      if (settings_.stand_ins) review_turns(finished, now);
      seal_due_segments(finished, now);
      confirm_clock(now);
      if (settings_.stand_ins) preview();
    }
  }
  if (is_over()) return wind_up();

  Instant next = pool_->start_some();
  if (clock_) next = std::min(next, next_seal_);
  if (clock_ && in_turn_ < scenario_.segments)
    next = std::min(next, turn_on_this_clock(in_turn_).ends);
  const bool is_resuming = !down_until_ && now < watch_.log().started() + kTimeToResume;
  tick_after(std::clamp(next - BootClock::now(), {}, is_resuming ? kQuickLook : kLookPeriod));
}

// The exits of its receivers would take the CPU from the last phones of other hosts on this
// machine.
bool HostRun::others_are_done(Instant now) const {
  const SegmentTimes times = scenario_.times();
  return clock_->at_most(now) >
         times.block_end(scenario_.segments - 1) + std::min(times.margin(), times.frame_length());
}

// Phones that are absent from a segment need not be waited for. They may yet be present if the host
// lacked slots, and has no excuse.
std::uint32_t HostRun::first_unfinished(Instant now) const {
  std::uint32_t segment = std::max(pool_->reached(), unsealed_);
  for (; segment < scenario_.segments && gate_.is_released(segment); ++segment) {
    const Turn turn = turn_on_this_clock(segment);
    if (now < turn.ends || !pool_->is_done_with(turn)) break;
    Batch lack{.segment = segment, .missing_slots = gate_.missing_slots(segment)};
    watch_.log().explain(lack, schedule_, gate_.origin_of(segment));
    if (!lack.missing_slots.empty() && lack.excuse == Excuse::kNone) break;
  }
  return segment;
}

Turn HostRun::turn_on_this_clock(std::uint32_t segment) const {
  const Instant origin = gate_.origin_of(segment);
  const Interval times = turn_of(scenario_, segment);
  return {segment, origin + times.from, origin + times.to};
}

void HostRun::wind_up() {
  watch_.rest();
  if (pool_ && others_are_done(BootClock::now()) && pool_->dismiss()) pool_.reset();
  if (timeliness_.is_waiting()) {
    const Instant now = BootClock::now();
    read_clock(now);
    confirm_clock(now);
  }
  if (pool_ || timeliness_.is_waiting()) tick_after(kLookPeriod);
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
  std::optional<RunClock> clock = handlers_.clock();
  if (!clock) return;
  if (!clock_ && !may_begin_by(*clock, now)) {
    watch_.log().note_wait(now);
    return handlers_.ask_time();
  }
  clock = timeliness_.provable(*clock, handlers_.readings(), now);
  if (is_over() || gate_.may_begin_block(*clock, now)) {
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

// A failure's gap ends where this process begins, and its record of that cannot be taken back. A
// clock that is behind the failed process's may come from a peer that stood still. So it must be
// corrected first, or borne out by a reading, which a slow link may have loosened. Where
// nobody can do that, it must reach the time at which the wait began, so the gap is not cut short.
bool HostRun::may_begin_by(const RunClock& clock, Instant now) {
  const std::optional<Instant> origin = handlers_.origin_before_a_failure();
  if (!origin || behind_since_.value_or(now) - *origin <= clock.at_most(now) + kMostSlip)
    return true;
  if (!behind_since_) {
    behind_since_ = now;
    spdlog::warn("its peers' time is {:.2f} s behind its last process's, and awaits confirmation",
                 to_seconds(now - *origin - clock.at_most(now)));
  }
  // A peer that stood still makes its earlier readings look younger than they are.
  return std::ranges::any_of(handlers_.readings(), [&](const ClockReading& one) {
    return one.at >= *behind_since_ &&
           one.at_most < std::max(one.at - *origin, clock.at_most(one.at) + kSilence);
  });
}

// The whole machine stood still, and its clock with it, at some time since that was last trusted.
// Not knowing when must not lengthen a leap that the lead absorbs into an excuse for missing slots.
void HostRun::note_leap(Duration leap, Instant trusted_until, Instant now) {
  watch_.note_pause((leap < kShortestCut ? now : trusted_until) - leap, now);
  in_turn_at_leap_ = in_turn_;
  take_back({trusted_until, now});
  if (handlers_.began_on_time()) return;
  // Or a peer stood still, and this process began in the past. A failure's gap lasts until it
  // plays, whoever stood still meanwhile.
  gap_end_ = first_after_start(now);
  gap_cause_ =
      in_turn_ == first_ && handlers_.follows_a_failure() ? Cause::kFailed : Cause::kInDoubt;
}

void HostRun::take_back(const LeapRecord::Behind& behind) {
  const RangeSet suspect = seals_.take_back(behind);
  for (const Range segments : suspect.ranges()) handlers_.froze(segments);
  previewer_.take_back(behind);
}

// Before the blocks' clocks move, since receivers have gone by them until now.
void HostRun::note_decoding(Instant now) {
  for (std::uint32_t segment = std::max(unsealed_, finished_); segment < scenario_.segments;
       ++segment) {
    const Instant origin = gate_.origin_of(segment);
    if (now < origin + scenario_.times().block_begin(segment)) break;
    timeliness_.note_decoding(segment, origin, now);
  }
}

void HostRun::confirm_clock(Instant now) {
  for (const ClockReading& reading : timeliness_.review(handlers_.readings())) {
    handlers_.confirmed(reading);
  }
  // A cut that began before the seal shows by then.
  for (const std::uint32_t segment : timeliness_.take_unanswered(now - kLongestQuiet)) {
    handlers_.unanswered(segment);
  }
  // Without the operator, a reading comes one tier down the tree with each question.
  const std::optional<Instant> decoded = timeliness_.latest_unconfirmed();
  if (decoded && now < *decoded + kTimeQuestionGap) handlers_.ask_time();
}

std::uint32_t HostRun::first_after_start(Instant now) const {
  const Duration started = clock_->at_least(now) - (now - watch_.log().started());
  return first_answered(scenario_, schedule_, started, clock_->at_most(now));
}

void HostRun::begin(Instant now) {
  const std::uint32_t predecessors_end = std::min(handlers_.predecessors_end(), scenario_.segments);
  unsealed_ = std::max(first_after_start(now), predecessors_end);
  pool_->begin_with(unsealed_);
  gate_.begin_with(unsealed_, clock_->at_most(now));
  if (unsealed_ > 0) timeliness_.expect_predecessor(watch_.log().started());
  handlers_.began(unsealed_);
  tell_what_was_sealed_ahead(predecessors_end);
  handlers_.owes_before(first_not_owed(scenario_, unsealed_, clock_->at_least(now)));
  first_ = in_turn_ = unsealed_;
  if (!is_over()) return;
  // It will seal no batch, and the run may have ended while it started.
  note_resumption(std::min(now, clock_->earliest_start + scenario_.start_of(scenario_.segments)));
  tell_of_slow_resumption();
}

// If this process only waited out the difference, its own clock may be the wrong one. Its start
// then looks earlier than it was, which excuses nothing.
void HostRun::tell_what_was_sealed_ahead(std::uint32_t predecessors_end) {
  if (!behind_since_ || !handlers_.follows_a_failure()) return;
  const Duration started = clock_->at_most(watch_.log().started());
  const Range ahead{first_not_owed(scenario_, 0, started), predecessors_end};
  if (ahead.begin < ahead.end) handlers_.sealed_ahead(ahead);
}

void HostRun::tell_of_pauses() {
  for (const PauseWatch::Pause& pause : watch_.take_pauses()) {
    const Interval times{clock_->at_most(pause.from), clock_->at_most(pause.to)};
    if (times.to > Duration::zero()) handlers_.stood_still(times);
  }
}

// Neither a pause nor the wait for a feed is the host's own delay.
void HostRun::note_resumption(Instant now) {
  if (down_until_) return;
  const Duration failing =
      std::min(failed_until_, now) - std::max(failed_from_, clock_->latest_start);
  const Duration delay =
      watch_.log().own_delay(clock_->latest_start, now) + std::max(failing, Duration::zero());
  if (delay > Duration::zero()) {
    const std::uint32_t segments =
        segments_to_resume_after(delay, scenario_.times().frame_length());
    segments_to_resume_ = std::max(segments_to_resume_, segments);
  }
  if (receivers_started_at_) down_until_ = clock_->at_least(*receivers_started_at_);
}

// A kill would take the count with the batch that is to carry it.
void HostRun::tell_of_slow_resumption() {
  const std::uint32_t segments = std::max(segments_to_resume_, pool_->slowest_resume());
  if (segments > kResumeSegments && !std::exchange(resumed_slowly_, true)) {
    handlers_.resumed_slowly(segments);
  }
}

// Nor may a kill after a segment's turn excuse a miss in it. For slots that were late or missing,
// see FeedFailures.
void HostRun::end_turns(Instant now) {
  for (in_turn_ = std::max(in_turn_, unsealed_); in_turn_ < end_; ++in_turn_) {
    const Turn turn = turn_on_this_clock(in_turn_);
    if (now < turn.ends) break;
    if (gate_.had_every_slot_in_time(in_turn_)) draft(turn);
  }
}

void HostRun::draft(const Turn& turn) {
  const std::uint32_t segment = turn.segment;
  Batch batch{.segment = segment};
  const Duration last_decode = pool_->enter_outcomes(batch, turn);
  note_absences(batch, turn);
  if (!has_a_miss(batch, targets_by_seat(settings_, host_, segment))) return;

  const Instant origin = gate_.origin_of(segment);
  if (segment >= finished_) timeliness_.note_decoding(segment, origin, BootClock::now());
  // A draft has no guests, which may have decoded later. The batch must answer for those too.
  Timeliness without_guests = timeliness_;
  without_guests.note_last_decode(segment, last_decode);
  without_guests.flag(batch, handlers_.readings());
  gate_.describe(batch);
  handlers_.drafted(std::move(batch),
                    origin + schedule_.send_time(schedule_.first_slot_of(segment)));
}

// A distant deadline is not waited for, since the stand-ins would have sealed the next segment too.
// A turn that lacked its block, or that this process came too late for, says nothing of its speed.
void HostRun::review_turns(std::uint32_t finished, Instant now) {
  constexpr Duration kLongestBacklog = 500ms;
  for (unreviewed_ = std::max({unreviewed_, unsealed_, gap_end_}); unreviewed_ < in_turn_;
       ++unreviewed_) {
    const Turn turn = turn_on_this_clock(unreviewed_);
    const Instant deadline = gate_.origin_of(turn.segment) + scenario_.deadline_of(turn.segment);
    if (turn.segment >= finished && now < std::min(deadline, turn.ends + kLongestBacklog)) break;
    const Absence absence = own_absence_in(turn);
    const bool had_the_block =
        gate_.is_released(turn.segment) && gate_.missing_slots(turn.segment).empty();
    if (absence == Absence::kPaused) {
      played_turns_.push_back({.was_away = true});
    } else if (absence == Absence::kPresent && had_the_block) {
      played_turns_.push_back(pool_->review(turn));
    }
  }
}

void HostRun::preview() {
  unpreviewed_ = std::max({unpreviewed_, unsealed_, gap_end_});
  for (const std::uint32_t end = pool_->reached(); unpreviewed_ < end; ++unpreviewed_) {
    if (!gate_.is_released(unpreviewed_)) continue;
    Batch batch{.segment = unpreviewed_};
    const Turn turn = turn_on_this_clock(batch.segment);
    pool_->enter_outcomes(batch, turn);
    pool_->enter_guests(batch, turn);
    gate_.describe(batch);
    const Instant done_by = BootClock::now();
    previewer_.offer(std::move(batch), done_by, done_by - gate_.origin_of(unpreviewed_));
  }
  if (previewer_.review(handlers_.readings(), unsealed_, BootClock::now())) handlers_.ask_time();
}

void HostRun::end_after_past_turns() {
  tick();
  end_ = std::max(in_turn_, unsealed_);
}

void HostRun::seal_due_segments(std::uint32_t finished, Instant now) {
  // Once the air is over and every phone has its last outcome, only the clock is worth waiting for.
  const std::uint32_t last = scenario_.segments - 1;
  const bool is_off_air = gate_.origin_of(last) + scenario_.times().block_end(last) <= now;
  if (is_off_air && finished > last && !all_in_since_) all_in_since_ = now;
  const std::vector<ClockReading> readings = handlers_.readings();
  const auto is_confirmed = [&](std::uint32_t segment, Instant since) {
    return clock_->known_at > since && timeliness_.is_confirmed(segment, readings);
  };
  const bool all_in =
      all_in_since_ && (is_confirmed(last, *all_in_since_) || now > *all_in_since_ + kSealDelay);
  next_seal_ = Instant::max();
  for (; unsealed_ < end_; ++unsealed_) {
    const Instant origin = gate_.origin_of(unsealed_);
    next_seal_ = origin + seal_time(scenario_, unsealed_, unsealed_ < finished);
    if (all_in || next_seal_ <= now) {
      seal(unsealed_, now);
      continue;
    }
    const Instant decoded = all_in_since_.value_or(next_seal_ - kSealDelay);
    const std::uint32_t awaited = all_in_since_ ? last : unsealed_;
    if (decoded <= now && !is_confirmed(awaited, decoded)) handlers_.ask_time();
    const std::uint32_t owed = std::min(end_, first_not_owed(scenario_, unsealed_, now - origin));
    if (owed > unsealed_ && !is_catching_up(watch_.log().woke_at(), now))
      handlers_.owes_before(owed);
    break;
  }
}

void HostRun::seal(std::uint32_t segment, Instant now) {
  const Instant origin = gate_.origin_of(segment);
  const Turn turn = turn_on_this_clock(segment);

  Batch batch{.segment = segment};
  timeliness_.note_last_decode(segment, pool_->add_to(batch, turn, now));
  const double lost = 1.0 * gate_.time_lost(segment) / scenario_.times().frame_length();
  pool_->begin_with(segment + 1);
  const OverdueSlots overdue = gate_.add_to(batch);
  const Duration cpu_time = process_cpu_time();
  batch.cpu_time += cpu_time - std::exchange(cpu_reported_, cpu_time);
  batch.slowest_resume = std::max(batch.slowest_resume, std::exchange(segments_to_resume_, 0));
  note_absences(batch, turn);
  if (!is_sure_of_guests(batch, turn)) batch.guests.clear();
  if (settings_.stand_ins && (lost > 0 || !batch.missing_slots.empty())) note_late_tries(batch);
  if (lost > 0) blame_the_feed(batch, lost);
  seals_.note(segment, now, timeliness_.time_to_spare(segment, origin));
  timeliness_.add_to(batch, handlers_.readings(), now);
  if (segment >= gap_end_) watch_.log().explain(batch, schedule_, origin, overdue);
  // The machine may have stood still only after those slots were lost.
  if (segment < in_turn_at_leap_ && batch.excuse == Excuse::kPause) {
    batch.excuse = Excuse::kNone;
    batch.presumes_feed_after = 0;
    watch_.log().explain(batch, schedule_, origin, overdue, /*counts_pauses=*/false);
    batch.partly_away = batch.excuse == Excuse::kNone;
  }
  watch_.log().forget_before(origin + schedule_.send_time(schedule_.first_slot_of(segment + 1)));

  restarts_.Increment(batch.receiver_restarts);
  batches_.Increment();
  handlers_.sealed(std::move(batch),
                   origin + schedule_.send_time(schedule_.first_slot_of(segment)));
}

Absence HostRun::own_absence_in(const Turn& turn) const {
  const ContactLog& log = watch_.log();
  // A leap moves the turns that were over before it showed into the time of its pause.
  if (turn.segment >= in_turn_at_leap_ &&
      turn.is_paused(scenario_, std::bind_front(&ContactLog::was_paused, &log))) {
    return Absence::kPaused;
  }
  // A start that a failed feed held up excuses nothing.
  const bool starting = !down_until_ || *down_until_ >= turn_of(scenario_, turn.segment).from;
  return starting && log.waited_until() < log.started() ? Absence::kDown : Absence::kPresent;
}

// Guests have no rules of evidence. Where any would apply, their home's outcome stands.
bool HostRun::is_sure_of_guests(const Batch& batch, const Turn& turn) const {
  return turn.segment >= std::max(gap_end_, in_turn_at_leap_) && batch.missing_slots.empty() &&
         own_absence_in(turn) == Absence::kPresent;
}

void HostRun::note_absences(Batch& batch, const Turn& turn) {
  if (turn.segment < gap_end_) {
    std::ranges::fill(batch.outcomes, Outcome{0, gap_cause_});
    batch.doubt = gap_cause_ == Cause::kInDoubt ? Doubt::kPauseOutOfTurn : Doubt::kNone;
    batch.stands_for_a_gap = true;
    return;
  }
  batch.mark_absent(own_absence_in(turn));
  if (!batch.missing_slots.empty()) return;
  if (turn.segment < in_turn_at_leap_)
    batch.mark_frozen(targets_by_seat(settings_, host_, turn.segment));
  const Interval times = turn_of(scenario_, turn.segment);
  const Instant from = turn.opening(scenario_);
  const Instant deadline = turn.ends + scenario_.deadline_of(turn.segment) - times.to;
  pool_->doubt_misses_if_paused(batch, from, deadline,
                                watch_.log().may_have_paused(from, deadline));
}

}  // namespace layercast::inline host
