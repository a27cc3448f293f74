#include "cluster/host/host_run.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "cluster/feed/timing.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

// It bounds how well a pause is timed.
constexpr Duration kTickPeriod = 50ms;

void mark_paused(Batch& batch) {
  for (Outcome& outcome : batch.outcomes) {
    if (outcome.absent == Absence::kPresent) outcome.absent = Absence::kPaused;
  }
}

}  // namespace

HostRun::HostRun(Loop& loop, Metrics& metrics, RunSettings settings, std::uint32_t host,
                 HostRunHandlers handlers)
    : loop_(loop),
      settings_(std::move(settings)),
      handlers_(std::move(handlers)),
      restarts_(metrics.counter("host_receiver_restarts_total", "Receivers started again")),
      batches_(metrics.counter("host_batches_total", "Batches sealed")),
      pool_(std::make_unique<ReceiverPool>(settings_, host)),
      gate_(settings_, schedule_, pool_->ring(), metrics),
      gaps_(scenario_),
      children_(loop.on_signal(SIGCHLD, [this] {
        child_news_ = true;
        tick();
      })) {
  tick_after({});
}

void HostRun::bundle_arrived(Bundle bundle) {
  if (is_over()) return;
  gate_.hold(std::move(bundle),
             origin_ ? std::optional(BootClock::now() - *origin_) : std::nullopt);
}

std::string HostRun::obstacle() const {
  if (is_over()) return {};
  const std::string obstacle = pool_->obstacle();
  return obstacle.empty() ? doubt_obstacle() : obstacle;
}

// A block's last slot is released by the lower bound and its deadline is judged by the upper, so
// the doubt comes out of the time to decode. A deadline too short for any clock is no obstacle.
std::string HostRun::doubt_obstacle() const {
  const std::optional<RunClock> clock = handlers_.clock();
  const Instant now = BootClock::now();
  if (!clock || clock->at_least(now) > Duration::zero()) return {};
  const SegmentTimes times = scenario_.times();
  const Duration doubt = clock->doubt(now);
  const bool spreads = times.margin() < times.time_allowed();
  if (doubt < times.margin() || (!spreads && doubt < kBeat)) return {};

  const auto needed = 2 * std::chrono::ceil<std::chrono::milliseconds>(doubt).count();
  const std::string cure = needed <= scenario_.deadline_ms
                               ? fmt::format("spread_ms = {}", scenario_.deadline_ms - needed)
                               : fmt::format("spread_ms = 0 and deadline_ms = {}", needed);
  return fmt::format(
      "its clock is in doubt by {} ms, and only {} ms are left between a segment's last packet and "
      "its deadline. Set {}, or start `run` nearer the cluster",
      needed / 2, times.margin() / 1ms, cure);
}

void HostRun::tick() {
  if (!pool_) return;
  // Only what was due before the search for a gap is sealed, so no pause can slip in unseen.
  const Instant now = BootClock::now();
  gaps_.excuse(std::min(now - asleep_since_, asleep_for_));
  look_for_pause();
  read_clock();
  if (origin_) note_contact(now);
  if (!is_over()) {
    if (std::exchange(child_news_, false)) pool_->check_signals(now);
    pool_->check_ready(now);
    if (origin_) seal_due_segments(now);
  }
  if (is_over()) {
    pause_watch_.reset();
    if (pool_->dismiss()) return pool_.reset();
    return tick_after(kTickPeriod);
  }

  const bool more_to_start = pool_->start_some();
  const Duration until_seal = origin_ ? seal_time(unsealed_) - BootClock::now() : kTickPeriod;
  tick_after(more_to_start ? 0ms : std::clamp<Duration>(until_seal, 0ms, kTickPeriod));
}

void HostRun::release() {
  if (is_over()) return;
  const RunClock clock = *handlers_.clock();
  const std::optional<Duration> next = gate_.release(clock.at_least(BootClock::now()));
  if (next)
    next_release_ = loop_.after(std::min(*next - clock.at_least(BootClock::now()), kTickPeriod),
                                [this] { release(); });
}

