#include "cluster/host/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "cluster/feed/timing.h"
#include "cluster/host/sealing.h"
#include "cluster/host/turn.h"
#include "results/format/envelope.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr Instant kOrigin{1h};
constexpr RunId kRun = 7;

RunSettings settings_of(Scenario scenario, std::uint32_t hosts) {
  scenario.groups = {{.phones = hosts}};
  return {.id = kRun, .scenario = std::move(scenario), .hosts = hosts};
}

CollectorSet apart_from(RoleKind role, std::uint32_t index, std::uint32_t machines) {
  const auto place = [&](RoleKind kind, std::uint32_t number) {
    if (machines == 0)
      return Node{kind, number, fmt::format("{}-{}", fmt::underlying(kind), number)};
    const bool is_fourth = machines == 4 && kind == RoleKind::kHost;
    return Node{kind, number, std::to_string(is_fourth ? 3 : number % std::min(machines, 3U))};
  };
  Layout layout;
  for (std::uint32_t i = 0; i < kCollectors; ++i)
    layout.nodes.push_back(place(RoleKind::kCollector, i));
  return collectors_apart_from(place(role, index), layout);
}

}  // namespace

History::History(const Scenario& scenario, std::uint32_t hosts, std::vector<Breakdown> outages,
                 Duration linger, std::uint32_t machines)
    : settings_(settings_of(scenario, hosts)),
      outages_(std::move(outages)),
      linger_(linger),
      time_(schedule_.send_time(0) - 500ms),
      hosts_(hosts) {
  for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) {
    collect(Incarnation{kRun, kFirstTowerWriter + tower, 1});
    masts_.push_back(
        {.log = SendLog(schedule_, now()), .apart = apart_from(RoleKind::kTower, tower, machines)});
  }
  for (std::uint32_t host = 0; host < hosts; ++host) {
    hosts_[host].apart = apart_from(RoleKind::kHost, host, machines);
  }
  Duration end = scenario.deadline_of(scenario.segments);
  const Duration first_verdict = scenario.deadline_of(scenario.segments - 1) + kFirstVerdict;
  for (const Breakdown& outage : outages_) {
    end = std::max(end, outage.length == kForGood ? first_verdict : outage.from + outage.length);
  }
  for (; time_ < end + 3s; time_ += kStep) {
    for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) step_tower(tower);
    for (std::uint32_t host = 0; host < hosts; ++host) step_host(host);
    call_rolls();
    if (asks()) {
      for (const auto& [item, from] : std::exchange(in_a_zone_, {})) deliver(item, from);
    }
    if (time_ == first_verdict) {
      judge();
      first_outcomes = outcomes;
    }
  }
  judge();
}

bool History::was_away(std::uint32_t host, Duration from, Duration to) const {
  const std::vector<Duration>& times = hosts_[host].away_at;
  const auto next = std::ranges::lower_bound(times, from);
  return next != times.end() && *next <= to;
}

std::string History::describe() const {
  std::string text = fmt::format(
      "{} hosts, segments of {} ms, spread {}, deadline {}", hosts_.size(), scenario_.segment_ms,
      scenario_.times().block_end(0) / 1ms - scenario_.segment_ms, scenario_.deadline_ms);
  for (const Breakdown& one : outages_) {
    text += fmt::format("; parts {:#x} of {:#x} from {} to {} ms", one.parts, one.struck,
                        one.from / 1ms, (one.from + one.length) / 1ms);
  }
  return text;
}

Instant History::now() const { return kOrigin + time_; }

bool History::works(std::uint32_t parts, std::uint32_t which) const {
  return std::ranges::none_of(outages_, [&](const Breakdown& outage) {
    return (outage.parts & parts) != 0 && (outage.struck >> which & 1) != 0 &&
           outage.from <= time_ && time_ < outage.from + outage.length;
  });
}

bool History::share_a_zone(std::uint32_t one, std::uint32_t other) const {
  return works(kZoneLink, one) == works(kZoneLink, other);
}

// Collectors are asked four times a second.
bool History::asks() const { return time_ % 250ms == 0s; }

