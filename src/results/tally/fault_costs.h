// Which phones and segments each fault cost.
//
// An outcome is harmed if it is absent or unreported, or if something other than its channel
// stopped it. Each kind of harm is evidence of only some faults:
//
//   down           its host was killed, or died
//   paused         its host was paused
//   cut_off        its host was cut
//   failed         its host died
//   unreported     its host died, or had a fault that outlasted the run; while it lasts, any fault
//   off_air        both towers had a fault; or else two store members had, while its plan was due
//   missed, feed   any fault of its host; or else as for off_air; or else, if the host lacked
//   slots,
//                  any fault of a relay above it
//   in_doubt       the same; or else a fault of its host before it could have reported
//
// A host that was only seen to be unreachable fits every kind. The fault must overlap the time from
// the segment's start to its deadline, or the harm must have gone on without a break since it did.
// All other harm is unexplained: no fault is named for being near in time.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "results/outcomes/merge.h"
#include "results/outcomes/read_ahead.h"
#include "results/storage/run_directory.h"
#include "results/tally/bands.h"
#include "results/tally/counts.h"
#include "results/tally/sent_layers.h"

namespace layercast::inline results {

// Places in the run's log, in rising order.
using FaultNumbers = std::vector<std::size_t>;

// A cost names so many of the faults that it is shared with. All would take the square of the log.
inline constexpr std::size_t kPartnersNamed = 20;

// In run time. A node that was never reached again has no end.
Duration end_of(const NodeEvent& fault);

struct GroupMisses {
  std::array<std::uint64_t, kCauses> causes{};
  std::uint64_t written_off = 0;

  std::uint64_t all() const { return sum_of(causes) + written_off; }
};

struct FaultCost {
  // Several if some of the harm took more than one, or fits more than one. None if unexplained.
  // Only the first, but enough to tell whether any fault has more than kPartnersNamed partners.
  FaultNumbers faults;
  std::uint32_t phones = 0;
  RangeSet hosts;
  RangeSet segments;
  AbsenceCounts absences{};
  // Of the present ones.
  std::array<std::uint64_t, kCauses> causes{};
  // Written off or not.
  std::uint64_t unreported = 0;
  // The judged outcomes among these that count against a promise, by the number of their group.
  std::map<std::size_t, GroupMisses> missed;

  std::uint64_t all_missed() const;
};

class FaultCosts {
 public:
  // Keeps references to all. `aired` is one past the last segment of which any node left a report.
  // If that is short of the run's length, the run ended early.
  FaultCosts(const RunSettings& settings, const Bands& bands, std::span<const NodeEvent> log,
             const std::set<std::uint32_t>& written_off, Extent extent, std::uint32_t aired,
             int format);

  // Takes the segments in order, from 0. What one lacks because the run `was_cut_short` needs no
  // other explanation, and gets none if RunEnd calls it unfinished.
  void add(const SegmentOutcomes& outcomes, const SentLayers& sent, bool was_cut_short,
           bool is_unfinished);

  // For each fault of the log, all the harm in which it had a part.
  std::vector<std::optional<FaultCost>> costs() const;
  std::optional<FaultCost> unexplained() const;

 private:
  enum Harm : std::uint8_t {
    kDown,
    kPaused,
    kCutOff,
    kFailed,
    kUnreported,
    kOffAir,
    kLate,
    kInDoubt,
    kHarms
  };

  struct Account {
    FaultCost cost;
    // By host and seat.
    std::map<std::uint32_t, std::vector<bool>> harmed;
  };
  // One kind of harm on one host, as far as it has gone on.
  struct Episode {
    std::uint32_t end = 0;
    const FaultNumbers* faults = nullptr;
    Account* account = nullptr;
    std::vector<bool>* harmed = nullptr;
  };

  std::optional<Harm> harm_in(Outcome outcome, bool has_crashed, const Band& band,
                              const SentLayers& sent) const;
  FaultCost& charge(Harm harm, std::uint32_t host, std::size_t seat);
  FaultNumbers blame(Harm harm, std::uint32_t host);
  bool holds_up_reports(const NodeEvent& fault) const;
  bool can_do(const NodeEvent& fault, Harm harm) const;
  FaultNumbers faults_of(const std::string& node, Duration from, Duration to) const;
  FaultNumbers of_any_two(std::span<const std::string> nodes, Duration from, Duration to) const;
  FaultNumbers of_the_air() const;
  FaultNumbers of_relays_above(std::uint32_t host) const;
  static std::optional<FaultCost> sum(std::span<const Account* const> accounts);

  const Scenario& scenario_;
  const Bands& bands_;
  std::span<const NodeEvent> log_;
  const std::set<std::uint32_t>& written_off_;
  Extent extent_;
  std::uint32_t aired_;
  bool sets_doubt_apart_;  // Runs of earlier releases keep their costs.
  std::map<std::string, FaultNumbers> by_node_;
  std::uint32_t segment_ = 0;
  std::optional<FaultNumbers> of_the_air_;  // In that segment, once a host has asked.
  std::map<FaultNumbers, Account> accounts_;
  // By host.
  std::vector<std::array<Episode, kHarms>> episodes_;
  std::vector<bool> lacks_slots_;
  // For each relay, the hosts that it fed when it last reported any.
  std::map<std::uint32_t, RangeSet> children_;
};

}  // namespace layercast::inline results
