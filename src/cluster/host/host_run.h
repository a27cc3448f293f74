// A host's part in one run: it puts the feed's slots in the ring at their air time, keeps its
// receivers running, and seals one batch for each segment. It waits for nobody.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "cluster/feed/clock/run_clock.h"
#include "cluster/host/air_gate.h"
#include "cluster/host/contact_log.h"
#include "cluster/host/gap_watch.h"
#include "cluster/host/pause_watch.h"
#include "cluster/host/receivers/receiver_pool.h"
#include "cluster/node/role.h"
#include "results/format/batch.h"

namespace layercast::inline host {

// What a run needs of the feed, and what it gives the reporter.
struct HostRunHandlers {
  std::function<std::optional<RunClock>()> clock;
  // See SignsOfLife.
  std::function<Instant()> heard_back_end_at;
  std::function<Instant()> heard_relay_at;
  // The feed is dry, so the collectors should be asked for a sign of life.
  std::function<void()> ask_collectors;
  // When this process first heard any other node.
  std::function<Instant()> joined_at;
  // Once, when the run time is learnt. Every segment from this one on is then sealed, in order.
  std::function<void(std::uint32_t first_segment)> began;
  std::function<void(Batch batch)> sealed;
};

class HostRun {
 public:
  // Throws MachineFailure if the machine cannot hold the ring.
  HostRun(Loop& loop, Metrics& metrics, RunSettings settings, std::uint32_t host,
          HostRunHandlers handlers);

  // As FeedHandlers::bundle_arrived.
  void bundle_arrived(Bundle bundle);

  bool is_ready() const { return is_over() || pool_->is_ready(); }
  std::string obstacle() const { return is_over() ? "" : pool_->obstacle(); }

 private:
  bool is_over() const { return clock_ && unsealed_ == scenario_.segments; }
  void tick();
  void release();
  void look_for_pause();
  void note_pause(Instant from, Instant to);
  void read_clock(Instant now);
  void begin(Instant now);
  void note_contact(Instant now);
  void seal_due_segments(Instant now);
  void seal(std::uint32_t segment, Instant now);
  Instant seal_time(std::uint32_t segment) const;
  void tick_after(Duration delay);

  Loop& loop_;
  const RunSettings settings_;
  const Scenario& scenario_ = settings_.scenario;
  const FeedSchedule schedule_{scenario_};
  HostRunHandlers handlers_;
  Counter& restarts_;
  Counter& batches_;

  std::unique_ptr<ReceiverPool> pool_;  // Null once the last receiver has ended.
  AirGate gate_;                        // Not to be used once the run is over.
  bool child_news_ = false;
  GapWatch gaps_;  // Of the loop's own thread.
  std::optional<PauseWatch> pause_watch_{scenario_};
  ContactLog contact_{schedule_};
  Instant fed_at_;

  std::optional<RunClock> clock_;  // As of the last tick.
  bool in_doubt_ = false;
  std::uint32_t unsealed_ = 0;
  Duration cpu_reported_ = process_cpu_time();

  Instant asleep_since_ = BootClock::now();
  Duration asleep_for_{};
  Subscription next_tick_;
  Subscription next_release_;
  Subscription children_;
};

}  // namespace layercast::inline host
