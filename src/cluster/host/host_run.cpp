#include "cluster/host/host_run.h"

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
  fed_at_ = BootClock::now();
  gate_.hold(std::move(bundle), clock_ ? std::optional(clock_->at_most(fed_at_)) : std::nullopt);
}

void HostRun::tick() {
  if (!pool_) return;
  // Only what was due before the search for a gap is sealed, so no pause can slip in unseen.
  const Instant now = BootClock::now();
  gaps_.excuse(std::min(now - asleep_since_, asleep_for_));
  look_for_pause();
  read_clock(now);
  if (!is_over()) {
    if (std::exchange(child_news_, false)) pool_->check_signals(now);
    pool_->check_ready(now);
    if (clock_) {
      note_contact(now);
      release();
      seal_due_segments(now);
    }
  }
  if (is_over()) {
    pause_watch_.reset();
    if (pool_->dismiss()) return pool_.reset();
    return tick_after(kTickPeriod);
  }

  const bool more_to_start = pool_->start_some();
  const Duration until_seal = clock_ ? seal_time(unsealed_) - BootClock::now() : kTickPeriod;
  tick_after(more_to_start ? 0ms : std::clamp<Duration>(until_seal, 0ms, kTickPeriod));
}

void HostRun::release() {
  if (is_over()) return;
  const std::optional<Duration> next = gate_.release(*clock_, BootClock::now());
  if (next) next_release_ = loop_.after(*next, [this] { release(); });
}

void HostRun::look_for_pause() {
  const std::optional<Instant> since = gaps_.find_gap();
  if (!since || is_over()) return;
  const std::optional<PauseWatch::Pause> pause = pause_watch_->take_pause();
  if (pause && pause->to > *since) note_pause(std::max(pause->from, *since), pause->to);
}

void HostRun::note_pause(Instant from, Instant to) {
  spdlog::warn("this host stood still for {:.2f} s", to_seconds(to - from));
  contact_.note_pause(from, to);
  pool_->restart_resume_clocks(to);
}

void HostRun::tick_after(Duration delay) {
  asleep_since_ = BootClock::now();
  asleep_for_ = delay;
  next_tick_ = loop_.after(delay, [this] { tick(); });
}

void HostRun::read_clock(Instant now) {
  const std::optional<RunClock> clock = handlers_.clock();
  if (!clock) return;
  const std::optional<RunClock> before = std::exchange(clock_, clock);
  const bool in_doubt = !is_over() && !gate_.may_begin_block(*clock, now);
  if (!std::exchange(in_doubt_, in_doubt) && in_doubt) {
    spdlog::warn("no block can begin while the run time is in doubt by {:.2f} s",
                 to_seconds(clock->doubt(now)));
  }
  if (!before) return begin(now);
  // The whole machine stood still, and its clock with it.
  const Duration leap = clock->at_least(now) - before->at_most(now);
  if (leap > gaps_.shortest_gap()) note_pause(now - leap, now);
}

// A host that starts in mid-run has half the lead to find the feed. After that it is no longer
// down, and answers for the segments that it never got.
void HostRun::begin(Instant now) {
  const Duration time = clock_->at_most(now);
  const Duration due = clock_->at_least(handlers_.joined_at()) + schedule_.lead() / 2;
  unsealed_ = first_segment_after(scenario_, std::min(time, due));
  gate_.begin_with(unsealed_, time);
  handlers_.began(unsealed_);
}

void HostRun::note_contact(Instant now) {
  if (now - fed_at_ > kSilence) handlers_.ask_collectors();
  contact_.note(now, gaps_.idle(),
                {fed_at_, handlers_.heard_back_end_at(), handlers_.heard_relay_at()});
}

Instant HostRun::seal_time(std::uint32_t segment) const {
  return gate_.origin_of(segment) + schedule_.timeline().deadline(segment) + kSealDelay;
}

// Once every phone has its last outcome, no deadline is worth waiting for.
void HostRun::seal_due_segments(Instant now) {
  const bool all_in = pool_->is_done();
  for (; !is_over() && (all_in || seal_time(unsealed_) <= now); ++unsealed_) seal(unsealed_, now);
}

void HostRun::seal(std::uint32_t segment, Instant now) {
  const Instant origin = gate_.origin_of(segment);
  const Interval times = turn_of(scenario_, segment);
  const Turn turn{segment, origin + times.from, origin + times.to};

  Batch batch{.segment = segment};
  pool_->add_to(batch, turn, now);
  gate_.add_to(batch);
  const Duration cpu_time = process_cpu_time();
  batch.cpu_time += cpu_time - std::exchange(cpu_reported_, cpu_time);
  if (contact_.was_paused(turn.begins, turn.ends)) batch.mark_absent(Absence::kPaused);
  contact_.explain(batch, origin);
  contact_.forget_before(origin + schedule_.send_time(schedule_.first_slot_of(segment + 1)));

  restarts_.Increment(batch.receiver_restarts);
  batches_.Increment();
  handlers_.sealed(std::move(batch));
}

}  // namespace layercast::inline host
