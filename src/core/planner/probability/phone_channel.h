// One phone's channel over one block, in the form that the recursion and the sampler share.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/channel/radio/seat_link.h"
#include "core/channel/two_state_chain.h"
#include "core/timeline/timeline.h"

namespace layercast::inline planner {

// The slots of a block that carry packets, in the order of time. The planner counts slots in here.
struct UsedSlots {
  // `count` of the block's slots, at even steps.
  static UsedSlots evenly(const Timeline& timeline, std::uint32_t count);

  // Those of these slots, which must rise.
  UsedSlots only(std::span<const std::uint32_t> slots) const;

  void add(const Timeline& timeline, std::uint32_t block_slot, std::uint32_t segment = 0);
  std::uint32_t size() const { return static_cast<std::uint32_t>(offsets.size()); }

  std::vector<std::uint32_t> block_slots;
  // From the start of the segment's frame.
  std::vector<std::uint64_t> offsets;
  std::vector<double> ms;
  double frame_ms = 0;
  // Halfway from the first slot of the block to its last.
  double middle_ms = 0;
};

// All that the planner knows of one phone, which the phone keeps for the whole run.
struct PhoneModel {
  const LossModel* loss = nullptr;
  double placement = 1;
  // How far into a step of `step_ms` the middle of the block lies.
  double phase = 0.5;
  // It loses every slot that a phase this much earlier or later would put in another step. So it
  // does no better than a phone at any of those phases.
  double blur = 0;

  // It also stands for the phones up to this much lower in placement, and for those in a range of
  // phases this wide around its own. Only evaluation/fresh_phones.h looks at those.
  double placements = 0;
  double phases = 1;
  // Of the run: its segments, and how many different sizes they have.
  std::uint32_t segments = 0;
  std::size_t sizes = 1;
  // Of `loss`, unless that is a group's own.
  std::shared_ptr<const LossModel> owner;
};

// A packet is lost if any of the parts loses it.
struct PhoneChannel {
  static constexpr std::size_t kChains = 3;

  PhoneChannel(const PhoneModel& phone, std::uint8_t mode);

  // Whether the slots' fates are independent of each other.
  bool is_memoryless() const;
  // Whether it has a trace or a drift, which no recursion follows.
  bool is_only_sampled() const { return trace || drifts(); }
  bool drifts() const { return radio && radio->drifts(); }
  // Whether the slot is lost to the blur of the phase.
  bool blurs(const UsedSlots& slots, std::uint32_t slot) const;

  // The phone's own, its group's and the cell's.
  std::array<std::optional<TwoStateChain>, kChains> chains;
  // Apart from those, because it differs from mode to mode.
  std::optional<SeatLink> radio;
  std::shared_ptr<const LossTrace> trace;
  double trace_interval_ms = 0;
  double independent_loss = 0;
  double phase = 0;
  double blur = 0;
};

bool meets_trace(const PhoneModel& phone, std::uint8_t mode);
// In any mode, and in all.
bool has_trace(const PhoneModel& phone);
bool has_only_traces(const PhoneModel& phone);
bool has_shared_fades(const PhoneModel& phone);
// Whether its losses depend on the phase.
bool has_steps(const PhoneModel& phone);

// When a slot starts, in steps from the middle of the block.
inline double steps_from_middle(const UsedSlots& slots, std::uint32_t slot, double step_ms) {
  return (slots.ms[slot] - slots.middle_ms) / step_ms;
}

// A chain's memory from one slot to another. Most gaps are like the last, and cost nothing.
class ChainMemory {
 public:
  ChainMemory(const TwoStateChain& chain, double phase, const UsedSlots& slots)
      : chain_(chain), phase_(phase), slots_(&slots) {}

  double between(std::uint32_t from, std::uint32_t to);

 private:
  TwoStateChain chain_;
  double phase_;
  const UsedSlots* slots_;
  double last_gap_ = 0;
  double last_memory_ = 1;
};

}  // namespace layercast::inline planner