// Both towers fare alike, but for a zone.
void History::step_tower(std::uint32_t index) {
  Mast& tower = masts_[index];
  const std::uint32_t bit = kFirstTowerBit + index;
  const bool has_quorum = works(kZoneLink, bit);
  if (has_quorum) tower.planned_until = time_ + kPlannedFor;
  if (!works(kTowerRuns)) return;
  for (; tower.next < schedule_.next_to_send(time_); ++tower.next) {
    if (!works(kPlans) || time_ > tower.planned_until || schedule_.air_time(tower.next) <= time_) {
      continue;
    }
    tower.sent.add(Range::only(tower.next));
    tower.log.sent(Range::only(tower.next), time_, now());
  }
  if (works(kTowerToStore) && (has_quorum || share_a_zone(bit, kMemberBit))) {
    tower.store_heard_at = now();
  }
  CollectorSet storing = 0;
  for (std::uint32_t i = 0; i < kCollectors; ++i) {
    if (asks() && works(kTowerToCollectors, i) && works(kCollectorRuns, i) &&
        share_a_zone(bit, kFirstCollectorBit + i)) {
      const bool follows = now() - std::exchange(tower.answers.at(i), now()) <= 250ms + linger_;
      tower.log.note_roll(i, std::exchange(tower.unread_rolls.at(i), {}), follows, now());
      open(collectors_.at(i), kFirstTowerWriter + index);
    }
    if (works(kCollectorStores, i)) storing |= 1U << i;
  }
  AnswerTimes answers{};
  for (std::uint32_t i = 0; i < kCollectors; ++i) {
    if ((tower.apart >> i & 1) != 0) answers.at(i) = tower.answers.at(i);
  }
  tower.log.note_contact(tower.store_heard_at, answers, now());
  tower.log.note_children(take_linked(tower.links), now());
  while (auto record = tower.log.take_record(tower.next)) {
    record->storing &= storing;
    record->incarnation = 1;
    record->writer = kFirstTowerWriter + index;
    deliver(*record, bit);
  }
  const Duration since_the_end = time_ - scenario_.deadline_of(scenario_.segments - 1);
  if (const auto roll = tower.log.take_last_roll(since_the_end, now())) {
    const Incarnation::Mark mark{.last_roll = roll};
    deliver(Incarnation{.run = kRun, .host = kFirstTowerWriter + index, .id = 2, .mark = mark},
            bit);
  }
}

void History::open(OpenLinks& links, std::uint32_t writer) const {
  links[writer] = time_ + linger_;
}

RangeSet History::take_linked(OpenLinks& links) const {
  RangeSet linked;
  for (const auto& [writer, closes] : links) linked.add(Range::only(writer));
  std::erase_if(links, [this](const auto& link) { return link.second <= time_; });
  return linked;
}

void History::call_rolls() {
  for (std::uint32_t i = 0; i < kCollectors && (time_ + kStep) % 250ms == 0s; ++i) {
    for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
      if (!works(kNoSupervisor, host) && reaches(host, i)) open(collectors_.at(i), host);
    }
    const RangeSet heard = take_linked(collectors_.at(i));
    for (Mast& tower : masts_) tower.unread_rolls.at(i).add(heard);
  }
}

bool History::reaches(std::uint32_t host, std::uint32_t collector) const {
  return works(
             kHostToCollectors | (collector == 0 ? kHostToFirstCollector : kHostToOtherCollectors),
             host) &&
         works(kCollectorRuns, collector) && share_a_zone(host, kFirstCollectorBit + collector);
}

// Nothing stands for a tower.
bool History::may_read(std::uint32_t host, std::optional<std::uint32_t> relay) const {
  if (works(kOtherRelays, host)) return true;
  std::uint32_t root = 0;
  while (works(kOtherRelays, root)) ++root;
  return host == root || relay == root;
}

void History::end_process(std::uint32_t index) {
  Host& host = hosts_[index];
  if (!works(kNoNotice, index) && host.process->unsealed) {
    submit(*host.process, host.process->lineage.mark_end());
    save(index);
  }
  if (!works(kNoCrash, index) && host.cached && reaches(index, 0)) {
    const auto mark = Lineage(index, Predecessor{*host.cached, Death::kFailed}).mark_end();
    if (mark) deliver(*mark, index);
  }
  host.process.reset();
}

