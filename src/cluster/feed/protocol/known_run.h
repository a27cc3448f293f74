// The newest run that a tower or host has heard of: its settings, its schedule and its time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/feed/clock/clock_estimate.h"
#include "cluster/feed/clock/time_poll.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/feed/uplink/tree.h"
#include "cluster/layout/signer.h"
#include "cluster/node/role.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline feed {

RunOnAir run_at_segment(const RunSettings& settings, std::uint32_t segment);

// A run's fixed facts. Any thread may read them.
struct FixedRun {
  FixedRun(RunSettings given, std::string signed_text);

  RunSettings settings;
  std::string settings_text;  // Signed by a tower.
  FeedSchedule schedule;
};

class KnownRun {
 public:
  struct Handlers {
    std::function<void()> run_began;
    std::function<void()> time_learnt;  // Once in a run.
  };
  KnownRun(const NodeContext& context, Handlers handlers);

  // Null until there is a run.
  const std::shared_ptr<const FixedRun>& fixed() const { return fixed_; }
  // Both are 0 until there is a run.
  RunId id() const { return fixed_ ? fixed_->settings.id : 0; }
  std::uint64_t serial() const { return fixed_ ? fixed_->settings.serial : 0; }
  // The run's, or until there is one, those of the whole cluster.
  const TreePlaces& places() const { return places_; }
  // A blank run never has one.
  const std::optional<RunClock>& clock() const;

  bool is_blank() const { return fixed_ && fixed_->settings.blank; }
  // The run whose time this node keeps. That is its own, but a blank run keeps the time of the one
  // that it stopped, whose last decodes may still need readings.
  const TimedRun& timed() const { return timed_; }
  const std::optional<RunClock>& kept_clock() const { return estimate_.clock(); }
  // A parent keeps the time of that stopped run, which this node may have missed.
  void offer_stopped(TimedRun stopped);

  // The first slot of the oldest block that may still be on air. 0 while the time is unknown.
  SlotNumber oldest_useful(Instant now) const;
  // The time is known, and the last block has not ended.
  bool under_way(Instant now) const;
  std::optional<RunOnAir> on_air(Instant now) const;
  // The time is known, and hosts have yet to have their time for sealing after the last deadline.
  bool awaits_seals(Instant now) const;

  // Takes the settings if their serial is higher, and forgets the old run's time. It is for towers,
  // and for what the store gave them: they sign it.
  void offer(RunSettings settings);
  // The same whatever their serial, for a run that is known to be the later one.
  void take(RunSettings settings);
  // As `offer`, for another node's FixedRun::settings_text. Throws BadInput unless a tower signed
  // it.
  void offer_signed(std::string text);
  // A tower's run is in doubt while neither the store nor a peer bears it out. The cluster may have
  // lost it and gone on with a lower serial, so it must not replace another node's run.
  void set_in_doubt(bool in_doubt, Instant now);
  bool in_doubt() const { return doubted_since_.has_value(); }
  // A peer offers another run. That counts for as long as this one stays in doubt.
  void note_rival() { has_rival_ = in_doubt(); }
  // Of a run in doubt: it is under way, and peers have had time to offer another, but none has.
  bool may_be_on_air(Instant now) const;

  // The answer must be about the timed run.
  void learn(const TimeAnswer& answer, Instant now, TimeSource source = {});
  // The same for a child's, which by itself does not start a tower's clock: see TimePoll.
  void learn_from_child(const TimeAnswer& answer, Instant now, const std::string& child);

  // In the time of the timed run, or of an earlier one that the towers remember.
  std::vector<ClockReading> readings_for(RunId earlier, Instant now) const;

  // There must be a kept clock.
  TimeAnswer answer(const TimeQuestion& question, Instant now) const;
  // A child needs a reading from after its question, so a host asks its own parents then.
  void note_childs_question(Instant now) {
    if (is_host_) reading_wanted_at_ = now;
  }
  Instant reading_wanted_at() const { return reading_wanted_at_; }

  // The operator has yet to fix the start of that run, whose settings may be still to come.
  void note_unstarted(RunId run) { unstarted_ = run; }
  // This process is known to be older than the run's start.
  bool predates_start() const { return fixed_ && unstarted_ == id(); }

  // That of the last run on this host's disk. 0 once there is a run.
  std::uint64_t serial_on_disk() const { return fixed_ ? 0 : on_own_disk_; }
  void note_own_disk(std::uint64_t serial) { on_own_disk_ = serial; }
  void note_peers_disk(std::uint64_t serial) { on_peers_disk_ = std::max(on_peers_disk_, serial); }
  // There is no run yet, but a peer's disk shows that the one on this disk was replaced.
  bool is_disk_behind() const { return serial_on_disk() > 0 && on_peers_disk_ > on_own_disk_; }

  // A peer with a vote knows the time, or is the operator that will set it.
  void note_time_source(Instant now) { time_source_at_ = now; }
  // There has been none for so long that hearsay will have to do.
  bool lacks_time_source(Instant now, Duration patience) const {
    return now - time_source_at_ > patience;
  }

  // Hosts may yet decode, and a tower's readings rest on its peers' answers.
  bool needs_seconding(Instant now) const;

  // See ClockEstimate for these five.
  const LeapRecord& leaps() const { return estimate_.leaps(); }
  void take_operators(const ClockReading& reading) { estimate_.take_operators(reading); }
  std::vector<ClockReading> readings(Instant now) const { return estimate_.readings(now); }
  Instant time_disputed_at() const { return estimate_.disputed_at(); }
  void hold_over(Instant now) { estimate_.hold_over(now); }

 private:
  void begin(RunSettings settings, std::string signed_text);
  void keep_time_of(TimedRun run);

  const Layout& layout_;
  const bool is_tower_;
  const bool is_host_;
  const std::uint32_t index_;
  const std::uint32_t hosts_ = layout_.with_role(RoleKind::kHost).size();
  TreePlaces places_{hosts_};
  Signer signer_;
  Handlers handlers_;
  Counter& contradictions_;
  Gauge& doubt_;
  std::shared_ptr<const FixedRun> fixed_;
  TimedRun timed_;
  ClockEstimate estimate_;
  TimePoll poll_;
  Duration kept_since_{};
  Instant reading_wanted_at_;
  Instant time_source_at_;
  RunId unstarted_ = 0;
  std::uint64_t on_own_disk_ = 0;
  std::uint64_t on_peers_disk_ = 0;
  std::optional<Instant> doubted_since_;
  bool has_rival_ = false;
  // A tower's last runs, oldest first, each with the earliest instant of its time 0.
  std::deque<std::pair<RunId, Instant>> past_starts_;
  EarlierRuns earlier_;  // What other nodes have from the towers.
};

}  // namespace layercast::inline feed
