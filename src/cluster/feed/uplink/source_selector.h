// Decides which candidate a host reads from, and whom it asks for its holes. It touches no socket
// or clock.
//
// A host leaves a source that is of no use at once. It leaves one that lags only for another that
// keeps up, and only after kSilence: by then a relay that lost its own source has found the next.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "cluster/feed/uplink/candidate.h"

namespace layercast::inline feed {

// What a host lacks.
struct Needs {
  // Every slot that it still has a use for, those yet to be sent included.
  RangeSet missing;
  // The slots below this one were due to leave the towers kSilence ago.
  SlotNumber long_due = 0;
  // The slots to ask of one node at a time, unless it is too far away to catch up with so few.
  std::uint64_t portion = 1;
  // Of the stream.
  double slots_per_second = 0;
  // Nobody is known to wait for the slots below this one, so they are fetched last.
  SlotNumber awaited = 0;
};

struct Order {
  NodeId to;
  FeedRequest request;
};

class SourceSelector {
 public:
  std::vector<Order> steer(std::span<Candidate> candidates, const Needs& needs, Instant now);

  // Slot numbers start again.
  void begin_run();

  const std::optional<NodeId>& source() const { return source_; }
  SlotNumber furthest() const { return furthest_; }

 private:
  struct Sighting {
    Instant at;
    SlotNumber front;
  };

  bool is_sound(const Candidate& candidate) const {
    return candidate.useful && candidate.session.front >= long_offered_;
  }
  void track_progress(std::span<Candidate> candidates, Instant now);
  void reconsider(std::span<const Candidate> candidates, Instant now);
  RangeSet holes(std::span<const Candidate> candidates, const Needs& needs, Instant now) const;

  std::optional<NodeId> source_;
  Instant source_sound_at_;
  // When some candidate first offered each front, for those of the last kSilence.
  std::deque<Sighting> sightings_;
  SlotNumber furthest_ = 0;
  // The furthest front of kSilence ago.
  SlotNumber long_offered_ = 0;
};

}  // namespace layercast::inline feed
