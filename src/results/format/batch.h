// What hosts and towers report. These are claims, and never change once they are written. Rulings
// works on copies, and gives SegmentOutcomes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/ranges.h"
#include "core/coding/plan.h"
#include "core/phone/outcome.h"
#include "os/clock_reading.h"
#include "results/format/fault_record.h"
#include "results/format/guests.h"
#include "results/format/histogram.h"
#include "results/format/holdup.h"
#include "results/format/versions.h"
#include "results/format/witness_evidence.h"

namespace layercast::inline results {

using IncarnationId = std::uint64_t;

// Stands for the first tower where a report names its host.
inline constexpr std::uint32_t kFirstTowerWriter = 0xffff0000;
inline constexpr std::uint32_t kTowerWriters = 2;
// Stands there for the supervisor of any node, when that tells of a fault.
inline constexpr std::uint32_t kSupervisorWriter = kFirstTowerWriter - 1;

// A restarted host or receiver must decode again within this many segments.
inline constexpr std::uint32_t kResumeSegments = 2;
inline std::uint32_t segments_to_resume_after(Duration delay, Duration frame) {
  return 1 + delay / frame;
}

// How a host's process ended.
enum class Death : std::uint8_t {
  // From outside, so the gap after it claims to be `down`.
  kKilled,
  // By its own crash or error, so the gap is `failed`.
  kFailed,
  // By a kill, while the kernel killed some process of the machine for lack of memory.
  kInDoubt,
};

// A bit for each collector, from the lowest.
using CollectorSet = std::uint32_t;
inline constexpr CollectorSet kAllCollectors = 0b111;

// Whom the collectors had links to for some time, as a tower was told.
struct Roll {
  // Those that told of all that time.
  CollectorSet collectors = 0;
  // The hosts and towers, by their numbers as writers, of which any collector had a link to the
  // node or to its supervisor.
  RangeSet heard;

  void add(const Roll& other) {
    collectors |= other.collectors;
    heard.add(other.heard);
  }

  bool operator==(const Roll&) const = default;
};

// One start of a host or a tower, in one run.
struct Incarnation {
  RunId run = 0;
  std::uint32_t host = 0;  // From 0.
  IncarnationId id = 0;
  // It reports every segment from this one on, until it ends.
  std::uint32_t first_segment = 0;

  struct Previous {
    IncarnationId id = 0;
    // The first segment that it neither sealed nor owed.
    std::uint32_t next_segment = 0;
    Death death = Death::kKilled;
    // A host had every slot of these.
    Range fed;
    // It owed these, and ended before it had sealed them. So only a draft can come.
    Range unsealed;
    // All this comes from a copy of its files, which it may have outlived.
    bool is_from_a_copy = false;
    // A later process followed an older run, for nobody knows how long, and ended.
    bool had_stray_successor = false;

    bool operator==(const Previous&) const = default;
  };
  // What the host's disk knew of this run. Nothing on an empty disk.
  std::optional<Previous> previous;

  // These two are 0 for a tower, and before format 4.
  std::uint32_t run_segments = 0;
  // So many of its batches may be on their way when it ends, and unknown to its successor.
  std::uint32_t leeway = 0;

  // A record with a mark is no start. It says what no batch of that incarnation can.
  struct Mark {
    IncarnationId of = 0;
    // These were sealed by a clock that had stood still. A mark that says nothing else says that
    // the incarnation ran after `previous`, and could not learn the run.
    Range frozen;
    // It may confirm any batch that the host decoded earlier in this boot of its machine.
    std::optional<ClockReading> reading;
    std::uint64_t boot = 0;

    // The feed may have lost these segments for the host, so a gap just before or after the
    // incarnation does not excuse them. Until it ends, a failure reaches to the end of the run. Of
    // the marks with one number, the shortest counts.
    struct FeedFailure {
      std::uint32_t number = 0;
      Range segments;

      bool operator==(const FeedFailure&) const = default;
    };
    std::optional<FeedFailure> feed_failure;

