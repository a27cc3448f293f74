// A host's own record of when it stood still, and of whom it heard. From it a batch claims an
// excuse, which the verdict then weighs: see missing_slots.h. It touches no socket or clock.
#pragma once

#include "cluster/feed/protocol/feed_schedule.h"
#include "core/base/ranges.h"
#include "os/clock.h"
#include "results/format/batch.h"

namespace layercast::inline host {

// When each last came.
struct SignsOfLife {
  Instant bundle;
  // A collector's answer, a tower's word, or a relay's of newer slots.
  Instant back_end;
  // Any word of a relay, even of one as cut off as this host.
  Instant relay;
};

class ContactLog {
 public:
  // Keeps a reference to the schedule.
  explicit ContactLog(const FeedSchedule& schedule) : schedule_(schedule) {}

  // Before the next note().
  void note_pause(Instant from, Instant to);
  // Call it several times a second. `idle` is how long the host has sat waiting since the last
  // call.
  void note(Instant now, Duration idle, const SignsOfLife& heard);

  bool was_paused(Instant from, Instant to) const;

  // Gives a batch with missing slots its excuse, and its outcomes the cause of that lack. It goes
  // by how the host fared while they could have come, and never by the decode.
  //
  // A pause or a silence is an excuse only if it was too long for the lead to absorb, and lay on
  // the way of every missing slot. Nor may the feed have been dry for half the lead apart from it.
  void explain(Batch& batch, Instant origin) const;

  void forget_before(Instant instant);

 private:
  // Times are sets of the boot clock's nanoseconds.
  struct Silences {
    Instant since;
    Duration idle{};
    // Those in which the host listened for kShortestCut, and mostly sat idle.
    RangeSet cuts;
  };

  void extend(Silences& silences, Instant heard_at, Instant now, Duration idle);

  const FeedSchedule& schedule_;
  Instant noted_at_ = Instant::max();
  RangeSet pauses_;
  RangeSet long_pauses_;
  RangeSet fed_;
  RangeSet busy_;  // Running, or waiting for a CPU.
  Silences of_back_end_;
  Silences of_everybody_;
};

}  // namespace layercast::inline host
