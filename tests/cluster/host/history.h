// A made-up run under faults. The tower's log, the hosts' logs, their sealing and chaining, and the
// verdict's rules are the real ones. The network, the disks and the processes are a model.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "cluster/collector/lineage.h"
#include "cluster/evidence/contact_log.h"
#include "cluster/evidence/feed_failures.h"
#include "cluster/evidence/send_log.h"
#include "core/scenario/run_settings.h"
#include "results/evidence/missing_slots.h"
#include "results/storage/report_store.h"

namespace layercast {

inline constexpr Duration kStep = std::chrono::milliseconds(50);
// A host finds a collector again so much later than the tower does.
inline constexpr Duration kRedial = std::chrono::milliseconds(300);
inline constexpr std::uint32_t kAll = 0xff;

// What a fault stops. Those from kHostRuns on strike only some hosts or collectors.
enum Part : std::uint32_t {
  kTowerRuns = 1 << 0,
  kPlans = 1 << 1,
  kTowerToStore = 1 << 2,
  kTowerToCollectors = 1 << 3,
  kHostRuns = 1 << 4,  // A pause.
  kHostToTower = 1 << 5,
  kHostToRelays = 1 << 6,
  kHostToCollectors = 1 << 7,
  kCollectorRuns = 1 << 8,
  kCollectorStores = 1 << 9,
  kHostLives = 1 << 10,
  kHostHasPower = 1 << 11,
  kDiskSyncs = 1 << 12,
  kDiskHasRoom = 1 << 13,
  kReceiverKeepsUp = 1 << 14,  // Its phones' outcomes are late, and stay the same.
  kFeedKeepsUp = 1 << 15,      // It brings a slot every other step, which is half its due.
  kZoneLink = 1 << 16,         // Between those that it strikes and all others.
};
// For a zone, the numbers of the bits that follow the hosts'.
inline constexpr std::uint32_t kFirstCollectorBit = 8;
inline constexpr std::uint32_t kFirstTowerBit = 12;
inline constexpr std::uint32_t kMemberBit = 14;
// For how long a tower in a zone has plans.
inline constexpr Duration kPlannedFor = std::chrono::seconds(2);
inline constexpr std::uint32_t kHostsLinks = kHostToTower | kHostToRelays | kHostToCollectors;
inline constexpr std::uint32_t kDeaths = kHostLives | kHostHasPower;

struct Breakdown {
  std::uint32_t parts = 0;
  std::uint32_t struck = kAll;  // A bit for each host, or collector.
  Duration from{};
  Duration length{};
};

// A host and a segment.
using HostSegment = std::pair<std::uint32_t, std::uint32_t>;
using HostSegments = std::set<HostSegment>;

// Each host has one phone, which needs every slot.
class History {
 public:
  History(const Scenario& scenario, std::uint32_t hosts, std::vector<Breakdown> outages);

  // By the faults alone: whether the host was dead, paused or without feed and witness at any time
  // from `from` to `to`.
  bool was_away(std::uint32_t host, Duration from, Duration to) const;
  std::string describe() const;

  // Nothing where it is unreported.
  std::map<HostSegment, std::optional<Outcome>> outcomes;
  // Where a batch lacked slots, and of those, where the phone counts against the promise.
  HostSegments lacking;
  HostSegments counted;
  // The hosts that ever could reach nobody, while the tower could reach a collector.
  std::set<std::uint32_t> isolated;

 private:
  using Item = std::variant<Batch, SendRecord, Incarnation>;

  struct Process {
    ContactLog log;
    Lineage lineage;
    SignsOfLife heard;
    // For each collector.
    AnswerTimes answered_since{};  // With no long break.
    AnswerTimes linked_at{};
    std::optional<Instant> paused_since;
    std::optional<std::uint32_t> unsealed;  // Once it knows the time.
    std::optional<FeedFailures> feed_failures;
    RangeSet held;
    RangeSet overdue;
    std::set<std::uint32_t> lagged;
    std::deque<std::pair<Item, Duration>> unsaved;
    // What its children have told it.
    std::map<std::uint32_t, std::uint32_t> remembered;
  };

  struct Host {
    std::optional<Process> process;
    std::optional<IncarnationProgress> cached;
    std::optional<IncarnationProgress> synced;
    std::vector<Item> spooled;  // And not delivered.
    std::vector<Duration> away_at;
  };

  struct Mast {
    SendLog log;
    SlotNumber next = 0;
    RangeSet sent;
    Duration planned_until{};
    Instant store_heard_at;
    AnswerTimes answers{};
  };

  Instant now() const;
  bool share_a_zone(std::uint32_t one, std::uint32_t other) const;
  bool works(std::uint32_t parts, std::uint32_t which = 0) const;
  bool asks() const;
  void step_tower(std::uint32_t index);
  void step_host(std::uint32_t index);
  void start(std::uint32_t index);
  bool listen_to_collectors(std::uint32_t index);
  void listen(std::uint32_t index);
  void take(Process& process, const RangeSet& slots) const;
  void begin(std::uint32_t index, std::uint32_t remembered);
  void seal_due(std::uint32_t index);
  void submit(Process& process, const std::optional<Incarnation>& record) const;
  void mark(Process& process, const std::optional<FeedFailures::Failure>& failure) const;
  void save(std::uint32_t index);
  void collect(const Item& item);
  void judge();

  const RunSettings settings_;
  const Scenario& scenario_ = settings_.scenario;
  const FeedSchedule schedule_{scenario_};
  const std::vector<Breakdown> outages_;
  Duration time_;

  std::deque<Mast> masts_;
  std::map<std::uint32_t, std::uint32_t> remembered_;
  std::deque<Host> hosts_;

  // What the collectors hold in the end.
  Holdings holdings_;
  std::vector<Incarnation> records_;
  std::map<std::uint32_t, std::map<IncarnationId, Batch>> batches_;
  std::map<std::uint32_t, TowersWord> towers_;
};

}  // namespace layercast
