// A host's part in one run: it publishes the feed's blocks in the ring, keeps its receivers
// running, and seals one batch for each segment. It waits for nobody.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/evidence/contact_watch.h"
#include "cluster/feed/clock/run_clock.h"
#include "cluster/host/air_gate.h"
#include "cluster/host/previewer.h"
#include "cluster/host/receivers/receiver_pool.h"
#include "cluster/host/seal_log.h"
#include "cluster/host/timeliness.h"
#include "cluster/node/role.h"
#include "cluster/receiver/timetable.h"
#include "results/format/batch.h"

namespace layercast::inline host {

// What a run needs of the feed, and what it gives the reporter.
struct HostRunHandlers {
  std::function<std::optional<RunClock>()> clock;
  // A batch is about to rest on the clock, which should be confirmed.
  std::function<void()> ask_time = [] {};
  // The first segment that no earlier process of this host sealed or owed.
  std::function<std::uint32_t()> predecessors_end = [] { return 0; };
  // When run time was 0 for the last of those, if it may have ended by its own fault.
  std::function<std::optional<Instant>()> origin_before_a_failure = [] { return std::nullopt; };
  // After a leap: whether that process ended by its own fault, and whether it is sure that this one
  // did not take its first time from a peer that had stood still.
  std::function<bool()> follows_a_failure = [] { return false; };
  std::function<bool()> began_on_time = [] { return true; };
  // Once, when the run time is learnt. Every segment from this one on is then sealed, in order.
  std::function<void(std::uint32_t first_segment)> began;
  // The turns before this segment's are over, and some of their batches are yet to come.
  std::function<void(std::uint32_t segment)> owes_before = [](std::uint32_t) {};
  // Once, as soon as the host or a receiver has taken more segments to resume than it may.
  std::function<void(std::uint32_t segments)> resumed_slowly = [](std::uint32_t) {};
  // With the time at which its first slot was due to be sent.
  std::function<void(Batch batch, Instant sent_from)> sealed;
  // The same, as a turn ends in which a phone has missed: see drafts.h.
  std::function<void(Batch draft, Instant sent_from)> drafted = [](const Batch&, Instant) {};
  // Only in a run with stand-ins.
  Previewer::Handlers previews;
  // These may have been sealed by a clock that had stood still with the whole machine.
  std::function<void(Range segments)> froze = [](Range) {};
  // The failed predecessor sealed or owed these before their time, by a clock that had leapt.
  std::function<void(Range segments)> sealed_ahead = [](Range) {};
  // The latest words of the keepers of the time.
  std::function<std::vector<ClockReading>()> readings = [] { return std::vector<ClockReading>(); };
  // This one bears on batches that were sealed without it.
  std::function<void(ClockReading reading)> confirmed = [](ClockReading) {};
  // See Incarnation::Mark::Unanswered.
  std::function<void(std::uint32_t segment)> unanswered = [](std::uint32_t) {};
  // In run time, before any batch that the pause touches is sealed.
  std::function<void(Interval pause)> stood_still = [](Interval) {};
};

class HostRun {
 public:
  // It has the watch look until the run is over. Throws MachineFailure if the machine cannot hold
  // the ring. `hosts_here` share its cores, with this one.
  HostRun(Loop& loop, Metrics& metrics, RunSettings settings, std::uint32_t host,
          ContactWatch& watch, HostRunHandlers handlers, std::uint32_t hosts_here = 1);

  // Before the first tick. What of this time was on air counts towards the resumption.
  void note_failed_starts(Instant from, Duration length) {
    failed_from_ = from;
    failed_until_ = from + length;
  }
  // As FeedHandlers::bundle_arrived.
  void bundle_arrived(Bundle bundle);

  // In a run with stand-ins that has begun: as GuestDesk::Handlers::seat. It counts for segments
  // that are open already.
  void seat(std::uint32_t own_places, const GuestSeats& guests);
  // It plays every block whose turn is not over, if the feed brings it.
  bool can_play() const;
  // Once each and in order, in a run with stand-ins.
  std::vector<PlayedTurn> take_played_turns() { return std::exchange(played_turns_, {}); }
  std::uint32_t most_guests() const { return is_over() ? 0 : pool_->most_guests(); }

  // Tells `froze` of what was sealed then, unless its decodes had that much to spare.
  void take_back(const LeapRecord::Behind& behind);

