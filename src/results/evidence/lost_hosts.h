// Hosts that do not come back with their disks, and so cannot account for themselves.
//
// A dead host looks like one that is cut off from everybody, but both are absent. So others can
// prove it. Only unreported segments are ruled on: a host's own word, whenever it comes, takes the
// place of all this.
//
//   its batches | in doubt | gone . . . . . . . . . . . . . | a successor's batches
//                          ^ the proof, or its goodbye
//
// 1. A segment proves a host gone if
//    - two collectors called the roll for a tower,
//    - a host that heard one of them had the whole block,
//    - no collector had a link to the host or its supervisor,
//    - no node that reports fed it, and
//    - no silent node can have held the block.
// 2. From then on the host is gone wherever nobody has a link to it, if a host had the block
//    and heard a collector that called the roll, or a gap would be `down`. So it is from earlier
//    blocks that a long spread had left unfinished.
// 3. The other segments are misses in doubt, once it is known that no report will come: a successor
//    has begun, or the host was still gone at the end. In a run's last seconds there is no time for
//    a proof, and a tower's last roll is enough for that. If stand-ins have its phones at the
//    run's end, or when it starts on an empty disk, it takes no such knowledge, unless it is
//    still being fed.
// 4. After a death by its own fault, the host is `failed` wherever nobody fed it. One that vanished
//    while it was short of memory is in doubt, and so is one whose supervisor's word the
//    collectors may have lost.
//
// All else stays unreported. What a stand-in played takes the place of any of this: see
// outcomes/precedence.h. journal/decisions/lost-hosts.md has the reasons.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "results/evidence/gaps.h"
#include "results/evidence/missing_slots.h"

namespace layercast::inline results {

// A process that cannot learn the run can leave no record. So it puts this number on the roll.
constexpr std::uint32_t as_searching(std::uint32_t host) { return 0x80000000 + host; }
// A host that only relays has no batch to name its children in. So it puts them on the roll, where
// they also get this number...
constexpr std::uint32_t as_fed(std::uint32_t host) { return 0x20000000 + host; }
// ...and this one shows that it has. Its own may be there by its parent's word, or its
// supervisor's.
constexpr std::uint32_t as_relaying(std::uint32_t host) { return 0x40000000 + host; }

// Unreported segments of a host, in a row, with no known start among them.
struct Silence {
  Range segments;
  Death death = Death::kKilled;
  // The host is known to be lost from this one on.
  std::optional<std::uint32_t> lost_from;
  // A link in these was that of a process whose end, or start, is on record.
  RangeSet explained;
  // Those of them that a failed feed may have lost anyway.
  RangeSet unfed;
  // The collectors have lost reports of its time, which may have told of a crash or of a return.
  bool has_forgotten_end = false;
  // No report of them is to be expected.
  bool is_final = false;
  // Stand-ins had its phones when the run ended, or when it came back on an empty disk.
  bool is_taken_over = false;
  // In place of that: it still read the feed at the end, so only its reports are held up.
  bool is_still_fed = false;
  // Those that it sealed, by its parents' word.
  RangeSet sealed;
  // Those whose batches the collectors may have had, and lost.
  RangeSet forgotten;
  // It begins just where a process that said goodbye ended, and no parent knows of a later batch.
  bool follows_a_goodbye = false;
};

class LostHosts {
 public:
  using SightingsOf = std::function<Sightings(std::uint32_t segment)>;

  // `gaps` are find_gaps() of the same. It usually asks about a few segments for each lost host.
  LostHosts(const RunSettings& settings, const Holdings& holdings,
            std::span<const Incarnation> records, std::span<const Gaps> gaps,
            const SightingsOf& sightings_of);

  // What becomes of the phones of a host that has not reported the segment. Nothing if they stay
  // unreported. `while_down` is what a host with a gap gets.
  std::optional<WhileDown> rule(std::uint32_t host, std::uint32_t segment, const Sightings& seen,
                                WhileDown while_down) const;

  // Beside its stand-ins, and its late tries would go before their decodes.
  bool may_have_played(std::uint32_t host, std::uint32_t segment) const;
  // The same, but a parent knows that there was a batch, or the collectors may have lost one.
  bool may_lack_a_batch(std::uint32_t host, std::uint32_t segment) const;

  // The hosts that are still expected to report.
  std::set<std::uint32_t> awaited() const;

  // Those whose disks may hold reports that are lacking. A host holds none of the time after its
  // goodbye, unless a successor was seen. It asks about each segment of such a time.
  std::set<std::uint32_t> owing(const SightingsOf& sightings_of) const;

 private:
  int format_;
  std::map<std::uint32_t, std::vector<Silence>> silences_;  // By host.
};

// The last two, of a store.
std::set<std::uint32_t> hosts_awaited(const ReportStore& store, const RunSettings& settings);
std::set<std::uint32_t> hosts_that_owe(const ReportStore& store, const RunSettings& settings);

}  // namespace layercast::inline results
