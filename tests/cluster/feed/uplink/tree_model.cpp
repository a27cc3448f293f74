#include "cluster/feed/uplink/tree_model.h"

#include <algorithm>
#include <limits>
#include <tuple>

#include "cluster/feed/timing.h"
#include "cluster/net/network.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

constexpr Instant kRunStart(3s);
constexpr Duration kDelay = 20ms;
constexpr Duration kHandshake = 5 * kDelay;
constexpr Duration kRedial = 150ms;
constexpr std::uint64_t kPortion = 4;

}  // namespace

TreeModel::TreeModel(std::uint32_t hosts) : machines_(kTowers + hosts) {
  for (std::uint32_t i = 0; i < machines_.size(); ++i) {
    Machine& machine = machines_[i];
    if (i < kTowers) {
      machine.id = {RoleKind::kTower, i};
      machine.supply = Supply::kDirect;
    } else {
      machine.id = {RoleKind::kHost, i - kTowers};
      machine.uplink.emplace(machine.id.index, hosts, now_);
    }
    after(Duration(random_.below(kBeat.count())), [this, &machine] { beat(machine); });
  }
  after(kRunStart - now_, [this] { air(0); });
}

void TreeModel::run_until(Duration run_time) {
  while (events_.begin()->first <= kRunStart + run_time) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
}

void TreeModel::strike(NodeId id, Fault fault) {
  Machine& machine = at(id);
  if (fault == Fault::kCut) {
    machine.side = ++sides_;
    return;
  }
  if (fault == Fault::kPause) {
    machine.paused = true;
    return;
  }
  machine.crashed = true;
  while (!machine.children.empty()) {
    Machine& child = at({RoleKind::kHost, machine.children.begin()->first});
    hang_up(child, id);
    steer(child);
  }
  for (const auto& entry : machine.parents) at(entry.first).children.erase(id.index);
}

void TreeModel::heal(NodeId id) {
  at(id).side = 0;
  at(id).paused = false;
}

void TreeModel::set_apart(NodeId id) { at(id).side = 1; }

RangeSet TreeModel::slots_between(Duration from, Duration to) {
  return RangeSet(
      {static_cast<SlotNumber>(from / kBundlePeriod), static_cast<SlotNumber>(to / kBundlePeriod)});
}