void History::step_host(std::uint32_t index) {
  Host& host = hosts_[index];
  const bool cut_off = !works(kHostToCollectors, index) && !works(kHostToTower, index);
  const bool starved = !works(kHostToCollectors, index) && !works(kTowerRuns | kPlans);
  if (cut_off || starved || !works(kHostRuns | kDeaths | kZoneLink, index)) {
    host.away_at.push_back(time_);
  }

  if (!works(kHostHasPower, index)) host.cached = host.synced;
  if (!works(kDeaths, index)) {
    if (host.process) end_process(index);
    if (works(kMachineStays, index)) return;
    host.cached = host.synced = std::nullopt;
    host.spooled.clear();
    return;
  }
  if (!host.process) start(index);
  Process& process = *host.process;
  if (!works(kHostRuns, index)) {
    process.paused_since = process.paused_since.value_or(now());
    return;
  }
  const std::optional<Instant> paused_since = std::exchange(process.paused_since, std::nullopt);
  if (paused_since) process.log.note_pause(*paused_since, now());
  // On waking, it looks at the clock before it reads.
  process.log.note(now(), kStep, process.heard);
  listen(index);
  process.children.note(take_linked(process.links), now());
  if (process.unsealed) {
    seal_due(index);
    const RangeSet wanted(
        {schedule_.first_slot_of(schedule_.oldest_on_air(time_)), schedule_.end()});
    mark(process, process.feed_failures->note(wanted.without(process.held), kOrigin, now()));
    process.log.note_feed_behind(process.feed_failures->is_behind());
    process.lineage.note_fed(process.feed_failures->fed());
  } else if (process.heard.anybody() > process.log.started() + kLead / 2) {
    submit(process, process.lineage.mark());
    for (std::uint32_t i = 0; i < kCollectors; ++i) {
      if (now() >= process.linked_at.at(i)) collectors_.at(i)[as_searching(index)] = time_;
    }
  }
  save(index);
}

void History::start(std::uint32_t index) {
  Host& host = hosts_[index];
  std::optional<Predecessor> predecessor;
  if (host.cached) predecessor = {*host.cached};
  host.process.emplace(Process{ContactLog(now()), Lineage(index, predecessor)});
  host.process->linked_at.fill(now() + kStep);
  submit(*host.process, host.process->lineage.unfinished());
}

// Returns whether any is within reach.
bool History::listen_to_collectors(std::uint32_t index) {
  Process& process = *hosts_[index].process;
  bool any = false;
  for (std::uint32_t i = 0; i < kCollectors; ++i) {
    const bool in_reach = reaches(index, i);
    if (!in_reach) process.linked_at.at(i) = now() + kRedial;
    Instant& answered_at = process.heard.collector.at(i);
    if (now() - answered_at > kLongestQuiet) process.answered_since.at(i) = now();
    const bool is_apart = (hosts_[index].apart >> i & 1) != 0;
    if (is_apart && now() >= process.linked_at.at(i) && asks()) answered_at = now() + 1ms;
    if (now() >= process.linked_at.at(i)) open(collectors_.at(i), index);
    any = any || in_reach;
  }
  return any;
}

void History::listen(std::uint32_t index) {
  Process& process = *hosts_[index].process;
  const bool hears_collector = listen_to_collectors(index);
  bool hears_tower = false;
  RangeSet offered;
  for (std::uint32_t tower = 0; tower < kTowerWriters; ++tower) {
    if (works(kTowerRuns) && works(kHostToTower, index) && may_read(index, std::nullopt) &&
        share_a_zone(index, kFirstTowerBit + tower)) {
      hears_tower = true;
      open(masts_[tower].links, index);
      offered.add(masts_[tower].sent);
    }
  }
  std::vector<std::uint32_t*> memories;
  if (hears_tower) memories.push_back(&remembered_[index]);
  bool hears_relay = false;
  for (std::uint32_t other = 0; other < hosts_.size(); ++other) {
    std::optional<Process>& relay = hosts_[other].process;
    if (other == index || !relay || !works(kHostToRelays, index) ||
        !works(kHostToRelays | kHostRuns, other) || !share_a_zone(index, other) ||
        !may_read(index, other)) {
      continue;
    }
    hears_relay = true;
    open(relay->links, index);
    offered.add(relay->held);
    if (relay->unsealed) memories.push_back(&relay->remembered[index]);
  }

  const Instant soon = now() + 1ms;
  if (hears_relay || hears_tower) process.heard.relay = soon;
  if (!works(kHostToTower, index) && !hears_collector && !hears_relay &&
      works(kTowerRuns | kTowerToCollectors) &&
      (works(kCollectorRuns, 0) || works(kCollectorRuns, 1) || works(kCollectorRuns, 2))) {
    isolated.insert(index);
  }
  if (!memories.empty() || process.unsealed) process.heard.guide = soon;
  if (memories.empty()) return;
  if (!process.unsealed) {
    if (now() < process.log.started() + 2 * kStep) return;
    begin(index, **std::ranges::max_element(memories, {}, [](const auto* one) { return *one; }));
  }
  for (std::uint32_t* memory : memories) {
    *memory = std::max(*memory, process.lineage.progress()->next_segment);
  }
  offered.remove({0, schedule_.first_slot_of(schedule_.oldest_on_air(time_))});
  offered = offered.without(process.held);
  if (!works(kFeedKeepsUp, index) && !offered.empty()) {
    const SlotNumber oldest = offered.ranges().front().begin;
    offered = RangeSet({oldest, oldest + (time_ / kStep % 2 == 0 ? 1 : 0)});
  }
  take(process, offered);
}

