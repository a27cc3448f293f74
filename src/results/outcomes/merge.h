// From all the batches of one segment to one outcome for each phone.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "core/scenario/run_settings.h"
#include "results/evidence/gaps.h"
#include "results/evidence/missing_slots.h"
#include "results/format/batch.h"
#include "results/outcomes/counted_batches.h"

namespace layercast::inline results {

// Nothing but its channel stopped the phone.
constexpr bool is_unharmed(Outcome outcome) {
  return outcome.absent == Absence::kPresent && outcome.cause <= Cause::kRank;
}

struct HostOutcomes {
  // By seat. Empty if the host's segment is unreported.
  std::vector<Outcome> seats;
  // By seat, if stand-ins have reported some and nobody the rest. `seats` has those as absent.
  std::vector<bool> unreported;
  // The slots that its phones went without.
  RangeSet missing_slots;
  std::uint32_t slowest_resume = 0;
  // Of the seats that are kInDoubt.
  Doubt doubt = Doubt::kNone;
  // They rest on others' word that the host was lost.
  bool is_lost = false;
  // It owes its own batch, even if stand-ins or others' word account for every seat.
  bool is_awaited = false;
  // Every seat is reported and unharmed, so who looks for harm can pass over them.
  bool is_known_unharmed = false;
  RangeSet children;       // See Batch.
  RangeSet crashed_seats;  // With their receiver, or with the host.
  // See Batch. Only those count that are still kInDoubt.
  RangeSet unconfirmed_hits;
  CountedBatches counted;

  bool is_reported(std::uint32_t seat) const {
    return !seats.empty() && (unreported.empty() || !unreported[seat]);
  }
  bool is_wholly_reported() const { return !seats.empty() && unreported.empty(); }
  // Takes back all that no batch says, so only what stand-ins played is left of a gap.
  void unreport_gap();
};

// What the hosts measured beside the outcomes.
struct Measurements {
  std::uint64_t receiver_restarts = 0;
  std::uint64_t retried = 0;
  Duration busy_for{};  // The longest.
  Duration cpu_time{};
  Histogram decode_times;
  Histogram latencies;
  Histogram feed_delays;
  Histogram acknowledgement_times;

  // From a Batch, or from other Measurements.
  template <typename Part>
  void add(const Part& part) {
    receiver_restarts += part.receiver_restarts;
    retried += part.retried;
    busy_for = std::max(busy_for, part.busy_for);
    cpu_time += part.cpu_time;
    decode_times.add(part.decode_times);
    latencies.add(part.latencies);
    feed_delays.add(part.feed_delays);
    acknowledgement_times.add(part.acknowledgement_times);
  }
};

struct SegmentOutcomes {
  std::uint32_t segment = 0;
  std::vector<HostOutcomes> hosts;  // Those of the deal.
  std::set<PlanDigest> plans_heard;
  Measurements measurements;
  bool of_earlier_release = false;
  // A stand-in and another host both decoded some phone in time, with different results.
  bool has_differing_decodes = false;

  // What a batch tells of its process, whether or not its outcomes count.
  void add_figures_of(const Batch& batch);

  // Its home, unless a stand-in's outcome counts.
  std::uint32_t player_of(HostSeat place) const {
    const std::optional<BatchId> batch = hosts[place.host].counted.of(place.seat);
    return batch ? batch->host : place.host;
  }
  // Nothing if it is unreported.
  std::optional<Outcome> at(HostSeat place) const {
    const HostOutcomes& host = hosts[place.host];
    return host.is_reported(place.seat) ? std::optional(host.seats[place.seat]) : std::nullopt;
  }
};

// Whether the batch has a host of the run, that host's seats, and only the run's layers, slots
// and phones. Only a run with stand-ins has guests, or hosts that joined after the deal.
bool fits(const Batch& batch, const RunSettings& settings);

// Takes out those that stand for a gap which another batch of their host shows to be none.
std::vector<Batch> extract_false_gaps(std::vector<Batch>& batches);

// Every batch must fit. Their order does not matter.
//
// 1. Where a host's incarnations overlap, each phone counts once: see precedence.h.
// 2. A host with no batch gets what its gap says: `while_down`, if it was down.
SegmentOutcomes merge(const RunSettings& settings, std::uint32_t segment,
                      std::vector<Batch> batches, std::span<const Gaps> gaps, WhileDown while_down);

}  // namespace layercast::inline results
