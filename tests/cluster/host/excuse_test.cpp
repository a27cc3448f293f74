// The rules of absence together, on made-up histories: a tower's log, the hosts' logs and the
// verdict's rule are the real ones, and the network between them is a model.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "cluster/feed/timing.h"
#include "cluster/host/contact_log.h"
#include "cluster/receiver/timetable.h"
#include "cluster/tower/send_log.h"
#include "core/base/random.h"
#include "results/outcomes/missing_slots.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 50ms;
constexpr Duration kAbsorbed = 1200ms;
// A host finds a collector again so much later than the tower does.
constexpr Duration kRedial = 300ms;
constexpr Instant kOrigin{1h};
constexpr std::uint32_t kAll = 0xff;

// What a fault stops. Those from kHostRuns on strike only some hosts or collectors.
enum Part : std::uint32_t {
  kTowerRuns = 1 << 0,
  kPlans = 1 << 1,
  kTowerToStore = 1 << 2,
  kTowerToCollectors = 1 << 3,
  kHostRuns = 1 << 4,
  kHostToTower = 1 << 5,
  kHostToRelays = 1 << 6,
  kHostToCollectors = 1 << 7,
  kCollectorRuns = 1 << 8,
};
constexpr std::uint32_t kHostsLinks = kHostToTower | kHostToRelays | kHostToCollectors;

struct Outage {
  std::uint32_t parts = 0;
  std::uint32_t struck = kAll;  // A bit for each host, or collector.
  Duration from{};
  Duration length{};
};

// A host and a segment.
using Losses = std::set<std::pair<std::uint32_t, std::uint32_t>>;

// Each host has one phone, which needs every slot.
class History {
 public:
  History(const Scenario& scenario, std::uint32_t hosts, std::vector<Outage> outages)
      : scenario_(scenario), outages_(std::move(outages)) {
    for (std::uint32_t host = 0; host < hosts; ++host) hosts_.push_back({ContactLog(schedule_)});
    for (; time_ < scenario.deadline_of(scenario.segments); time_ += kStep) {
      step_tower();
      for (std::uint32_t host = 0; host < hosts; ++host) step_host(host);
    }
    for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) judge(segment);
  }

  // Where a host lacked slots, and of those, where its phone counts against the promise.
  Losses lacking;
  Losses counted;
  // The hosts that ever could reach nobody, while the tower could reach a collector.
  std::set<std::uint32_t> isolated;

 private:
  struct Host {
    ContactLog log;
    SignsOfLife heard;
    RangeSet held;
    std::set<std::uint32_t> lagged;
    std::optional<Instant> paused_since;
    Instant linked_at;  // To a collector.
  };

  Instant now() const { return kOrigin + time_; }

  bool works(std::uint32_t parts, std::uint32_t which = 0) const {
    return std::ranges::none_of(outages_, [&](const Outage& outage) {
      return (outage.parts & parts) != 0 && (outage.struck >> which & 1) != 0 &&
             outage.from <= time_ && time_ < outage.from + outage.length;
    });
  }

  bool any_collector_runs() const {
    return works(kCollectorRuns, 0) || works(kCollectorRuns, 1) || works(kCollectorRuns, 2);
  }

  // Collectors are asked four times a second.
  bool asks() const { return time_ % 250ms == 0s; }

  void step_tower() {
    if (!works(kTowerRuns)) return;
    for (; next_ < schedule_.next_to_send(time_); ++next_) {
      if (!works(kPlans) || schedule_.air_time(next_) <= time_) continue;
      sent_.add(Range::only(next_));
      send_log_.sent(Range::only(next_), time_, now());
    }
    if (works(kTowerToStore)) store_heard_at_ = now();
    for (std::uint32_t i = 0; i < kCollectors; ++i) {
      if (asks() && works(kTowerToCollectors) && works(kCollectorRuns, i)) answers_.at(i) = now();
    }
    send_log_.note_contact(store_heard_at_, answers_, now());
    while (const auto record = send_log_.take_record(next_)) towers_[record->segment].add(*record);
  }

  void step_host(std::uint32_t index) {
    Host& host = hosts_[index];
    if (!works(kHostRuns, index)) {
      host.paused_since = host.paused_since.value_or(now());
      return;
    }
    const std::optional<Instant> paused_since = std::exchange(host.paused_since, std::nullopt);
    if (paused_since) host.log.note_pause(*paused_since, now());
    // On waking, it looks at the clock before it reads.
    host.log.note(now(), kStep, host.heard);

    const bool hears_tower = works(kTowerRuns) && works(kHostToTower, index);
    const bool hears_collector = works(kHostToCollectors, index) && any_collector_runs();
    if (!hears_collector) host.linked_at = now() + kRedial;
    RangeSet offered = hears_tower ? sent_ : RangeSet();
    bool hears_relay = false;
    for (std::uint32_t other = 0; other < hosts_.size(); ++other) {
      if (other == index || !works(kHostToRelays, index) ||
          !works(kHostToRelays | kHostRuns, other))
        continue;
      hears_relay = true;
      offered.add(hosts_[other].held);
    }
    offered.remove({0, schedule_.first_slot_of(schedule_.oldest_on_air(time_))});
    take(host, offered.without(host.held));
    const Instant soon = now() + 1ms;
    if (hears_tower || (now() >= host.linked_at && asks())) host.heard.back_end = soon;
    if (hears_relay) host.heard.relay = soon;
    if (!works(kHostToTower, index) && !hears_collector && !hears_relay &&
        works(kTowerRuns | kTowerToCollectors) && any_collector_runs()) {
      isolated.insert(index);
    }
  }

  void take(Host& host, const RangeSet& slots) const {
    for (const Range range : slots.ranges()) {
      for (SlotNumber slot = range.begin; slot < range.end; ++slot) {
        if (!schedule_.is_in_good_time(slot, time_)) host.lagged.insert(schedule_.segment_of(slot));
      }
      host.held.add(range);
      host.heard.bundle = host.heard.back_end = now() + 1ms;
    }
  }

  void judge(std::uint32_t segment) {
    std::vector<Batch> batches;
    const Interval turn = turn_of(scenario_, segment);
    for (const Host& host : hosts_) {
      Batch& batch = batches.emplace_back(Batch{.segment = segment, .collectors = kAll});
      for (std::uint32_t slot = 0; slot < scenario_.budget; ++slot) {
        if (!host.held.contains(schedule_.first_slot_of(segment) + slot)) {
          batch.missing_slots.add(Range::only(slot));
        }
      }
      batch.lagged = host.lagged.contains(segment);
      batch.outcomes = {{0, batch.missing_slots.empty() ? Cause::kNone : Cause::kFeed}};
      if (host.log.was_paused(kOrigin + turn.from, kOrigin + turn.to)) {
        batch.mark_absent(Absence::kPaused);
      }
      host.log.explain(batch, kOrigin);
    }
    attribute_missing_slots(batches, towers_[segment], scenario_.budget);
    for (std::uint32_t host = 0; host < batches.size(); ++host) {
      if (batches[host].missing_slots.empty()) continue;
      lacking.emplace(host, segment);
      if (batches[host].outcomes[0].absent == Absence::kPresent) counted.emplace(host, segment);
    }
  }

  const Scenario scenario_;
  const FeedSchedule schedule_{scenario_};
  const std::vector<Outage> outages_;
  Duration time_ = -kLead - 500ms;

  SendLog send_log_{schedule_, now()};
  SlotNumber next_ = 0;
  RangeSet sent_;
  Instant store_heard_at_;
  AnswerTimes answers_{};
  std::map<std::uint32_t, TowersWord> towers_;
  std::deque<Host> hosts_;
};

