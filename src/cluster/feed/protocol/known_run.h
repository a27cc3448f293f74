// The newest run that a tower or host has heard of: its settings, its schedule and its time.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cluster/feed/clock/clock_estimate.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/node/metrics.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline feed {

// A run's fixed facts. Any thread may read them.
struct FixedRun {
  explicit FixedRun(RunSettings given);

  RunSettings settings;
  std::string settings_text;
  FeedSchedule schedule;
};

class KnownRun {
 public:
  struct Handlers {
    std::function<void()> run_began;
    std::function<void()> time_learnt;  // Once in a run.
  };
  KnownRun(Metrics& metrics, Handlers handlers);

  // Null until there is a run.
  const std::shared_ptr<const FixedRun>& fixed() const { return fixed_; }
  // Both are 0 until there is a run.
  RunId id() const { return fixed_ ? fixed_->settings.id : 0; }
  std::uint64_t serial() const { return fixed_ ? fixed_->settings.serial : 0; }
  const std::optional<RunClock>& clock() const { return estimate_.clock(); }

  // The first slot of the oldest block that may still be on air. 0 while the time is unknown.
  SlotNumber oldest_useful(Instant now) const;
  // The time is known, and the last block has not ended.
  bool under_way(Instant now) const;

  // Takes the settings if their serial is higher, and forgets the old run's time.
  void offer(RunSettings settings);
  // The answer must be about this run.
  void learn(const TimeAnswer& answer, Instant now);
  // See ClockEstimate.
  void hold_over(Instant now) { estimate_.hold_over(now); }

 private:
  Handlers handlers_;
  Counter& contradictions_;
  Gauge& doubt_;
  std::shared_ptr<const FixedRun> fixed_;
  ClockEstimate estimate_;
};

}  // namespace layercast::inline feed
