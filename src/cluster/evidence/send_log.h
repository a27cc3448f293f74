// Which slots a tower sent, and which of them it can vouch for. It may go on sending into a dead
// network, so it vouches for a slot only if it heard a store member or a collector shortly before
// and after it. A tower that is cut off thus excuses nobody.
//
// A record also names the collectors that kept answering while its block was on its way: from
// kSilence after the first slot left, until kShortestCut after the last. A host that got no answer
// from one of those was cut off. It touches no socket or clock.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "cluster/collector/reporter.h"
#include "cluster/evidence/link_log.h"
#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/feed/uplink/awake_clock.h"
#include "results/format/batch.h"

namespace layercast::inline evidence {

class SendLog {
 public:
  // Keeps a reference to the schedule. It makes a record of each segment from the first on.
  SendLog(const FeedSchedule& schedule, Instant now, std::uint32_t first_segment = 0);

  // A block's bundles come in order. `at_most` is the upper bound on the run time.
  void sent(Range slots, Duration at_most, Instant now);

  bool knows_plan_of(std::uint32_t segment) const { return plans_.contains(segment); }
  void note_plan(std::uint32_t segment, PlanDigest plan) { plans_[segment] = plan; }

  // Call it at every beat, and keep asking the collectors until it is done.
  void note_contact(Instant store_heard_at, const AnswerTimes& answers, Instant now);

  // As LinkLog::note(), of the hosts that read from this tower. Call it before take_record().
  void note_children(const RangeSet& hosts, Instant now) {
    if (!is_closed_) children_.note(hosts, now);
  }

  // As RollLinks::Called.
  void note_roll(std::uint32_t collector, const RangeSet& heard, bool follows, Instant now);

  // The record of the oldest segment that is settled, given that no slot below `next_slot` is still
  // to be sent. Its `storing` has all that kept answering after the last slot, since one that has
  // just returned stores reports too. The reporter takes out those that did not.
  std::optional<SendRecord> take_record(SlotNumber next_slot);

  // See Incarnation::Mark::last_roll. Once, when its time has come.
  std::optional<Roll> take_last_roll(Duration since_last_deadline, Instant now);

  // The run's last record is taken.
  bool is_done() const { return schedule_.first_slot_of(unrecorded_) >= schedule_.end(); }

 private:
  struct Sending {
    Range slots;
    Instant at;
  };

  // When a block's slots left.
  struct Departure {
    Instant first;
    Instant last;
    // It was on its way before this log began, so the collectors may have been dead then.
    bool began_unwatched = false;
  };

  // A collector's answers.
  struct Answers {
    // They have come without a break since then. Nothing during a break.
    std::optional<Instant> since;
    Instant last;
    Instant last_while_awake;
  };

  // A collector's rolls have come without a break from `since` to `last`.
  struct Rolls {
    Instant since = Instant::max();
    Instant last;
    LinkLog heard;
  };

  // Of the time since `from`. Its collectors have told of all of that up to `to`.
  Roll roll(Instant from, Instant to) const;
  void note_answers(const AnswerTimes& answers, Instant now);

  const FeedSchedule& schedule_;
  Instant started_;
  // The first segment that has no record, and the first that is not wholly sent or given up.
  std::uint32_t unrecorded_;
  std::uint32_t unpassed_;
  // By segment. For one of which nothing was sent, when it was given up.
  std::map<std::uint32_t, Departure> departures_;
  std::map<std::uint32_t, PlanDigest> plans_;
  AwakeClock awake_;
  std::array<Answers, kCollectors> answers_;
  std::array<Rolls, kCollectors> rolls_;
  LinkLog children_;
  bool is_closed_ = false;
  Instant noted_at_;
  Instant woke_at_;
  Instant heard_at_;
  Duration longest_pause_{};  // Of the brief ones since then.
  std::deque<Sending> unconfirmed_;
  RangeSet sent_;
  RangeSet late_;
  RangeSet vouched_;
};

}  // namespace layercast::inline evidence
