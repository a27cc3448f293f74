// A host's own record of its time away, from the start of its process: when it stood still, and
// whom it heard. From it a batch claims an excuse, which the verdict then weighs: see
// missing_slots.h. It touches no socket or clock.
#pragma once

#include "cluster/feed/protocol/feed_schedule.h"
#include "core/base/ranges.h"
#include "os/clock.h"
#include "results/format/batch.h"

namespace layercast::inline host {

// When each last came.
struct SignsOfLife {
  Instant bundle;
  // A collector's answer, or word of newer slots.
  Instant back_end;
  // Any word of a relay or a tower, even of one as cut off as this host.
  Instant relay;
  // Any word of one that knows the run. Once the host knows it too, the present.
  Instant guide;
};

class ContactLog {
 public:
  explicit ContactLog(Instant started);

  Instant started() const { return started_; }

  // Before the next note().
  void note_pause(Instant from, Instant to);
  // Call it several times a second. `idle` is how long the host has sat waiting since the last
  // call.
  void note(Instant now, Duration idle, const SignsOfLife& heard);

  bool was_paused(Instant from, Instant to) const;
  // The end of the last pause, and of the last long wait for a guide. Before the start if there
  // was none.
  Instant woke_at() const { return woke_at_; }
  Instant waited_until() const { return waited_until_; }

  // Gives a batch that lacked slots its excuse, and its outcomes the cause of that lack. It goes by
  // how the host fared while they could have come, and never by the decode. A batch that lacks none
  // may claim an excuse for those that were `overdue`, which left less time to decode.
  //
  // Time away is that before the start, pauses, and silences in which the host sat idle. It is an
  // excuse if it adds up to more than the lead absorbs, and lay on the way of every such slot. Nor
  // may the feed have been dry for half the lead apart from it. An excuse that needs brief silences
  // names no collector, so nothing can prove it.
  void explain(Batch& batch, const FeedSchedule& schedule, Instant origin,
               const RangeSet& overdue = {}) const;

  // No slot that is still to be explained was due to be sent before then.
  void forget_before(Instant instant);

 private:
  // Times are sets of the boot clock's nanoseconds.
  struct Silences {
    Instant since;
    Duration idle{};
    // Those that count as time away.
    RangeSet cuts;
  };

  // Returns whether the present silence is one of them.
  bool extend(Silences& silences, Instant heard_at, Instant now, Duration idle);
  RangeSet provable_time_away(const RangeSet& before_start) const;
  bool is_excuse(const RangeSet& away, const RangeSet& longest_way, const RangeSet& shortest_way,
                 Duration lead) const;

  Instant started_;
  Instant noted_at_ = started_;
  Instant woke_at_ = Instant::min();
  Instant waited_until_ = Instant::min();
  Instant in_company_at_ = Instant::max();  // When it first heard any node.
  RangeSet pauses_;
  RangeSet fed_;
  RangeSet busy_;  // Running, or waiting for a CPU.
  Silences of_back_end_{started_};
  Silences of_everybody_{started_};
  Silences of_guides_{started_};
};

}  // namespace layercast::inline host
