#include "cluster/host/air_gate.h"

#include <algorithm>

#include "cluster/feed/timing.h"
#include "core/base/error.h"
#include "core/coding/header/label.h"

namespace layercast::inline host {

AirGate::AirGate(const RunSettings& settings, const FeedSchedule& schedule, RingWriter& ring,
                 Metrics& metrics)
    : settings_(settings),
      schedule_(schedule),
      ring_(ring),
      foreign_packets_(metrics.counter("host_foreign_packets_total",
                                       "Packets that were malformed or not those of their slot")),
      late_slots_(metrics.counter("host_late_slots_total", "Slots that came after their block")) {}

void AirGate::begin_with(std::uint32_t segment, Duration time) {
  began_at_ = time;
  forget_before(segment);
  for (auto& [number, block] : blocks_) {
    for (std::uint32_t slot = 0; slot < block.packets.size(); ++slot) {
      if (!block.packets[slot]) continue;
      block.lagged |= !schedule_.is_in_good_time(schedule_.first_slot_of(number) + slot, time);
    }
  }
}

void AirGate::forget_before(std::uint32_t segment) {
  blocks_.erase(blocks_.begin(), blocks_.lower_bound(segment));
  unsealed_ = segment;
}

AirGate::Block& AirGate::block_of(std::uint32_t segment) {
  const auto [entry, added] = blocks_.try_emplace(segment);
  if (added) entry->second.packets.resize(settings_.scenario.budget);
  return entry->second;
}

bool AirGate::hold(Bundle bundle, std::optional<Duration> at_most) {
  BlockSlot slot = schedule_.in_block(bundle.first_slot);
  if (slot.segment < unsealed_) return false;
  Block& block = block_of(slot.segment);
  const Duration due = schedule_.send_time(bundle.first_slot);
  const bool lagged = at_most && !schedule_.is_in_good_time(bundle.first_slot, *at_most);
  const bool overdue = at_most && *at_most > schedule_.needed_by(slot.segment);
  const std::uint32_t held_before = block.held;
  for (std::string& packet : bundle.packets) {
    if (!admit(packet, slot, block)) {
      foreign_packets_.Increment();
    } else if (block.missing.contains(slot.slot)) {
      late_slots_.Increment();
    } else if (!block.is_released && !block.packets[slot.slot]) {
      block.packets[slot.slot] = std::move(packet);
      ++block.held;
      if (at_most && due >= began_at_) block.delays.add(*at_most - due);
      block.lagged |= lagged;
      if (overdue) {
        block.overdue.slots.add(Range::only(slot.slot));
        block.overdue.came_by = *at_most;
      }
    }
    ++slot.slot;
  }
  return block.held > held_before && block.held == block.packets.size();
}

// A packet's plan is noted even if it is a second copy, so that two plans cannot go unseen.
bool AirGate::admit(const std::string& packet, BlockSlot slot, Block& block) {
  if (packet.empty()) return true;
  const auto head = parse_labelled_header(as_bytes(packet));
  if (!head) return false;
  const Label& label = head->label;
  if (label.run != settings_.id || BlockSlot{head->header.segment, label.slot} != slot)
    return false;
  if (std::ranges::count(block.plans, label.plan) == 0) block.plans.push_back(label.plan);
  return true;
}

std::optional<Duration> AirGate::release(const RunClock& clock, Instant now) {
  // While it is in doubt, the host gives up only the blocks that are surely over.
  const bool may_begin = may_begin_block(clock, now);
  origin_ = now - (may_begin ? clock.at_most(now) : clock.at_least(now));
  Duration wait = Duration::max();
  for (std::uint32_t segment = unsealed_; segment < settings_.scenario.segments; ++segment) {
    std::optional<Instant>& origin = block_of(segment).origin;
    const Duration until_start = origin_ + schedule_.timeline().block_begin(segment) - now;
    if (!origin && (!may_begin || until_start > Duration::zero())) {
      wait = std::min(wait, may_begin ? until_start : kBundlePeriod);
      break;
    }
    origin = std::min(origin.value_or(origin_), origin_);
    ring_.advance_clock(segment, *origin);
    if (!is_released(segment)) wait = std::min(wait, release(segment, now - *origin));
  }
  ring_.announce({origin_, unsealed_});
  return wait == Duration::max() ? std::nullopt : std::optional(wait);
}

Instant AirGate::origin_of(std::uint32_t segment) const {
  const auto block = blocks_.find(segment);
  return block == blocks_.end() ? origin_ : block->second.origin.value_or(origin_);
}

// Returns how long the block has yet to wait, or the longest time once it is released.
Duration AirGate::release(std::uint32_t segment, Duration time) {
  Block& block = block_of(segment);
  const SegmentTimes& times = schedule_.timeline();
  const bool is_whole = block.held == block.packets.size();
  const Duration due = is_whole ? times.opening(segment) : times.block_end(segment);
  if (time < due) return due - time;

  for (std::uint32_t slot = 0; slot < block.packets.size(); ++slot) {
    if (const std::optional<std::string>& packet = block.packets[slot]) {
      ring_.write(segment, slot, as_bytes(*packet));
    } else {
      block.missing.add(Range::only(slot));
    }
  }
  ring_.close(segment);
  block.packets.clear();
  block.is_released = true;
  return Duration::max();
}

std::uint32_t AirGate::end_of_released() const {
  std::uint32_t end = unsealed_;
  for (const auto& [segment, block] : blocks_) {
    if (block.is_released) end = segment + 1;
  }
  return end;
}

Duration AirGate::time_lost(std::uint32_t segment) const {
  if (!is_released(segment)) return {};
  const Block& block = blocks_.at(segment);
  const Duration came =
      block.missing.empty() ? block.overdue.came_by : schedule_.timeline().block_end(segment);
  return std::max(came - schedule_.needed_by(segment), Duration::zero());
}

void AirGate::describe(Batch& batch) const {
  const Block& block = blocks_.at(batch.segment);
  batch.missing_slots = block.missing;
  for (std::uint32_t slot = 0; slot < block.packets.size(); ++slot) {
    if (!block.packets[slot]) batch.missing_slots.add(Range::only(slot));
  }
  batch.lagged = block.lagged;
  batch.overdue = !block.overdue.slots.empty();
  batch.plans_heard = block.plans;
  batch.feed_delays = block.delays;
}

OverdueSlots AirGate::add_to(Batch& batch) {
  ensure(batch.segment == unsealed_);
  OverdueSlots overdue = block_of(batch.segment).overdue;
  describe(batch);
  forget_before(batch.segment + 1);
  ring_.announce({origin_, unsealed_});
  return overdue;
}

}  // namespace layercast::inline host
