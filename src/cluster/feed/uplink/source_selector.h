// Decides which candidate a host reads from, and whom it asks for its holes. It touches no socket
// or clock.
//
// Silence alone moves nobody: the host leaves its source only for one that is further on. It
// leaves a quiet source sooner than one that lives but lags, so when a relay dies, its children
// have moved before their own children lose patience. When every path is slow, moving only adds
// load, so each move makes the host slower to make the next.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "cluster/feed/uplink/candidate.h"

namespace layercast::inline feed {

struct Order {
  NodeId to;
  FeedRequest request;
};

class SourceSelector {
 public:
  // `missing` is every slot that the host still wants, those yet to be aired included.
  std::vector<Order> steer(std::span<Candidate> candidates, const RangeSet& missing, Instant now);

  // Slot numbers start again.
  void begin_run();

  const std::optional<NodeId>& source() const { return source_; }

 private:
  struct Sighting {
    Instant at;
    SlotNumber front;
  };

  void track_progress(std::span<Candidate> candidates, Instant now);
  void reconsider(std::span<const Candidate> candidates, Instant now);
  const Candidate* find_best(std::span<const Candidate> candidates, Instant now) const;
  bool has_fallen_behind(const Candidate& source, const Candidate& best, Instant now) const;
  void set_caution(int caution, Instant now);
  RangeSet holes(std::span<const Candidate> candidates, RangeSet missing, Instant now) const;

  std::optional<NodeId> source_;
  Instant switched_at_;
  int caution_ = 1;
  Instant caution_changed_at_;
  // When some candidate first offered each front, for those that are not yet overdue.
  std::deque<Sighting> sightings_;
  SlotNumber furthest_ = 0;
  // Every slot below this was offered long enough ago to have arrived.
  SlotNumber overdue_ = 0;
};

}  // namespace layercast::inline feed