void History::take(Process& process, const RangeSet& slots) const {
  for (const Range range : slots.ranges()) {
    for (SlotNumber slot = range.begin; slot < range.end; ++slot) {
      if (!schedule_.is_in_good_time(slot, time_))
        process.lagged.insert(schedule_.segment_of(slot));
      const BlockSlot place = schedule_.in_block(slot);
      if (time_ <= schedule_.needed_by(place.segment)) continue;
      process.overdue[place.segment].slots.add(Range::only(place.slot));
      process.overdue[place.segment].came_by = time_;
    }
    process.held.add(range);
    process.heard.bundle = process.heard.back_end = now() + 1ms;
  }
}

void History::begin(std::uint32_t index, std::uint32_t remembered) {
  Process& process = *hosts_[index].process;
  Lineage& lineage = process.lineage;
  submit(process, lineage.enrol(kRun, scenario_.segments, leeway_in(scenario_)));
  const IncarnationProgress last = *lineage.progress();
  const std::uint32_t first =
      std::max({first_answered(scenario_, schedule_, process.log.started() - kOrigin, time_),
                last.next_segment, remembered});
  const Incarnation record = lineage.begin(kRun, first, remembered);
  if (record.previous) submit(process, last.incarnation);
  submit(process, record);
  lineage.advance_to(first_not_owed(scenario_, first, time_));
  process.unsealed = first;
  process.feed_failures.emplace(scenario_, process.log, kOrigin, now());
  mark(process, process.feed_failures->at_the_start(first));
}

void History::seal_due(std::uint32_t index) {
  Process& process = *hosts_[index].process;
  const bool finished = works(kReceiverKeepsUp, index);
  std::uint32_t& segment = *process.unsealed;
  for (; segment < scenario_.segments && seal_time(scenario_, segment, finished) <= time_;
       ++segment) {
    Batch batch{.run = kRun,
                .host = index,
                .incarnation = process.lineage.progress()->incarnation.id,
                .segment = segment,
                .lagged = process.lagged.contains(segment)};
    const OverdueSlots& overdue = process.overdue[segment];
    for (std::uint32_t slot = 0; slot < scenario_.budget; ++slot) {
      const SlotNumber number = schedule_.first_slot_of(segment) + slot;
      if (!process.held.contains(number)) batch.missing_slots.add(Range::only(slot));
    }
    batch.outcomes = {{0, batch.missing_slots.empty() ? Cause::kNone : Cause::kFeed}};
    const Interval times = turn_of(scenario_, segment);
    const Turn turn{segment, kOrigin + times.from, kOrigin + times.to};
    if (!works(kTimeToSpare, index)) {
      batch.overdue = !overdue.slots.empty();
      if (batch.overdue) batch.outcomes[0].cause = Cause::kFeed;
      if (process.log.was_paused(turn.ends - scenario_.times().frame_length(), turn.ends)) {
        batch.outcomes[0].cause = Cause::kMissed;
      }
    }
    if (turn.is_paused(scenario_, std::bind_front(&ContactLog::was_paused, &process.log))) {
      batch.mark_absent(Absence::kPaused);
    }
    const Duration sent_from = schedule_.send_time(schedule_.first_slot_of(segment));
    for (std::uint32_t i = 0; i < kCollectors; ++i) {
      if (process.answered_since.at(i) <= kOrigin + sent_from) batch.collectors_heard |= 1U << i;
    }
    batch.children = process.children.between(kOrigin + sent_from,
                                              kOrigin + scenario_.times().block_end(segment));
    process.log.explain(batch, schedule_, kOrigin, overdue);
    batch.collectors &= hosts_[index].apart;
    batch.silent_collectors &= hosts_[index].apart;
    if (!batch.needs_witnesses() && batch.outcomes[0].absent == Absence::kPresent) {
      played.emplace(index, segment);
    }
    process.log.forget_before(kOrigin + schedule_.send_time(schedule_.first_slot_of(segment + 1)));
    process.unsaved.emplace_back(std::move(batch), time_);
  }
  const std::uint32_t owed = first_not_owed(scenario_, segment, time_);
  if (owed > segment && !is_catching_up(process.log.woke_at(), now()))
    process.lineage.advance_to(owed);
}