  // Seals what is due, which may be much after a pause.
  void catch_up() { tick(); }
  // It will seal only the segments whose turn is over by now.
  void end_after_past_turns();
  // It will seal no more, and no batch awaits a reading of the clock.
  bool has_ended() const { return unsealed_ >= end_ && !timeliness_.latest_unconfirmed(); }

  const RunSettings& settings() const { return settings_; }
  const Timeliness& timeliness() const { return timeliness_; }
  bool has_begun() const { return clock_.has_value(); }
  std::uint32_t first_unsealed() const { return unsealed_; }
  bool is_ready() const { return is_over() || pool_->is_ready(); }
  std::string obstacle() const { return is_over() ? "" : pool_->obstacle(); }
  std::uint32_t most_to_restart() const { return is_over() ? 0 : pool_->most_to_restart(); }
  bool is_over() const { return clock_ && unsealed_ == scenario_.segments; }

 private:
  void tick();
  bool others_are_done(Instant now) const;
  void wind_up();
  std::uint32_t first_unfinished(Instant now) const;
  Turn turn_on_this_clock(std::uint32_t segment) const;
  void release();
  void read_clock(Instant now);
  bool may_begin_by(const RunClock& clock, Instant now);
  void note_leap(Duration leap, Instant trusted_until, Instant now);
  void note_decoding(Instant now);
  void confirm_clock(Instant now);
  std::uint32_t first_after_start(Instant now) const;
  void begin(Instant now);
  void tell_what_was_sealed_ahead(std::uint32_t predecessors_end);
  void tell_of_pauses();
  void note_resumption(Instant now);
  void tell_of_slow_resumption();
  void preview();
  void end_turns(Instant now);
  void review_turns(std::uint32_t finished, Instant now);
  void draft(const Turn& turn);
  void seal_due_segments(std::uint32_t finished, Instant now);
  void seal(std::uint32_t segment, Instant now);
  Absence own_absence_in(const Turn& turn) const;
  bool is_sure_of_guests(const Batch& batch, const Turn& turn) const;
  void note_absences(Batch& batch, const Turn& turn);
  void tick_after(Duration delay);

  Loop& loop_;
  const RunSettings settings_;
  const Scenario& scenario_ = settings_.scenario;
  const FeedSchedule schedule_{scenario_};
  const std::uint32_t host_;
  ContactWatch& watch_;
  HostRunHandlers handlers_;
  Counter& restarts_;
  Counter& batches_;

  std::unique_ptr<ReceiverPool> pool_;  // Null once the last receiver has ended.
  AirGate gate_;                        // Not to be used once the run is over.
  bool child_news_ = false;
  Instant woke_at_ = watch_.log().held_until();

  std::optional<RunClock> clock_;  // As of the last tick.
  std::optional<Instant> in_doubt_since_;
  std::optional<Instant> behind_since_;  // Its failed predecessor's clock.
  std::optional<Instant> receivers_started_at_;
  // The same in run time, once the process has both its receivers and the time.
  std::optional<Duration> down_until_;
  std::uint32_t segments_to_resume_ = 0;  // Since the last batch.
  Instant failed_from_;
  Instant failed_until_;
  bool resumed_slowly_ = false;
  std::uint32_t unsealed_ = 0;
  std::uint32_t end_ = scenario_.segments;  // The first that it will not seal.
  // The first segment whose turn was not over: at the last tick, and when the last leap showed.
  std::uint32_t in_turn_ = 0;
  std::uint32_t in_turn_at_leap_ = 0;
  // By a clock that has leapt since, the segments before this one lay in the gap before its start.
  std::uint32_t gap_end_ = 0;
  Cause gap_cause_ = Cause::kInDoubt;
  std::uint32_t first_ = 0;
  Instant next_seal_;
  std::optional<Instant> all_in_since_;
  SealLog seals_;
  Timeliness timeliness_{scenario_};
  Previewer previewer_{scenario_.times(), handlers_.previews};
  std::uint32_t unpreviewed_ = 0;
  std::uint32_t unreviewed_ = 0;
  std::vector<PlayedTurn> played_turns_;
  std::uint32_t finished_ = 0;  // By all receivers, as of the last tick.
  Duration cpu_reported_ = process_cpu_time();

  Subscription next_tick_;
  Subscription next_release_;
  Subscription children_;
};

}  // namespace layercast::inline host
