// What hosts and towers report. Nothing here ever changes once it is written.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/ranges.h"
#include "core/coding/plan.h"
#include "core/phone/outcome.h"
#include "os/clock.h"
#include "results/format/histogram.h"
#include "results/format/witness_evidence.h"

namespace layercast::inline results {

using IncarnationId = std::uint64_t;

// Stands for the first tower where a report names its host.
inline constexpr std::uint32_t kFirstTowerWriter = 0xffff0000;

// One start of a host or a tower, in one run.
struct Incarnation {
  RunId run = 0;
  std::uint32_t host = 0;  // From 0.
  IncarnationId id = 0;
  // It reports every segment from this one on, until it ends.
  std::uint32_t first_segment = 0;

  struct Previous {
    IncarnationId id = 0;
    // The first segment that it did not seal.
    std::uint32_t next_segment = 0;
    // It ended by its own abort or lack of memory, so the gap after it is `failed`, not `down`.
    bool failed = false;

    bool operator==(const Previous&) const = default;
  };
  // What the host's disk knew of this run. Nothing on an empty disk.
  std::optional<Previous> previous;

  bool operator==(const Incarnation&) const = default;
};

// A bit for each collector, from the lowest.
using CollectorSet = std::uint32_t;

// What a host says kept all the missing slots of a segment from it.
enum class Excuse : std::uint8_t {
  kNone,
  // It stood still.
  kPause,
  // It listened, and heard nobody.
  kCut,
  // It listened, and heard only relays that had no new slots.
  kCutWithRelays,
};

// One host's outcomes for one segment.
struct Batch {
  RunId run = 0;
  std::uint32_t host = 0;
  IncarnationId incarnation = 0;
  std::uint32_t segment = 0;

  // By seat: see PhoneAssignment. A host never writes kOffAir or kCutOff, since it cannot know what
  // the towers sent. It writes kFeed, and the evidence below. Where slots are missing, its
  // absences are only claims.
  std::vector<Outcome> outcomes;
  std::vector<PlanDigest> plans_heard;

  // The slots of the segment's block that had not come by its end.
  RangeSet missing_slots;
  Excuse excuse = Excuse::kNone;
  // With a cut, the collectors that it asked in vain.
  CollectorSet collectors = 0;
  // Some slots came with less than half the lead to spare, too late to be sure of reaching others.
  bool lagged = false;
  // What format 1 had in place of those three. It is read, and never written.
  std::optional<WitnessEvidence> witness_evidence;

  // Receivers started again since the last batch.
  std::uint32_t receiver_restarts = 0;
  // The most segments that a receiver took to resume, among those that did so in this one or
  // have yet to.
  std::uint32_t slowest_resume = 0;
  // The host's and its receivers', since the last batch.
  Duration cpu_time{};
  // To each phone's last verified decode: from the end of the segment's frame, and from the start
  // of the last slot that the decode needed.
  Histogram decode_times;
  Histogram latencies;
  // From when each slot was due to leave the towers to its arrival at the host.
  Histogram feed_delays;
  // From sealing to acknowledgement, for earlier batches acknowledged since the last one.
  Histogram acknowledgement_times;

  // Those phones that are not absent already.
  void mark_absent(Absence absence) {
    for (Outcome& outcome : outcomes) {
      if (outcome.absent == Absence::kPresent) outcome.absent = absence;
    }
  }

  bool operator==(const Batch&) const = default;
};

// The slots of one segment's block that a tower sent in good time, while it was within reach.
struct SendRecord {
  RunId run = 0;
  std::uint32_t writer = kFirstTowerWriter;
  IncarnationId incarnation = 0;
  std::uint32_t segment = 0;
  RangeSet slots;
  // Those that kept answering it while the block's last slot was on its way.
  CollectorSet collectors = 0;

  bool operator==(const SendRecord&) const = default;
};

}  // namespace layercast::inline results