void History::submit(Process& process, const std::optional<Incarnation>& record) const {
  if (record) process.unsaved.emplace_back(*record, time_);
}

void History::mark(Process& process, const std::optional<FeedFailures::Failure>& failure) const {
  if (failure) submit(process, process.lineage.mark_feed_failure(*failure));
}

void History::save(std::uint32_t index) {
  Host& host = hosts_[index];
  Process& process = *host.process;
  const bool syncs = works(kDiskSyncs, index);
  const bool takes = syncs && works(kDiskHasRoom, index);
  bool delivers = false;
  for (std::uint32_t i = 0; i < kCollectors; ++i) {
    delivers = delivers || (now() >= process.linked_at.at(i) && works(kCollectorStores, i));
  }
  const bool bypassing = !process.unsaved.empty() &&
                         (syncs || process.unsaved.front().second + kSpoolPatience <= time_);
  if (bypassing) {
    for (const auto& [item, at] : process.unsaved) {
      const auto* batch = std::get_if<Batch>(&item);
      if (batch != nullptr) process.lineage.advance_to(batch->segment + 1);
      if (takes) host.spooled.push_back(item);
      if (delivers && !takes) deliver(item, index);
    }
    if (takes) process.unsaved.clear();
    if (!takes && process.feed_failures)
      process.lineage.advance_to(process.feed_failures->first_unharmed());
  }
  host.cached = process.lineage.progress();
  if (syncs) host.synced = host.cached;
  if (!delivers || !syncs) return;
  for (const Item& item : std::exchange(host.spooled, {})) deliver(item, index);
}

void History::deliver(const Item& item, std::uint32_t from) {
  if (works(kZoneLink, from)) return collect(item);
  in_a_zone_.emplace_back(item, from);
}

void History::collect(const Item& item) {
  if (const auto* batch = std::get_if<Batch>(&item)) {
    RangeSet& held = holdings_[{batch->host, batch->incarnation}];
    if (!held.contains(batch->segment)) claims_[batch->segment].add(*batch);
    held.add(Range::only(batch->segment));
  } else if (const auto* record = std::get_if<SendRecord>(&item)) {
    holdings_[{record->writer, record->incarnation}].add(Range::only(record->segment));
    claims_[record->segment].add(*record);
  } else if (std::ranges::count(records_.incarnations, std::get<Incarnation>(item)) == 0) {
    records_.add(std::get<Incarnation>(item));
  }
}

void History::judge() {
  lacking = counted = {};
  records_.formats = {kReportFormat};
  const auto consult = [this](std::uint32_t segment) { return claims_[segment]; };
  const Rulings rulings(settings_, holdings_, records_, consult);
  for (std::uint32_t segment = 0; segment < scenario_.segments; ++segment) {
    const SegmentOutcomes merged = rulings.on(segment, claims_[segment], consult);
    for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
      const std::optional<Outcome> outcome = outcomes[{host, segment}] = merged.at({host, 0});
      if (merged.hosts[host].missing_slots.empty()) continue;
      lacking.emplace(host, segment);
      if (outcome->absent == Absence::kPresent) counted.emplace(host, segment);
    }
  }
}

}  // namespace layercast
