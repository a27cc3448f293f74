// A host's part in one run: it puts the feed's slots in the ring at their air time, keeps its
// receivers running, and seals one batch for each segment. It waits for nobody.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "cluster/feed/clock/run_clock.h"
#include "cluster/host/air_gate.h"
#include "cluster/host/contact_watch.h"
#include "cluster/host/receivers/receiver_pool.h"
#include "cluster/node/role.h"
#include "results/format/batch.h"

namespace layercast::inline host {

// What a run needs of the feed, and what it gives the reporter.
struct HostRunHandlers {
  std::function<std::optional<RunClock>()> clock;
  // A batch is about to rest on the clock, which should be confirmed.
  std::function<void()> ask_time = [] {};
  // The first segment that no earlier process of this host sealed or owed.
  std::function<std::uint32_t()> predecessors_end = [] { return 0; };
  // Once, when the run time is learnt. Every segment from this one on is then sealed, in order.
  std::function<void(std::uint32_t first_segment)> began;
  // The turns before this segment's are over, and some of their batches are yet to come.
  std::function<void(std::uint32_t segment)> owes_before = [](std::uint32_t) {};
  // With the time at which its first slot was due to be sent.
  std::function<void(Batch batch, Instant sent_from)> sealed;
  // These may have been sealed by a clock that had stood still with the whole machine.
  std::function<void(Range segments)> froze = [](Range) {};
};

class HostRun {
 public:
  // It has the watch look until the run is over. Throws MachineFailure if the machine cannot hold
  // the ring.
  HostRun(Loop& loop, Metrics& metrics, RunSettings settings, std::uint32_t host,
          ContactWatch& watch, HostRunHandlers handlers);

  // As FeedHandlers::bundle_arrived.
  void bundle_arrived(Bundle bundle);

  bool has_begun() const { return clock_.has_value(); }
  bool is_ready() const { return is_over() || pool_->is_ready(); }
  std::string obstacle() const { return is_over() ? "" : pool_->obstacle(); }

 private:
  bool is_over() const { return clock_ && unsealed_ == scenario_.segments; }
  void tick();
  void release();
  void read_clock(Instant now);
  void note_leap(Duration leap, Instant trusted_until, Instant now);
  void begin(Instant now);
  void note_resumption(Instant now);
  void seal_due_segments(std::uint32_t finished, Instant now);
  void seal(std::uint32_t segment, Instant now);
  void note_absences(Batch& batch, const Turn& turn);
  void tick_after(Duration delay);

  Loop& loop_;
  const RunSettings settings_;
  const Scenario& scenario_ = settings_.scenario;
  const FeedSchedule schedule_{scenario_};
  ContactWatch& watch_;
  HostRunHandlers handlers_;
  Counter& restarts_;
  Counter& batches_;

  std::unique_ptr<ReceiverPool> pool_;  // Null once the last receiver has ended.
  AirGate gate_;                        // Not to be used once the run is over.
  bool child_news_ = false;
  Instant woke_at_ = watch_.log().woke_at();

  std::optional<RunClock> clock_;  // As of the last tick.
  std::optional<Instant> in_doubt_since_;
  std::optional<Instant> receivers_started_at_;
  // The same in run time, once the process has both its receivers and the time.
  std::optional<Duration> down_until_;
  std::uint32_t segments_to_resume_ = 0;  // Since the last batch.
  std::uint32_t unsealed_ = 0;
  Instant next_seal_;
  std::optional<Instant> all_in_since_;
  // When each of the last segments was sealed, of those that no answer about the time bears out.
  std::deque<Instant> unconfirmed_;
  Duration cpu_reported_ = process_cpu_time();

  Subscription next_tick_;
  Subscription next_release_;
  Subscription children_;
};

}  // namespace layercast::inline host