void HostRun::look_for_pause() {
  const std::optional<Instant> since = gaps_.find_gap();
  if (!since || is_over()) return;
  const std::optional<PauseWatch::Pause> pause = pause_watch_->take_pause();
  if (pause && pause->to > *since) note_pause(std::max(pause->from, *since), pause->to);
}

void HostRun::note_pause(Instant from, Instant to) {
  spdlog::warn("this host stood still for {:.2f} s", to_seconds(to - from));
  paused_.begin(from);
  paused_.end(to);
  pool_->restart_resume_clocks(to);
}

void HostRun::tick_after(Duration delay) {
  asleep_since_ = BootClock::now();
  asleep_for_ = delay;
  next_tick_ = loop_.after(delay, [this] { tick(); });
}

// The clock's bounds widen with time. The origin is taken from the upper bound at a horizon past
// the deadline of every slot in the ring, so it holds for them even if the host then stands still.
void HostRun::read_clock() {
  const std::optional<RunClock> clock = handlers_.clock();
  if (!clock) return;
  const Instant now = BootClock::now();
  const Instant horizon = now + schedule_.timeline().deadline(1);
  const std::optional<Instant> before = std::exchange(origin_, horizon - clock->at_most(horizon));
  if (!before) {
    unsealed_ = first_segment_after(scenario_, now - *origin_);
    pool_->ring().announce({*origin_, unsealed_});
    gate_.begin_with(unsealed_, now - *origin_);
    handlers_.began(unsealed_);
    release();
  } else if (const Duration leap = *before - *origin_; leap > gaps_.shortest_gap()) {
    // The whole machine stood still, and its clock with it.
    note_pause(now - leap, now);
  }
}

void HostRun::note_contact(Instant now) {
  const Duration idle = gaps_.idle();
  const Instant heard_at = handlers_.heard_at();
  contact_.note(now, idle, heard_at);
  any_contact_.note(now, idle, std::max(heard_at, handlers_.heard_relay_at()));
}

Instant HostRun::seal_time(std::uint32_t segment) const {
  return *origin_ + schedule_.timeline().deadline(segment) + kSealDelay;
}

// Once every phone has its last outcome, no deadline is worth waiting for.
void HostRun::seal_due_segments(Instant now) {
  const bool all_in = pool_->is_done();
  for (; !is_over() && (all_in || seal_time(unsealed_) <= now); ++unsealed_) seal(unsealed_, now);
  pool_->ring().announce({*origin_, unsealed_});
}

void HostRun::seal(std::uint32_t segment, Instant now) {
  const Interval times = turn_of(scenario_, segment);
  const Turn turn{segment, *origin_ + times.from, *origin_ + times.to};

  Batch batch{.segment = segment};
  pool_->add_to(batch, turn, now);
  gate_.add_to(batch);
  const Duration cpu_time = process_cpu_time();
  batch.cpu_time += cpu_time - std::exchange(cpu_reported_, cpu_time);
  if (paused_.touch(turn.begins, turn.ends)) mark_paused(batch);
  if (!batch.missing_slots.empty()) explain_missing_slots(batch);

  const Instant next_sent = *origin_ + schedule_.send_time(schedule_.first_slot_of(segment + 1));
  paused_.forget_before(next_sent);
  contact_.forget_before(next_sent);
  any_contact_.forget_before(next_sent);
  restarts_.Increment(batch.receiver_restarts);
  batches_.Increment();
  handlers_.sealed(std::move(batch));
}

// It goes by how the host fared while those slots could have come, and never by the decode.
void HostRun::explain_missing_slots(Batch& batch) const {
  const SlotNumber first =
      schedule_.first_slot_of(batch.segment) + batch.missing_slots.ranges().front().begin;
  const Instant from = *origin_ + schedule_.send_time(first);
  const Instant to = *origin_ + schedule_.timeline().block_end(batch.segment);
  if (paused_.touch(from, to)) return mark_paused(batch);

  const Contact contact = contact_.between(from, to);
  batch.cut_off = contact == Contact::kCutOff;
  batch.alone = any_contact_.between(from, to) == Contact::kCutOff;
  for (Outcome& outcome : batch.outcomes) {
    if (contact == Contact::kStarved && outcome.cause == Cause::kFeed)
      outcome.cause = Cause::kMissed;
  }
}

}  // namespace layercast::inline host