    // It ran on after sealing this segment, and still lacked a reading for both towers. So it
    // was not its later end that left them unconfirmed.
    struct Unanswered {
      std::uint32_t segment = 0;
      // If it heard no collector meanwhile, those for which it listened.
      CollectorSet silent_collectors = 0;

      bool operator==(const Unanswered&) const = default;
    };
    std::optional<Unanswered> unanswered;

    // The host or a receiver took at least so many segments to resume, which is too many.
    std::uint32_t slow_resume = 0;

    // The incarnation is over. It says so itself if it is asked to end, and its supervisor does if
    // it may have died by its own fault.
    std::optional<Previous> end;
    // A tower's, of a few seconds after the run. It makes none if every host is on it.
    std::optional<Roll> last_roll;
    // A supervisor's: the node whose fault another command had lifted while the run was on air.
    std::string fault_lifted_at;
    std::optional<FaultRecord> fault;
    // A tower's: the run was stopped or replaced before this segment's air time. A host's: it then
    // left the run, with this segment still to seal.
    std::optional<std::uint32_t> ended_before;
    // As Batch::short_of_memory, at a time when it had sealed or owed every earlier segment.
    std::optional<std::uint32_t> short_of_memory_before;
    std::optional<Holdup> holdup;
    // A successor's: the incarnation crashed before these were due to be sealed. If it has batches
    // of them, its clock had leapt ahead.
    Range sealed_ahead;

    // What its batch of a segment was going to say. See previews.h.
    struct Preview {
      std::uint32_t segment = 0;
      std::vector<Outcome> outcomes;
      std::vector<Guests> guests;
      std::vector<PlanDigest> plans_heard;

      bool operator==(const Preview&) const = default;
    };
    std::optional<Preview> preview;

    bool operator==(const Mark&) const = default;
  };
  std::optional<Mark> mark;

  // Nor is a record with this, which a parent makes. Its child sealed or owed these segments, and
  // no collector had taken them, so they may be lost with its disk. The parent says so when it
  // first hears of that, and again when the trouble or the link has ended.
  struct Unsaved {
    std::uint32_t host = 0;
    Range segments;
    // The same in both records.
    std::uint64_t id = 0;
    // Only in the first: the parent's incarnation.
    std::optional<IncarnationId> watcher;

    bool operator==(const Unsaved&) const = default;
  };
  std::optional<Unsaved> unsaved;

  // The run's, which orders runs. 0 for a tower, and if it is not known.
  std::uint64_t serial = 0;

  // A process numbers its marks under one id, so that a list names them all by one range. Readings
  // of the clock are counted by themselves.
  std::optional<std::uint32_t> number;
  bool is_reading() const { return mark && mark->reading; }

  // It keeps the one in which it was first sealed, as batches and towers' records do.
  int format = kReportFormat;

  bool operator==(const Incarnation&) const = default;
};

// That of the release which played the run. An upgraded node may have added records since.
inline int format_of_run(std::span<const Incarnation> records) {
  return records.empty() ? kReportFormat
                         : std::ranges::min_element(records, {}, &Incarnation::format)->format;
}

// What a host says kept a segment's missing slots from it, or else those that came too late.
enum class Excuse : std::uint8_t {
  kNone,
  // It stood still.
  kPause,
  // It listened, and heard nobody.
  kCut,
  // It listened, and heard only relays or towers that had no new slots.
  kCutWithRelays,
  // Its process had yet to start.
  kDown,
};

// Why nothing can tell whether phones were absent.
enum class Doubt : std::uint8_t {
  kNone,
  // A receiver or a host was killed while the machine ran out of memory.
  kMemory,
  // Phones stood still while they decoded, but no pause is proven in their turn.
  kPauseOutOfTurn,
  // A host stores only those above.
  kPartlyAway,
  kRackOrUplink,
  kFailedFeed,
  kNoParent,
  kNoCollector,
  kNoTower,
  kNoHost,
  // No reading of the run time shows that the decodes met their deadline.
  kClock,
  // The host was lost with its reports, and nothing shows that it was gone by then.
  kLostHost,
  kCollectorsApart,  // It heard all the collectors, and no tower heard any.
  kUnsealed,         // See Incarnation::Previous::unsealed.
  kCopy,             // See Incarnation::Previous::is_from_a_copy.
};

// One host's outcomes for one segment.
struct Batch {
  RunId run = 0;
  std::uint32_t host = 0;
  IncarnationId incarnation = 0;
  std::uint32_t segment = 0;

