#include "cluster/control/sizing/capacity.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "cluster/feed/protocol/feed_schedule.h"
#include "cluster/layout/layout.h"
#include "cluster/receiver/cohorts.h"
#include "cluster/receiver/lean_heap.h"
#include "cluster/receiver/result_table.h"
#include "cluster/receiver/seating.h"
#include "cluster/receiver/timetable.h"
#include "cluster/standins/rules.h"
#include "core/coding/air.h"

namespace layercast::inline control {
namespace {

// Hundreds that wake together are not dealt evenly to the cores: see
// journal/decisions/run-sizing.md.
constexpr double kUnevenWakes = 1.25;

// What the processes cost beside the phones, on a busy machine: see
// journal/decisions/run-sizing.md.
constexpr double kFixedCores = 0.3;
// Each segment takes commits, reports and their syncs. Short ones share those, so that cost levels
// off. It is half of the most at this length.
constexpr double kMostCoresForSegments = 2.5;
constexpr double kMostHostCoresForSegments = 0.28;
constexpr double kHalfCostSegmentMs = 25;
constexpr double kHostCores = 0.03;  // With its parents' and the collectors' work for it.
constexpr double kHostSecondsPerByte = 6e-9;
constexpr double kHostBytes = 10e6;
constexpr double kSegmentsHeldByHost = 16;
constexpr double kBytesOfAGuest = 12;  // In each open segment.
// A node holds the settings as messages, as text, as JSON and as a scenario. A tower takes twice as
// much. See journal/bugs/Q936-tables-are-left-out-of-the-memory.md.
constexpr double kCopiesOfSettings = 10;

// A crowd is heavy if it fills this share of its room, unless its phones need next to no CPU. See
// journal/decisions/stalled-cores.md.
constexpr double kHeavyShare = 0.25;
constexpr double kLeastHeavyCores = 0.05;
// The backlog that a heavy crowd may have. The other half of the lead is left for a host's doubt of
// the time, and for the feed's way.
constexpr Duration kRoomForBacklog = kLead / 2;

// etcd keeps 5,500 entries of its log in memory, and Go a quarter more as garbage.
constexpr double kPlansHeldByStore = 7000;

double share_of_most_for_segments(const Scenario& scenario) {
  return 1 / (1 + scenario.segment_ms / kHalfCostSegmentMs);
}

double share_of_back_end(const Tenants& tenants) {
  return 1.0 * tenants.back_end() / (kStores + kTowers + kCollectors);
}

// The share of a machine's cores that neighbours may slow down together. It was measured only at
// the two ends.
double share_at_risk(double cores) {
  constexpr double kSmallMachine = 8;
  constexpr double kLargeMachine = 32;
  constexpr double kOfALargeOne = 0.2;
  const double size = (cores - kSmallMachine) / (kLargeMachine - kSmallMachine);
  return std::lerp(1.0, kOfALargeOne, std::clamp(size, 0.0, 1.0));
}

// What so many hosts, with so many streams of the feed, need beside their phones.
double cores_for_hosts(const Scenario& scenario, std::uint32_t hosts, std::uint32_t streams) {
  const double each = kHostCores + kMostHostCoresForSegments * share_of_most_for_segments(scenario);
  return hosts * each + streams * cores_for_a_stream(scenario);
}

std::optional<Shortage> refuse_margin(double cores, const Scenario& scenario, const Costs& costs,
                                      const Tenants& tenants) {
  const double margin_s = to_seconds(scenario.times().margin());
  const std::string wider_margin =
      scenario.spread().ms > 0 ? "a smaller spread_ms" : "a longer deadline_ms";
  const double receivers = tenants.receivers;
  const bool is_lone = leaves_a_phone_alone(tenants.phones, receivers);
  const double dearest_s =
      to_seconds(std::max(costs.dearest_phone, is_lone ? costs.dearest_lone_phone : Duration()));
  if (dearest_s >= kUsableShare * margin_s) {
    const bool is_quick_among_others = to_seconds(costs.dearest_phone) < kUsableShare * margin_s;
    return Shortage{
        fmt::format("one phone takes up to {:.1f} ms here, and the deadline leaves it {:.0f} ms",
                    dearest_s * 1000, margin_s * 1000),
        fmt::format("{}smaller layers or {}",
                    is_quick_among_others ? "more phones to a receiver, " : "", wider_margin)};
  }

  // Under a quota, or beside other work, each CPU gives only a part of a core.
  const double cpus = std::ceil(cores);
  const double on_a_core = std::ceil(receivers / waves_for(scenario, receivers, cores) / cpus) *
                           std::max(1.0, std::min(receivers, cpus) / cores);
  if (on_a_core * dearest_s >= kUsableShare * margin_s) {
    return Shortage{fmt::format("{:.3g} phones of up to {:.1f} ms would share a core, and the "
                                "deadline leaves them {:.0f} ms",
                                on_a_core, dearest_s * 1000, margin_s * 1000),
                    "fewer hosts and receivers or " + wider_margin};
  }

  // Hosts outrank the receivers, so a cohort may lose to them all their work of one beat.
  const double beat_s =
      to_seconds(kBeat) * cores_for_hosts(scenario, tenants.hosts, tenants.hosts) / cores;
  if (beat_s > kUsableShare * margin_s) {
    return Shortage{
        fmt::format(
            "{} hosts may take every core for {:.1f} ms, and the deadline leaves a phone {:.0f} ms",
            tenants.hosts, beat_s * 1000, margin_s * 1000),
        "fewer hosts or " + wider_margin};
  }
  return std::nullopt;
}

}  // namespace

double usable_share(double cores) {
  return std::lerp(StandInRules().fill, kUsableShare, share_at_risk(cores));
}

double sure_share(double cores) {
  // The whole machine also has slow spells, and a trial may fall between them. With this, a large
  // one's phones may cost a third more than they were timed to.
  constexpr double kInASlowSpell = 0.865;
  return std::lerp(kInASlowSpell, kSureShare, share_at_risk(cores));
}

double receivers_to_fill(double cores, double share) {
  constexpr double kMostOfAReceiver = 0.56;  // Of a core.
  return std::max(std::ceil(cores), std::floor(std::ceil(cores) * share / kMostOfAReceiver));
}

double cores_for(const Scenario& scenario, Duration each_segment) {
  return to_seconds(each_segment) / to_seconds(scenario.times().frame_length());
}

double cores_for_a_stream(const Scenario& scenario) {
  return kHostSecondsPerByte * scenario.budget * slot_stride(scenario.packet_bytes) /
         to_seconds(scenario.times().frame_length());
}

double cores_to_wake(const Scenario& scenario, double receivers, Duration block) {
  return kUnevenWakes * receivers * to_seconds(block) / to_seconds(scenario.times().frame_length());
}

double plans_held_by_tower(const Scenario& scenario) {
  return std::min(scenario.segments, scenario.plan_ahead + 1);
}

Tenants with_guest_receivers(Tenants tenants, double cores) {
  if (tenants.hosts > 0)
    tenants.guest_receivers = tenants.hosts * guest_receivers_for(cores / tenants.hosts);
  return tenants;
}

Load load_on(double cores, const Scenario& scenario, const Costs& costs, const Tenants& tenants) {
  const double to_commit = kMostCoresForSegments * share_of_most_for_segments(scenario);
  Load load;
  load.back_end = std::max(kFixedCores, to_commit) * share_of_back_end(tenants) +
                  tenants.towers * cores_for(scenario, costs.planning + costs.encoding);
  // The store, which is half of the fixed cost, has the cores for restarts.
  load.nodes = load.back_end - std::min(kFixedCores / 2, tenants.cores_for_restarts) +
               cores_for_hosts(scenario, tenants.hosts, tenants.streams);
  load.open = std::max(0.0, cores - tenants.cores_for_restarts - load.nodes);
  load.usable = usable_share(cores) * load.open;
  load.waking = cores_to_wake(scenario, tenants.receivers, costs.receiver.block);
  load.for_phones = std::clamp(load.usable - load.waking, 0.0, tenants.receivers * kUsableShare);
  return load;
}

Duration extra_head_start_for(const Scenario& scenario, const Load& load, double phones_cores) {
  const double room = std::min(load.usable, load.for_phones + load.waking);
  if (phones_cores + load.waking <= kHeavyShare * room || phones_cores < kLeastHeavyCores)
    return {};
  // A deadline that is longer than a frame gives some of it already.
  const SegmentTimes times = scenario.times();
  const Duration given = times.time_allowed() + times.head_start() - times.frame_length();
  return std::max(kRoomForBacklog - given, Duration::zero());
}

std::optional<Shortage> refuse_nodes(double cores, const Scenario& scenario, const Costs& costs,
                                     const Tenants& tenants) {
  if (tenants.towers > 0) {
    const double planning = cores_for(scenario, costs.planning);
    if (const double spare = std::min(1.0, cores / tenants.towers); planning > spare) {
      return Shortage{
          fmt::format("each tower needs {:.2f} cores to plan in time, and can use {:.2f}", planning,
                      spare),
          "longer segments, fewer groups or a larger plan_ahead"};
    }
    const double encoding = cores_for(scenario, costs.encoding);
    if (const double spare = kUsableShare * std::min(1.0, cores / tenants.towers - planning);
        encoding > spare) {
      return Shortage{
          fmt::format("each tower needs {:.2f} cores to encode in time, and can use {:.2f}",
                      encoding, spare),
          "the planner's own codes, a smaller budget or smaller layers"};
    }
  }

  const double open = cores - tenants.cores_for_restarts;
  const double of_the_most = share_of_most_for_segments(scenario);
  const double to_commit = kMostCoresForSegments * of_the_most;
  if (const double needed = to_commit * share_of_back_end(tenants) +
                            tenants.hosts * kMostHostCoresForSegments * of_the_most;
      to_commit > kFixedCores && needed >= open) {
    return Shortage{
        fmt::format(
            "to commit and report segments of {} ms, the nodes need {:.2f} cores, and have {:.2f}",
            scenario.segment_ms, needed, open),
        "longer segments"};
  }
  if (const double needed = load_on(cores, scenario, costs, tenants).nodes; needed >= open) {
    return Shortage{fmt::format("{} hosts and the other nodes need {:.2f} cores, and have {:.2f}",
                                tenants.hosts, needed, open),
                    tenants.hosts > 1 ? Shortage().remedy : "more cores or a smaller budget"};
  }
  return std::nullopt;
}

std::optional<Shortage> refuse_receivers(double cores, const Scenario& scenario, const Costs& costs,
                                         const Tenants& tenants) {
  if (auto refusal = refuse_nodes(cores, scenario, costs, tenants)) return refusal;
  if (auto refusal = refuse_margin(cores - tenants.cores_for_restarts, scenario, costs, tenants))
    return refusal;
  // A host that restarts reads them, and then its receivers' starter does. Fetching and verifying
  // them, and the starts themselves, have the other half of the time.
  if (const Duration allowed = kSegmentsToResume * scenario.times().frame_length() / 2;
      2 * costs.settings > allowed) {
    return Shortage{fmt::format("to resume within {} segments, a host must read the scenario in "
                                "{:.0f} ms, and it takes {:.0f} ms",
                                kSegmentsToResume, to_seconds(allowed) * 1000,
                                to_seconds(2 * costs.settings) * 1000),
                    "smaller tables and traces or longer segments"};
  }
  const Load load = load_on(cores, scenario, costs, tenants);
  if (load.waking < load.usable) return std::nullopt;
  return Shortage{.limit = fmt::format(
                      "{} receivers need {:.2f} cores just to wake for each block, and have {:.2f}",
                      tenants.receivers, load.waking, load.usable),
                  .is_for_waking = true};
}

double memory_for(const Scenario& scenario, std::size_t stored_plan, std::size_t settings,
                  const Tenants& tenants) {
  const double segment = static_cast<double>(scenario.budget) * slot_stride(scenario.packet_bytes);
  const double lead = segment * to_seconds(FeedSchedule(scenario).ahead()) /
                      to_seconds(scenario.times().frame_length());
  const std::uint32_t phones_each = std::max(1U, tenants.phones / std::max(1U, tenants.receivers));
  const auto receiver_of = [&](std::uint32_t phones) {
    return kReceiverBytes + (LeanHeap::first_bytes(scenario, phones) -
                             static_cast<double>(LeanHeap::first_bytes(scenario, 1)));
  };
  const double for_guests = tenants.guest_receivers * receiver_of(kLargestCohort) +
                            kBytesOfAGuest * ResultTable::rows_for(scenario) * tenants.guests;
  const double plans = std::min(kPlansHeldByStore, 1.0 * kTowers * scenario.segments);
  const double copies_of_settings =
      kCopiesOfSettings * (tenants.hosts + tenants.back_end() + tenants.towers);
  // A host holds the feed's lead twice: to relay it, and to release it.
  return tenants.hosts * (kHostBytes + kSegmentsHeldByHost * segment + 2 * lead) +
         tenants.receivers * receiver_of(phones_each) + for_guests + copies_of_settings * settings +
         tenants.stores * plans * stored_plan +
         tenants.towers * (plans_held_by_tower(scenario) * scenario.budget + lead);
}

double disk_for_reports(const Scenario& scenario, std::uint32_t hosts) {
  constexpr double kBytesOfAReport = 120;
  // Until a batch's histograms are full, each phone may add a bucket.
  constexpr double kMostBuckets = 300;
  constexpr double kBytesOfABucket = 2;
  constexpr double kBytesOfAnOutcome = 0.5;  // Enough for sixteen kinds that are equally likely.
  const double phones = scenario.phones();
  return scenario.segments * (kBytesOfAReport * (hosts + kTowers) + kBytesOfAnOutcome * phones +
                              kBytesOfABucket * std::min(phones, kMostBuckets * hosts));
}

std::optional<Shortage> refuse_memory(double needed, std::uint64_t free) {
  if (needed <= static_cast<double>(free)) return std::nullopt;
  return Shortage{fmt::format("the processes need about {:.2f} GB of memory, and {:.2f} GB is free",
                              needed / 1e9, static_cast<double>(free) / 1e9),
                  "fewer hosts and receivers, or a smaller plan_ahead"};
}

}  // namespace layercast::inline control
