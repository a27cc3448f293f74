// The newest run that a tower or host has heard of: its settings, its schedule and its time.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cluster/feed/clock/clock_estimate.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/layout/signer.h"
#include "cluster/node/role.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline feed {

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
  const std::optional<RunClock>& clock() const { return estimate_.clock(); }

  // The first slot of the oldest block that may still be on air. 0 while the time is unknown.
  SlotNumber oldest_useful(Instant now) const;
  // The time is known, and the last block has not ended.
  bool under_way(Instant now) const;

  // Takes the settings if their serial is higher, and forgets the old run's time. It is for towers,
  // and for what the store gave them: they sign it.
  void offer(RunSettings settings);
  // The same for another node's FixedRun::settings_text. Throws BadInput unless a tower signed it.
  void offer_signed(std::string text);
  // The answer must be about this run.
  void learn(const TimeAnswer& answer, Instant now, const TimeSource& source = {});

  // A peer with a vote knows the time, or is the operator that will set it.
  void note_time_source(Instant now) { time_source_at_ = now; }
  // There has been none for so long that hearsay will have to do.
  bool lacks_time_source(Instant now, Duration patience) const {
    return now - time_source_at_ > patience;
  }

  // See ClockEstimate for these two.
  Instant time_disputed_at() const { return estimate_.disputed_at(); }
  void hold_over(Instant now) { estimate_.hold_over(now); }

 private:
  void begin(RunSettings settings, std::string signed_text);

  const Layout& layout_;
  Signer signer_;
  Handlers handlers_;
  Counter& contradictions_;
  Gauge& doubt_;
  std::shared_ptr<const FixedRun> fixed_;
  ClockEstimate estimate_;
  Instant time_source_at_;
};

}  // namespace layercast::inline feed