class Excuses : public testing::Test {
 protected:
  template <typename Item>
  Item one_of(std::initializer_list<Item> items) {
    return *(items.begin() + random.below(items.size()));
  }

  Duration between(Duration least, Duration most) {
    return least + kStep * random.below((most - least) / kStep + 1);
  }

  // All of them as often as only some.
  std::uint32_t some() { return one_of<std::uint32_t>({kAll, 1 + random.below(7)}); }

  void draw_run() {
    scenario.segment_ms = one_of<std::uint32_t>({200, 1000, 2000});
    scenario.segments = 14'000 / scenario.segment_ms;
    scenario.budget = scenario.segment_ms / 50;
    scenario.spread_ms = one_of<std::uint32_t>({0, 750});
    hosts = 1 + random.below(4);
  }

  Outage back_end_fault() {
    const auto [parts, struck] = one_of<std::pair<std::uint32_t, std::uint32_t>>(
        {{kTowerRuns, kAll},
         {kPlans, kAll},
         {kHostToTower | kTowerToStore | kTowerToCollectors, kAll},
         {kHostToTower, kAll},
         {kHostToTower | kHostToCollectors, kAll},
         {kHostToTower | kHostToRelays, some()}});
    return {parts, struck, between(0s, 2s), between(2s, 8s)};
  }

  Outage small_fault() {
    const Duration from = between(-1s, 9s);
    const Duration brief = between(kStep, kAbsorbed);
    const Duration any = between(kStep, 12s);
    return one_of<Outage>({{kHostRuns, some(), from, brief},
                           {kHostsLinks, some(), from, brief},
                           {kTowerRuns, kAll, from, brief},
                           {kCollectorRuns, some(), from, any},
                           {kCollectorRuns, kAll, from, brief},
                           {kHostToCollectors, some(), from, any},
                           {kHostToRelays, some(), from, any},
                           {kTowerToCollectors, kAll, from, any},
                           {kTowerToStore, kAll, from, any}});
  }

  Random random{Stream::kSpareRelays, {3}};
  Scenario scenario;
  std::uint32_t hosts = 0;
};

TEST_F(Excuses, NoSmallFaultExcusesWhatTheBackEndCostUnlessTogetherTheyCutAHostFromEverybody) {
  std::size_t checked = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    draw_run();
    const Outage cause = back_end_fault();
    const Outage small = small_fault();
    ASSERT_TRUE(History(scenario, hosts, {small}).lacking.empty()) << trial;
    const History before(scenario, hosts, {cause});
    const History after(scenario, hosts, {cause, small});
    if (before.isolated.empty()) {
      ASSERT_EQ(before.counted, before.lacking) << trial;
    }
    for (const auto& [host, segment] : before.counted) {
      // A tower's pause may outlast the lack of a plan.
      if (after.isolated.contains(host) || !after.lacking.contains({host, segment})) continue;
      ++checked;
      ASSERT_TRUE(after.counted.contains({host, segment}))
          << "trial " << trial << ": parts " << cause.parts << " and " << small.parts;
    }
  }
  EXPECT_GT(checked, 10'000);
}

TEST_F(Excuses, AllThatAPauseOrACutCostsByItselfIsExcused) {
  std::size_t checked = 0;
  for (int trial = 0; trial < 500; ++trial) {
    draw_run();
    const Outage outage{one_of<std::uint32_t>({kHostRuns, kHostsLinks}), some(), between(-2s, 8s),
                        between(kStep, 6s)};
    const History history(scenario, hosts, {outage});
    checked += history.lacking.size();
    ASSERT_TRUE(history.counted.empty()) << "trial " << trial << ": parts " << outage.parts;
  }
  EXPECT_GT(checked, 1000);
}

}  // namespace
}  // namespace layercast
