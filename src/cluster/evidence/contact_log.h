// A host's own record of its time away, from the start of its process: when it stood still, and
// whom it heard. From it a batch claims an excuse, which the verdict then weighs: see
// missing_slots.h. It touches no socket or clock.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "cluster/evidence/overdue_slots.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/layout/layout.h"
#include "core/base/ranges.h"
#include "os/clock.h"
#include "results/format/batch.h"

namespace layercast::inline evidence {

// When each last came.
struct SignsOfLife {
  Instant bundle;
  // Word of newer slots.
  Instant back_end;
  // Any word of a relay or a tower, even of one as cut off as this host.
  Instant relay;
  // Any word of one that knows the run. Once the host knows it too, the present.
  Instant guide;
  // The kernel of a tower, or of a relay, took a connection. It does so however busy its machine
  // is.
  Instant connected_back_end;
  Instant connected_relay;
  // Each collector's answer, and connection. They too are signs of the back end.
  std::array<Instant, kCollectors> collector{};
  std::array<Instant, kCollectors> connected_collector{};

  Instant anybody() const { return std::max({back_end, relay, std::ranges::max(collector)}); }
};

class ContactLog {
 public:
  explicit ContactLog(Instant started);

  Instant started() const { return started_; }

  // Before the next note().
  void note_pause(Instant from, Instant to);
  // It excuses no phone, and is only left out of the host's own delay.
  void note_brief_pause(Instant from, Instant to);
  // Nothing says whether it was paused then, or waited for a CPU or a slow link.
  void note_stall(Instant from, Instant to);
  // Call it several times a second. `idle` is how long the host has sat waiting since the last
  // call.
  void note(Instant now, Duration idle, const SignsOfLife& heard);

  // It has had no guide until now, whatever it seemed to hear.
  void note_wait(Instant now);

  // While it is, bundles that trickle in leave the feed as dry as none would.
  void note_feed_behind(bool is_behind) { feed_is_behind_ = is_behind; }

  // By a pause that lasted so long in all.
  bool was_paused(Instant from, Instant to, Duration shortest = {}) const;
  bool may_have_paused(Instant from, Instant to) const;
  // The end of the last pause, and of the last long wait for a guide. Before the start if there
  // was none.
  Instant woke_at() const { return woke_at_; }
  Instant waited_until() const { return waited_until_; }
  // The end of the last pause or stall.
  Instant held_until() const { return held_until_; }
  // The latest of those and the start, put off by the time since in which it sat waiting for a
  // network that was away. Any delay from then on is the host's own.
  Instant unhindered_from() const;
  // The longest time between these for which it never sat idle, less its pauses and stalls. One
  // that began in a long wait for a guide is part of that wait.
  Duration longest_holdup(Instant from, Instant to) const;
  // Of the time between these: all since it was last hindered, and its longest holdup before that.
  Duration own_delay(Instant from, Instant to) const;

  // For how long since then it has been within reach of some node, or only briefly away...
  Duration time_here_since(Instant instant) const;
  // ...and got no bundle.
  Duration time_dry_since(Instant instant) const;
  // For how long it has waited there for one that knows the run.
  Duration time_without_a_guide() const;

  // Gives a batch that lacked slots its excuse, and its outcomes the cause of that lack. It goes by
  // how the host fared while they could have come, and never by the decode. A batch that lacks none
  // may claim an excuse for those that were `overdue`, which left less time to decode. A slot's way
  // lasts from when it was due to be sent until it came, or its block ended.
  //
  // Time away is that before the start, pauses, and silences of the network in which the host sat
  // idle. It is an excuse if it adds up to more than the lead absorbs, and lay on the way of every
  // such slot. Nor may the feed have been dry for half the lead apart from it. An excuse that needs
  // brief silences names no collector, so nothing can prove it. Where the feed had failed by
  // itself, time away must cover the whole way, and on a full link a pause must.
  //
  // Less than that, a stall, or a silence in which the host was busy, leaves it partly away, unless
  // the feed was dry for longer than the lead absorbs. A batch with no excuse names the most
  // collectors with which alone it would have had one that can be proven, and the most
  // from which it was cut off when the feed stopped.
  void explain(Batch& batch, const FeedSchedule& schedule, Instant origin,
               const OverdueSlots& overdue = {}, bool counts_pauses = true) const;