  // By seat: see PhoneAssignment. A host never writes kOffAir, kCutOff or kGone, since it cannot
  // know what the towers sent. It writes kFeed, and the evidence below. Where slots are missing,
  // its absences are only claims.
  std::vector<Outcome> outcomes;
  std::vector<PlanDigest> plans_heard;
  // In its HandoverOrder, those of its own phones that it could not carry, and never began. They
  // are kMissed.
  RangeSet unplayed_places;
  // Those that it began while they were present, and that were late, whatever cause they were then
  // given. Only where a stand-in may play them too, and the feed had cost them slots or time.
  RangeSet late_seats;
  std::vector<Guests> guests;  // By home, in order.

  // The slots of the segment's block that had not come by its end.
  RangeSet missing_slots;
  Excuse excuse = Excuse::kNone;
  // It has no excuse, but was away for part of those slots' way, and the feed was not dry for long
  // enough to have lost them by itself.
  bool partly_away = false;
  // With a cut, the collectors that it asked in vain.
  CollectorSet collectors = 0;
  // It has no excuse, since some collectors answered it. It asked these in vain for as long as a
  // cut with relays takes, so the others may have been cut off along with it.
  CollectorSet silent_collectors = 0;
  // Their silence struck a working feed, and this was the first segment to be sent in it.
  std::optional<std::uint32_t> silent_from;
  // It has no excuse, but had been cut off. It then heard a collector again, and the slots were
  // lost before its next bundle came. So the cut may have healed link by link.
  struct LastCut {
    // These were silent while that segment was due to be sent.
    CollectorSet collectors = 0;
    std::uint32_t segment = 0;

    bool operator==(const LastCut&) const = default;
  };
  LastCut last_cut;
  // Its feed had failed before a long time away from these collectors. Its claim holds only if the
  // feed was whole again by the end of that time...
  CollectorSet presumes_feed_after = 0;
  // ...which this batch or a later one says here, once a bundle has shown it.
  CollectorSet had_feed_after = 0;
  // Some slots came with less than half the lead to spare, too late to be sure of reaching others.
  bool lagged = false;
  // Some came so late that they left the phones less than a frame's time.
  bool overdue = false;
  // The collectors, on no tower's machine, that it heard all the while since the block's first
  // slot was due to be sent, and those of them that were storing its reports.
  CollectorSet collectors_heard = 0;
  CollectorSet storing = 0;
  // The others that it heard so. They show where the block was, but prove no other host's cut.
  CollectorSet heard_beside_towers = 0;
  // Of the outcomes that are kInDoubt.
  Doubt doubt = Doubt::kNone;

  struct Unconfirmed {
    std::uint64_t boot = 0;
    Instant decoded_by;
    TowerSet timely_for = 0;  // See ClockReading.

    bool operator==(const Unconfirmed&) const = default;
  };
  // Only the host's own clock, or one tower's too, says that its layers were on time. See
  // HostClocks.
  std::optional<Unconfirmed> unconfirmed;
  // Those that HostClocks has put in doubt, although they reached their target. It is not stored.
  RangeSet unconfirmed_hits;

  // What format 1 had in place of that evidence. It is read, and never written.
  std::optional<WitnessEvidence> witness_evidence;

