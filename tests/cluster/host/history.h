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
#include "cluster/evidence/link_log.h"
#include "cluster/evidence/send_log.h"
#include "core/scenario/run_settings.h"
#include "results/evidence/rulings.h"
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
  kMachineStays = 1 << 17,     // The host dies, and any successor has an empty disk.
  kNoNotice = 1 << 18,         // With a death: it says goodbye first.
  kNoCrash = 1 << 19,          // With a death: by its own fault, as its supervisor tells.
  kNoSupervisor = 1 << 20,     // Meanwhile it has one, which no fault of its process stops.
  kOtherRelays = 1 << 21,      // Of those that it strikes, all read from the first alone.
  kHostToFirstCollector = 1 << 22,
  kHostToOtherCollectors = 1 << 23,
  kTimeToSpare = 1 << 24,  // Its phone needs a whole frame's time, as the last of a crowd does.
};
// For a zone, the numbers of the bits that follow the hosts'.
inline constexpr std::uint32_t kFirstCollectorBit = 8;
inline constexpr std::uint32_t kFirstTowerBit = 12;
inline constexpr std::uint32_t kMemberBit = 14;
// For how long a tower in a zone has plans.
inline constexpr Duration kPlannedFor = std::chrono::seconds(2);
inline constexpr std::uint32_t kHostsLinks = kHostToTower | kHostToRelays | kHostToCollectors;
inline constexpr std::uint32_t kDeaths = kHostLives | kHostHasPower | kMachineStays;
// As the length of a fault.
inline constexpr Duration kForGood = std::chrono::hours(1);
// From the last deadline.
inline constexpr Duration kFirstVerdict = std::chrono::seconds(6);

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
  // A link stays open for `linger` after it last worked. With `machines`, each role is dealt to up
  // to three in turn, and a fourth has the hosts. Otherwise each node has its own.
  History(const Scenario& scenario, std::uint32_t hosts, std::vector<Breakdown> outages,
          Duration linger = {}, std::uint32_t machines = 0);

  // By the faults alone: whether the host was dead, paused or without feed and witness at any time
  // from `from` to `to`.
  bool was_away(std::uint32_t host, Duration from, Duration to) const;
  std::string describe() const;

  // Nothing where it is unreported.
  std::map<HostSegment, std::optional<Outcome>> outcomes;
  // The same at kFirstVerdict, if a fault lasted until then.
  std::map<HostSegment, std::optional<Outcome>> first_outcomes;
  // Where a host sealed a whole block and claimed no absence, whatever became of the batch.
  HostSegments played;
  // Where a batch lacked slots, and of those, where the phone counts against the promise.
  HostSegments lacking;
  HostSegments counted;
  // The hosts that ever could reach nobody, while the tower could reach a collector.
  std::set<std::uint32_t> isolated;

 private:
  using Item = std::variant<Batch, SendRecord, Incarnation>;

  // By writer, when each closes.
  using OpenLinks = std::map<std::uint32_t, Duration>;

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
    std::map<std::uint32_t, OverdueSlots> overdue;  // By segment.
    std::set<std::uint32_t> lagged;
    std::deque<std::pair<Item, Duration>> unsaved;
    // What its children have told it.
    std::map<std::uint32_t, std::uint32_t> remembered;
    OpenLinks links;
    LinkLog children;
  };

  struct Host {
    std::optional<Process> process;
    std::optional<IncarnationProgress> cached;
    std::optional<IncarnationProgress> synced;
    std::vector<Item> spooled;  // And not delivered.
    std::vector<Duration> away_at;
    CollectorSet apart = 0;
  };

  struct Mast {
    SendLog log;
    SlotNumber next = 0;
    RangeSet sent;
    Duration planned_until{};
    Instant store_heard_at;
    AnswerTimes answers{};
    OpenLinks links;
    std::array<RangeSet, kCollectors> unread_rolls;
    CollectorSet apart = 0;
  };

  Instant now() const;
  bool share_a_zone(std::uint32_t one, std::uint32_t other) const;
  bool works(std::uint32_t parts, std::uint32_t which = 0) const;
  bool asks() const;
  void step_tower(std::uint32_t index);
  void open(OpenLinks& links, std::uint32_t writer) const;
  RangeSet take_linked(OpenLinks& links) const;
  void call_rolls();
  bool reaches(std::uint32_t host, std::uint32_t collector) const;
  bool may_read(std::uint32_t host, std::optional<std::uint32_t> relay) const;
  void end_process(std::uint32_t index);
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
  // `from` is the node's bit in a zone.
  void deliver(const Item& item, std::uint32_t from);
  void collect(const Item& item);
  void judge();

  const RunSettings settings_;
  const Scenario& scenario_ = settings_.scenario;
  const FeedSchedule schedule_{scenario_};
  const std::vector<Breakdown> outages_;
  const Duration linger_;
  Duration time_;

  std::deque<Mast> masts_;
  std::map<std::uint32_t, std::uint32_t> remembered_;
  std::deque<Host> hosts_;

  std::array<OpenLinks, kCollectors> collectors_;
  std::vector<std::pair<Item, std::uint32_t>> in_a_zone_;

  // What the operator has got.
  Holdings holdings_;
  SegmentClaims records_;
  std::map<std::uint32_t, SegmentClaims> claims_;
};

}  // namespace layercast