void TreeModel::after(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

bool TreeModel::reaches(const Machine& from, const Machine& to) {
  const bool is_hidden =
      (from.id.is_tower() && !to.sees_towers) || (to.id.is_tower() && !from.sees_towers);
  return !is_hidden && from.side == to.side;
}

void TreeModel::send(Machine& from, Machine& to, std::function<void()> arrival) {
  const auto runs = [](const Machine& one) { return !one.crashed && !one.paused; };
  if (runs(from) && runs(to) && reaches(from, to)) after(kDelay, std::move(arrival));
}

void TreeModel::send_down(Machine& parent, std::uint32_t host,
                          std::function<void(Machine&)> arrival) {
  Machine& child = at({RoleKind::kHost, host});
  const std::uint64_t number = parent.children.at(host).connection;
  send(parent, child, [this, &parent, &child, number, arrival = std::move(arrival)] {
    const auto link = child.parents.find(parent.id);
    if (link == child.parents.end() || link->second.number != number) return;
    link->second.last_sign = now_;
    arrival(child);
  });
}

void TreeModel::air(SlotNumber slot) {
  for (std::uint32_t tower = 0; on_air_ && tower < kTowers; ++tower) take(machines_[tower], slot);
  after(kBundlePeriod, [this, slot] { air(slot + 1); });
}

void TreeModel::beat(Machine& machine) {
  if (machine.crashed) return;
  if (machine.uplink) {
    machine.uplink->review(now_);
    relink(machine);
    steer(machine);
  }
  send_heartbeats(machine);
  after(kBeat, [this, &machine] { beat(machine); });
}

void TreeModel::relink(Machine& host) {
  const std::vector<NodeId> wanted = host.uplink->links();
  std::erase_if(host.parents, [&](const auto& entry) {
    if (std::ranges::count(wanted, entry.first) > 0) return false;
    at(entry.first).children.erase(host.id.index);
    return true;
  });
  for (const NodeId id : host.uplink->stale_links(now_)) hang_up(host, id);
  for (const NodeId id : wanted) {
    const auto [link, added] = host.parents.try_emplace(id);
    const Duration silence = now_ - link->second.last_sign;
    if (link->second.open && silence > kLinkTimeout) hang_up(host, id);
    if (added || (!link->second.open && silence > kRedial)) dial(host, at(id));
  }
}

void TreeModel::dial(Machine& host, Machine& parent) {
  const std::uint64_t number = ++connections_;
  if (now_ > kRunStart) ++parent.record.dialled;
  host.parents[parent.id] = {.number = number, .last_sign = now_};
  if (reaches(host, parent) || host.is_refused)
    host.uplink->machine_answered(parent.id, now_ + 2 * kDelay);
  send(host, parent, [this, &host, &parent, number] {
    after(kHandshake, [this, &host, &parent, number] {
      const auto link = host.parents.find(parent.id);
      if (link == host.parents.end() || link->second.number != number) return;
      link->second.open = true;
      parent.children[host.id.index] = {.connection = number};
      send_heartbeat(parent, host.id.index);
    });
  });
}

void TreeModel::hang_up(Machine& host, NodeId parent) {
  at(parent).children.erase(host.id.index);
  host.parents[parent] = {};  // So it is dialled again without delay.
  host.uplink->closed(parent);
}

void TreeModel::steer(Machine& host) {
  const std::optional<NodeId> before = host.uplink->source();
  const Range wanted{slot_at(kLead), std::numeric_limits<std::uint32_t>::max()};
  const Needs needs{RangeSet(wanted).without(host.record.received), slot_at(kSilence), kPortion};
  for (const Order& order : host.uplink->steer(needs, now_)) {
    Machine& parent = at(order.to);
    send(host, parent, [this, &parent, index = host.id.index, request = order.request] {
      if (parent.children.contains(index)) answer(parent, index, request);
    });
  }
  if (now_ > kRunStart && host.uplink->source() != before) ++host.record.switches;
  const std::tuple offer(host.uplink->supply(), host.uplink->on_detour(),
                         host.uplink->are_towers_down());
  auto offered = std::tie(host.supply, host.detour, host.towers_down);
  if (offered == offer) return;
  offered = offer;
  send_heartbeats(host);
}

void TreeModel::answer(Machine& parent, std::uint32_t host, const FeedRequest& request) {
  parent.children.at(host).streaming = request.stream;
  parent.children.at(host).answered = request.number;
  const RangeSet slots =
      seated(parent, host) ? held(parent).shared_with(request.fetch) : RangeSet();
  for (const Range range : slots.ranges()) {
    for (SlotNumber slot = range.begin; slot < range.end; ++slot) send_slot(parent, host, slot);
  }
  send_heartbeat(parent, host);
}

void TreeModel::send_heartbeats(Machine& parent) {
  for (const auto& entry : parent.children) send_heartbeat(parent, entry.first);
}

void TreeModel::send_heartbeat(Machine& parent, std::uint32_t host) {
  Heartbeat heartbeat{.answered = parent.children.at(host).answered};
  if (seated(parent, host)) {
    heartbeat.supply = parent.supply;
    heartbeat.detour = parent.detour;
    heartbeat.towers_down = parent.towers_down;
    heartbeat.held = held(parent);
  }
  send_down(parent, host, [this, from = parent.id, heartbeat](Machine& child) {
    child.uplink->heard(from, heartbeat, now_);
    steer(child);
  });
}

void TreeModel::send_slot(Machine& parent, std::uint32_t host, SlotNumber slot) {
  ++parent.bundles_sent;
  send_down(parent, host, [this, from = parent.id, slot](Machine& child) {
    child.uplink->delivered(from, {slot, slot + 1}, now_);
    take(child, slot);
  });
}

void TreeModel::take(Machine& machine, SlotNumber slot) {
  Record& record = machine.record;
  if (record.received.contains(slot)) return;
  record.received.add(Range{slot, slot + 1});
  const Instant aired = kRunStart + static_cast<int>(slot) * kBundlePeriod;
  record.longest_delay = std::max(record.longest_delay, now_ - aired);
  for (const auto& [host, child] : machine.children) {
    if (child.streaming && seated(machine, host)) send_slot(machine, host, slot);
  }
}

bool TreeModel::seated(const Machine& parent, std::uint32_t host) {
  return !parent.id.is_tower() ||
         std::distance(parent.children.begin(), parent.children.find(host)) < kTowerSeats;
}

SlotNumber TreeModel::slot_at(Duration ago) const {
  return now_ - ago < kRunStart ? 0 : (now_ - ago - kRunStart) / kBundlePeriod + 1;
}

RangeSet TreeModel::held(const Machine& machine) const {
  RangeSet slots = machine.record.received;
  slots.remove({0, slot_at(kLead)});
  return slots;
}

}  // namespace layercast
