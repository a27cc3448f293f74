// Whose doing it was that a host lacked slots. An absence needs proof, and so does a miss that a
// host disputes. What has neither is in doubt.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "core/base/ranges.h"
#include "core/scenario/run_settings.h"
#include "results/evidence/sightings.h"
#include "results/format/batch.h"

namespace layercast::inline results {

// What the towers' records say of one segment, together. A host that the towers fed speaks for them
// about the collectors, since a tower's last records die with it.
struct TowersWord {
  // In good time, by a tower within reach.
  RangeSet sent;
  CollectorSet collectors = 0;
  CollectorSet storing = 0;
  CollectorSet storing_for_towers = 0;  // By their own word.
  // At any time, by a tower within reach.
  RangeSet vouched;
  // Those, and the collectors that answered, for each record by itself.
  struct Sender {
    RangeSet vouched;
    CollectorSet collectors = 0;
  };
  std::vector<Sender> senders;
  // By any tower.
  RangeSet maybe_sent;
  // No record is lacking, so no other slot was sent.
  bool is_complete = false;
  // A host had every slot, although it may have died before it sealed them.
  bool reached_a_host = false;
  // A collector also stored a tower's reports when the hosts' batches were due.
  bool storing_when_due = false;
  // The hosts whose batches name no collector that they heard. Format 5 took that for a cut.
  std::set<std::uint32_t> deaf_hosts;
  // By host: see Batch::had_feed_after.
  std::map<std::uint32_t, CollectorSet> had_feed_after;
  // By host, what those lacked that heard only some collectors.
  struct ZoneClaim {
    RangeSet missing_slots;
    CollectorSet silent_collectors = 0;
  };
  std::map<std::uint32_t, ZoneClaim> zone_claims;
  std::set<std::uint32_t> cut_hosts;  // They claim a cut from every collector.
  // Some host has no batch, and so does not show whether the block would have reached it.
  bool lacks_a_host = false;
  Sightings sightings;
  // The run's. Rule 7 below and the doubt of rule 4 came after kFormatOf05.
  int format = kReportFormat;

  void add(const SendRecord& record);
  void add(const Batch& batch);

  // The host lacked slots, and heard a collector that answered the tower which sent them.
  bool refutes_zone_claim_of(std::uint32_t host) const;
};

// The segment whose towers' records tell of the time when this one's batches were due at the
// collectors, at the latest. It may lie beyond the run.
std::uint32_t witness_of_batches(const RunSettings& settings, std::uint32_t segment);

inline constexpr Outcome kWhileDown{0, Cause::kMissed, Absence::kDown};

// What becomes of the phones of a host that has a gap in place of a batch.
struct WhileDown {
  Outcome outcome = kWhileDown;
  Doubt doubt = Doubt::kNone;
};

// Weighs the claims on one segment: the excuses of its batches, and any host's gap. A host that
// heard only collectors which were cut off from the block themselves claims a cut with relays.
//
// 1. If the towers' records show that no tower sent some slot, every claim fails. The phones are
//    present and kOffAir.
// 2. A claim is absence if the host would otherwise have had the block: each slot reached some
//    host, or else all hosts were away and a tower vouches for it. A cut or a start also needs a
//    collector that answered a tower, and not the host. A gap needs one that stored a tower's
//    reports until the host's batch was due.
// 3. Any other claim is present, and its misses are kInDoubt.
// 4. A cut with relays is no claim unless its slots are witnessed: each reached a host that did not
//    lag. The towers may have lost their link to every host. Its misses are kInDoubt if a host
//    that claims no cut had those slots late, or if any was paused, dead or cut off from everybody.
// 5. So are those of a host that was partly away, unless a host that listened lacked the slots too.
//    A host is partly away for witnessed slots that it lost between a cut and its next bundle.
// 6. On a host that lacked slots and has no claim, every phone is present, whatever else befell it.
//    Other kFeed becomes kOffAir unless each of those slots was sent in good time or is witnessed,
//    or every slot of a block that was only late.
//    So does kMissed if no host got some slot, and no tower vouches for it.
// 7. Misses of witnessed slots are kInDoubt on a host that heard all three collectors, if no tower
//    and no host with the block heard any.
WhileDown attribute_missing_slots(std::span<Batch> batches, const TowersWord& towers,
                                  std::uint32_t budget);

// The slots that every batch lacks, of all or only of those that did not lag.
RangeSet unheard_slots(std::span<const Batch> batches, std::uint32_t budget);
RangeSet unwitnessed_slots(std::span<const Batch> batches, std::uint32_t budget);

void mark_off_air(Batch& batch);

}  // namespace layercast::inline results