  // No slot that is still to be explained was due to be sent before then.
  void forget_before(Instant instant);

 private:
  // Times are sets of the boot clock's nanoseconds.
  struct Silences {
    Instant since;
    Duration idle{};
    // Of the network, since then. It ends with a connection, and a new one begins.
    Instant connected_at;
    // The network's has outlasted the lead, so the time to link up again is part of a cut.
    bool is_cut = false;
    // Those that count as time away.
    RangeSet cuts;
  };

  // The towers and some of the collectors. The others may be cut off along with this host, which
  // only the verdict can tell.
  struct BackEnd {
    CollectorSet collectors = 0;
    Silences silences;
    // For how long the feed has been behind with no time away to blame, less the time for which it
    // has kept up since. It has failed by itself while that is half the lead.
    Duration feed_failing_for{};
    RangeSet feed_failed;
    bool feed_trickled = false;  // A bundle came while it was failing.
    // When it had failed so, apart from silences too long for a full link to have made them.
    RangeSet link_full;
    // From each long time away that made a failure stale, until the next bundle.
    RangeSet presumed_whole;
    std::optional<Instant> presuming_since;    // The end of that time away.
    Instant proved_whole_at = Instant::min();  // If that bundle came as after a plain cut.
    // From each cut that struck a working feed, until the next bundle.
    bool is_mending = false;
    RangeSet mending;
    Instant mid_cut;                     // Of the last.
    Instant struck_at = Instant::max();  // The start of the last that struck a working feed.
  };

  // The time spent idle while no guide is heard.
  struct Dialling {
    Duration in_vain{};
    Duration connected{};
  };

  // Returns whether the present silence is one of them.
  bool extend(Silences& silences, Instant heard_at, Instant connected_at, Instant now,
              Duration idle);
  void note_unreached(Instant before, Instant now);
  void note_back_end(BackEnd& back_end, Instant before, Duration idle, Duration awake,
                     const SignsOfLife& heard);
  void note_presumption(BackEnd& back_end, Instant before, bool got_bundle) const;
  RangeSet here_since(Instant instant) const;
  RangeSet long_stretches_of(RangeSet unheard) const;
  RangeSet provable_time_away(const BackEnd& back_end, const RangeSet& before_start) const;
  bool is_excuse(const RangeSet& away, const BackEnd& back_end, const RangeSet& longest_way,
                 const RangeSet& shortest_way, Duration lead) const;

  Instant started_;
  Instant noted_at_ = started_;
  Instant woke_at_ = Instant::min();
  Instant held_until_ = Instant::min();
  Instant waited_until_ = Instant::min();
  Instant unhindered_from_ = started_;
  Dialling dialling_;
  Instant in_company_at_ = Instant::max();  // When it first heard any node.
  // A host that has waited for a CPU may have yet to notice that a cut has healed. It makes up for
  // that by sitting idle for as long.
  Duration behind_{};
  RangeSet pauses_;
  RangeSet brief_pauses_;
  RangeSet stalls_;
  // Long silences of the network, however busy the host was. It looked so often in the present one.
  RangeSet unreached_;
  std::uint32_t looks_in_vain_ = 0;
  bool feed_is_behind_ = false;
  RangeSet fed_;
  RangeSet busy_;                   // Running, or waiting for a CPU.
  RangeSet holdups_;                // With the pauses in them.
  std::vector<BackEnd> back_ends_;  // For each set of collectors, the largest first.
  Silences of_everybody_{started_};
  Silences of_guides_{started_};
};

}  // namespace layercast::inline evidence
