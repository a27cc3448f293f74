#include "cluster/host/host_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "cluster/receiver/timetable.h"
#include "core/coding/packet.h"

namespace layercast::inline host {
namespace {

using namespace std::chrono_literals;

// It bounds how well a pause is timed.
constexpr Duration kTickPeriod = 50ms;

// After a pause, the feed needs about this long to find its relays again.
constexpr Duration kFeedRecovery = 500ms;

}  // namespace

HostRun::HostRun(Loop& loop, Metrics& metrics, RunSettings settings, std::uint32_t host,
                 HostRunHandlers handlers)
    : loop_(loop),
      settings_(std::move(settings)),
      handlers_(std::move(handlers)),
      foreign_packets_(metrics.counter("host_foreign_packets_total",
                                       "Packets that were malformed or not those of their slot")),
      late_slots_(metrics.counter("host_late_slots_total", "Slots that came past their deadline")),
      restarts_(metrics.counter("host_receiver_restarts_total", "Receivers started again")),
      batches_(metrics.counter("host_batches_total", "Batches sealed")),
      pool_(std::make_unique<ReceiverPool>(settings_, host)),
      gaps_(scenario_),
      children_(loop.on_signal(SIGCHLD, [this] {
        child_news_ = true;
        tick();
      })) {
  tick_after({});
}

void HostRun::slot_arrived(SlotNumber number, ByteView packet) {
  if (!origin_) read_clock();
  if (number / scenario_.budget >= scenario_.segments) return foreign_packets_.Increment();
  const auto segment = static_cast<std::uint32_t>(number / scenario_.budget);
  const auto slot = static_cast<std::uint32_t>(number % scenario_.budget);
  if (!origin_ || segment < unsealed_) return;

  Arrivals& arrivals = arrivals_[segment];
  if (!packet.empty()) {
    const std::optional<PacketHeader> header = parse_header(packet);
    if (!header || header->run != settings_.id || header->segment != segment ||
        header->slot != slot) {
      return foreign_packets_.Increment();
    }
    arrivals.hear_plan(header->plan);
  }
  const Duration now = BootClock::now() - *origin_;
  if (now > scenario_.deadline_of(segment)) return late_slots_.Increment();
  if (!pool_->ring().write(segment, slot, packet)) return;
  arrivals.slots.push_back(slot);
  if (now <= overdue_at(scenario_, segment)) ++arrivals.punctual;
  const Duration aired = from_seconds(scenario_.timing().start_ms(slot) / 1000);
  arrivals.delays.add(now - scenario_.start_of(segment) - aired);
}

void HostRun::tick() {
  if (!pool_) return;
  // Only what was due before the search for a gap is sealed, so no pause can slip in unseen.
  const Instant now = BootClock::now();
  gaps_.excuse(std::min(now - asleep_since_, asleep_for_));
  if (const std::optional<Instant> since = gaps_.find_gap()) note_pause(*since, BootClock::now());
  read_clock();
  if (!is_over()) {
    if (std::exchange(child_news_, false)) pool_->check_signals(now);
    pool_->check_ready(now);
    if (origin_) seal_due_segments(now);
  }
  while (std::optional<Batch> batch = inquiry_.close_next()) handlers_.sealed(std::move(*batch));
  if (is_over()) {
    if (pool_->dismiss() && inquiry_.is_idle()) return pool_.reset();
    return tick_after(kTickPeriod);
  }

  const bool more_to_start = pool_->start_some(gaps_);
  const Duration until_seal = origin_ ? seal_time(unsealed_) - BootClock::now() : kTickPeriod;
  tick_after(more_to_start ? 0ms : std::clamp<Duration>(until_seal, 0ms, kTickPeriod));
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
  const Instant horizon = now + scenario_.deadline_of(1);
  const std::optional<Instant> before = std::exchange(origin_, horizon - clock->at_most(horizon));
  if (!before) {
    unsealed_ = first_segment_after(scenario_, now - *origin_);
    pool_->ring().announce({*origin_, unsealed_});
    handlers_.began(unsealed_);
  } else if (const Duration leap = *before - *origin_; leap > gaps_.shortest_gap()) {
    // The whole machine stood still, and its clock with it.
    note_pause(now - leap, now);
  }
}

Instant HostRun::seal_time(std::uint32_t segment) const {
  return *origin_ + scenario_.deadline_of(segment) + kSealDelay;
}

void HostRun::seal_due_segments(Instant now) {
  for (; !is_over() && seal_time(unsealed_) <= now; ++unsealed_) seal(unsealed_, now);
  pool_->ring().announce({*origin_, unsealed_});
}

void HostRun::seal(std::uint32_t segment, Instant now) {
  Arrivals arrivals = std::move(arrivals_[segment]);
  arrivals_.erase(segment);
  const Interval times = turn_of(scenario_, segment);
  const Turn turn{segment, *origin_ + times.from, *origin_ + times.to};

  Batch batch{.segment = segment};
  const std::uint32_t slots_played = pool_->add_to(batch, turn, now);
  batch.missing_slots = arrivals.missing_after(slots_played, scenario_.budget);
  batch.plans_heard = std::move(arrivals.plans);
  batch.feed_delays = std::move(arrivals.delays);
  const Duration cpu_time = process_cpu_time();
  batch.cpu_time += cpu_time - std::exchange(cpu_reported_, cpu_time);

  // A slot that came in time, but too late for a receiver to use, was aired.
  batch.known_aired =
      batch.missing_slots.without(arrivals.missing_after(scenario_.budget, scenario_.budget));

  // Absence goes by the slots that were overdue, whether or not the phones got to use them.
  RangeSet overdue = arrivals.missing_after(arrivals.punctual, scenario_.budget);
  if (was_paused(turn, !overdue.empty())) {
    for (Outcome& outcome : batch.outcomes) {
      if (outcome.absent == Absence::kPresent) outcome.absent = Absence::kPaused;
    }
  }
  paused_.forget_before(*origin_ + scenario_.start_of(segment) - kFeedRecovery);
  restarts_.Increment(batch.receiver_restarts);
  batches_.Increment();
  inquiry_.open(std::move(batch), std::move(overdue));
}

// Slots that were due while the host stood still are the pause's loss, and not the feed's.
bool HostRun::was_paused(const Turn& turn, bool slots_overdue) const {
  const Instant began = *origin_ + scenario_.start_of(turn.segment);
  const Instant deadline = *origin_ + scenario_.deadline_of(turn.segment);
  return paused_.touch(turn.begins, turn.ends) ||
         (slots_overdue && paused_.touch(began - kFeedRecovery, deadline));
}

}  // namespace layercast::inline host