  // Receivers started again since the last batch.
  std::uint32_t receiver_restarts = 0;
  // The most segments that the host or a receiver took to resume, among those that did so in this
  // one or have yet to.
  std::uint32_t slowest_resume = 0;
  // The outcomes that were played again from scratch, since their cohort was kept from its core.
  std::uint32_t retried = 0;
  // From the block's opening until its last layer was verified.
  Duration busy_for{};
  // The host's and its receivers', since the last batch.
  Duration cpu_time{};
  // To each phone's last verified decode: from the end of the segment's frame, and from the start
  // of its cohort.
  Histogram decode_times;
  Histogram latencies;
  // From when each slot was due to leave the towers to its arrival at the host.
  Histogram feed_delays;
  // From sealing to acknowledgement, for earlier batches acknowledged since the last one.
  Histogram acknowledgement_times;
  // The hosts that had a link to its feed at any time while the block was on its way.
  RangeSet children;
  // Those that are kFailed by their receiver's crash, and not by a corrupted packet. From format 6.
  RangeSet crashed_seats;
  // As is_short_of_memory(). The kernel may then kill the host together with its supervisor.
  bool short_of_memory = false;

  // It was saved as the turn ended, and its process ended before the seal. See drafts.h.
  bool is_draft = false;
  // Its process began in the past, and the segment may have been over before it started. So the
  // outcomes say only what became of the gap, if there was one. See merge.h.
  bool stands_for_a_gap = false;

  int format = kReportFormat;

  // Its outcomes depend on what other nodes say of its slots.
  bool needs_witnesses() const {
    return !missing_slots.empty() || excuse != Excuse::kNone || partly_away ||
           silent_collectors != 0 || overdue;
  }

  // Those phones that are not absent already.
  void mark_absent(Absence absence) {
    for (Outcome& outcome : outcomes) {
      if (outcome.absent == Absence::kPresent) outcome.absent = absence;
    }
  }

  // The radio kept it below its target. If it was present, that is a miss by any clock.
  static bool fell_short(Outcome outcome, std::uint32_t target) {
    return outcome.cause < Cause::kFailed && outcome.layer < target;
  }

  // Its machine stood still with its clock, either before its turn ended or only afterwards. That
  // clock made no phone miss, so a miss is not excused. The phones' targets are by seat.
  void mark_frozen(std::span<const std::uint32_t> targets) {
    for (std::size_t seat = 0; seat < outcomes.size(); ++seat) {
      Outcome& outcome = outcomes[seat];
      if (outcome.absent != Absence::kPresent || outcome.cause == Cause::kInDoubt) continue;
      if (outcome.cause == Cause::kMissed || outcome.cause == Cause::kFailed ||
          fell_short(outcome, targets[seat])) {
        outcome.cause = Cause::kInDoubt;
        doubt = Doubt::kPauseOutOfTurn;
      } else {
        outcome.absent = Absence::kPaused;
      }
    }
  }

  bool operator==(const Batch&) const = default;
};

// What a tower did with one segment's block.
struct SendRecord {
  RunId run = 0;
  std::uint32_t writer = kFirstTowerWriter;
  IncarnationId incarnation = 0;
  std::uint32_t segment = 0;
  // The slots that it sent in good time, while it was within reach.
  RangeSet slots;
  // Those that kept answering it while the block was on its way.
  CollectorSet collectors = 0;
  // Those that did so at least for its last slot, and were storing its reports.
  CollectorSet storing = 0;
  // The slots that it sent with little time to spare, while it was within reach.
  RangeSet late_slots;
  // The slots that it sent while it heard nobody. It sent no others.
  RangeSet blind_slots;
  // From when the first slot left until this record: the hosts that had a link to its feed...
  RangeSet children;
  // ...and the nodes that had one to a collector.
  Roll roll;
  // That of the slots which it sent. It outlives the plan, even if no host heard them.
  std::optional<PlanDigest> plan;

  int format = kReportFormat;

  bool operator==(const SendRecord&) const = default;
};

}  // namespace layercast::inline results
