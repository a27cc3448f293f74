#include "cluster/host/air_gate.h"

#include <algorithm>

#include "cluster/feed/timing.h"
#include "core/base/error.h"
#include "core/coding/packet.h"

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
}

void AirGate::forget_before(std::uint32_t segment) {
  blocks_.erase(blocks_.begin(), blocks_.lower_bound(segment));
  unsealed_ = segment;
  unreleased_ = std::max(unreleased_, segment);
}

AirGate::Block& AirGate::block_of(std::uint32_t segment) {
  const auto [entry, added] = blocks_.try_emplace(segment);
  if (added) entry->second.packets.resize(settings_.scenario.budget);
  return entry->second;
}

void AirGate::hold(Bundle bundle, std::optional<Duration> at_most) {
  BlockSlot slot = schedule_.in_block(bundle.first_slot);
  if (slot.segment < unsealed_) return;
  Block& block = block_of(slot.segment);
  const Duration due = schedule_.send_time(bundle.first_slot);
  const bool lagged = !at_most || !schedule_.is_in_good_time(bundle.first_slot, *at_most);
  for (std::string& packet : bundle.packets) {
    if (!admit(packet, slot, block)) {
      foreign_packets_.Increment();
    } else if (block.missing.contains(slot.slot)) {
      late_slots_.Increment();
    } else if (slot.slot >= block.released && !block.packets[slot.slot]) {
      block.packets[slot.slot] = std::move(packet);
      if (at_most && due >= began_at_) block.delays.add(*at_most - due);
      block.lagged |= lagged;
      if (at_most && *at_most > air_time(slot)) block.overdue.add(Range::only(slot.slot));
    }
    ++slot.slot;
  }
}

// A packet's plan is noted even if it is a second copy, so that two plans cannot go unseen.
bool AirGate::admit(const std::string& packet, BlockSlot slot, Block& block) {
  if (packet.empty()) return true;
  const auto header = parse_header(as_bytes(packet));
  if (!header || header->run != settings_.id || BlockSlot{header->segment, header->slot} != slot) {
    return false;
  }
  if (std::ranges::count(block.plans, header->plan) == 0) block.plans.push_back(header->plan);
  return true;
}

Duration AirGate::air_time(BlockSlot slot) const {
  return schedule_.air_time(schedule_.first_slot_of(slot.segment) + slot.slot);
}

Duration AirGate::last_air_time(std::uint32_t segment) const {
  return air_time({segment, settings_.scenario.budget - 1});
}

std::optional<Duration> AirGate::release(const RunClock& clock, Instant now) {
  // While it is in doubt, the host gives up only the blocks that are surely over.
  const bool may_begin = may_begin_block(clock, now);
  origin_ = now - (may_begin ? clock.at_most(now) : clock.at_least(now));
  const std::uint32_t segments = settings_.scenario.segments;
  for (std::uint32_t segment = unsealed_; segment < segments; ++segment) {
    std::optional<Instant>& origin = block_of(segment).origin;
    if (!origin && (!may_begin || now - origin_ < air_time({segment, 0}))) break;
    origin = std::min(origin.value_or(origin_), origin_);
    ring_.advance_clock(segment, *origin);
    if (segment >= unreleased_) release(segment, now - *origin);
  }
  ring_.announce({origin_, unsealed_});
  if (unreleased_ == segments) return std::nullopt;

  // Receivers wait for a block's last slot. The others can go in steps.
  const Duration time = now - origin_of(unreleased_);
  const Duration step = std::max(kBundlePeriod / 2, air_time({unreleased_, 0}) - time);
  return block_of(unreleased_).origin ? std::min(step, last_air_time(unreleased_) - time) : step;
}

Instant AirGate::origin_of(std::uint32_t segment) const {
  const auto block = blocks_.find(segment);
  return block == blocks_.end() ? origin_ : block->second.origin.value_or(origin_);
}

void AirGate::release(std::uint32_t segment, Duration time) {
  Block& block = block_of(segment);
  const bool over = last_air_time(segment) <= time;
  for (std::uint32_t& slot = block.released; slot < block.packets.size(); ++slot) {
    std::optional<std::string>& packet = block.packets[slot];
    if (!over && (!packet || air_time({segment, slot}) > time)) return;
    if (packet) {
      ring_.write(segment, slot, as_bytes(*packet));
    } else {
      block.missing.add(Range::only(slot));
    }
    packet.reset();
  }
  ring_.close(segment);
  unreleased_ = segment + 1;
}

RangeSet AirGate::add_to(Batch& batch) {
  ensure(batch.segment == unsealed_);
  Block& block = block_of(batch.segment);
  batch.missing_slots = std::move(block.missing);
  for (std::uint32_t slot = block.released; slot < block.packets.size(); ++slot) {
    if (!block.packets[slot]) batch.missing_slots.add(Range::only(slot));
  }
  batch.lagged = block.lagged;
  batch.plans_heard = std::move(block.plans);
  batch.feed_delays = std::move(block.delays);
  RangeSet overdue = std::move(block.overdue);
  forget_before(batch.segment + 1);
  ring_.announce({origin_, unsealed_});
  return overdue;
}

}  // namespace layercast::inline host
