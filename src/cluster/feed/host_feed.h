// A host's end of the feed: it hears the run's settings, its time and its slots, and relays them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/feed/clock/leap_record.h"
#include "cluster/feed/clock/run_clock.h"
#include "cluster/feed/protocol/message.h"
#include "cluster/node/role.h"
#include "core/scenario/run_settings.h"

namespace layercast::inline feed {

// Never called from within a call to the feed.
struct FeedHandlers {
  // The cluster has a run, or a newer one. All that follows belongs to it.
  std::function<void(const RunSettings& settings)> run_began;
  // Once for each bundle, in any order and mostly well before its air time, and once more for each
  // copy with other bytes. It fits the run's schedule.
  std::function<void(Bundle bundle)> bundle_arrived;
  // As FeedServer::Unsaved. It may be empty.
  std::function<void(RunId run, std::uint32_t host, Range segments, std::uint64_t id,
                     bool has_ended)>
      child_unsaved;
  // A host that learns the time now plays no earlier segment. It may be empty.
  std::function<std::uint32_t(const Scenario& scenario, const RunClock& clock)> first_played;
};

class HostFeed {
 public:
  HostFeed(const NodeContext& context, FeedHandlers handlers);
  ~HostFeed();

  // It knows the run, and has a link that will bring its slots.
  bool ready() const;

  // Nothing until the run time is learnt. After that it lasts, with or without links.
  std::optional<RunClock> clock() const;

  // See KnownRun for these five.
  std::optional<RunOnAir> on_air() const;
  void note_own_disk(std::uint64_t serial);
  bool is_disk_behind() const;
  bool predates_start() const;
  std::vector<ClockReading> readings_for(RunId earlier) const;
  // See ClockEstimate for these two.
  const LeapRecord& leaps() const;
  std::vector<ClockReading> readings() const;

  // It has a link with a way to a tower.
  bool is_supplied() const;

  // The slots that it has yet to get, of the blocks that have not ended. None without the time.
  RangeSet lacking() const;

  struct Heard {
    // Of newer slots, or before the run of a way to a tower.
    Instant news;
    // From a tower or a relay, even one with nothing to offer.
    Instant anybody;
    // From one that knows the run.
    Instant guide;
  };
  // When it last did.
  const Heard& heard() const;
  // The latest Link::connected_at() of its links to towers, or to relays.
  Instant connected_at(RoleKind role) const;

  // Asks the parents and the operator for the run time now, and not only at the next second.
  void ask_time();

  // As FeedServer's.
  RangeSet take_children();

  // See HostProgress. The parents are told at once.
  void set_progress(HostProgress progress);
  // The furthest that a parent has heard of from this host's processes in the run.
  std::uint32_t remembered_progress() const;

 private:
  class Relay;
  std::unique_ptr<Relay> relay_;
};

}  // namespace layercast::inline feed
