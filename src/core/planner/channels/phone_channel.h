// One phone's channel over one block, as the kinds of loss_kind.h describe it.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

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
  // phases this wide around its own. Only channels/fresh_phones.h looks at those.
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

  // Of a part that has neither exact odds nor a proof.
  struct Sampled {
    // A certificate stops at a margin of this share of its limit. Rarer failures take more paths
    // to see, so theirs is wider.
    double margin_at(double limit) const;

    double usual_margin = 0;
    // A failure that a sample has missed may weigh so many times as much as those that it met.
    double unseen_weight = 1;
  };

  PhoneChannel(const PhoneModel& phone, std::uint8_t mode);

  // Whether the slots' fates are independent of each other.
  bool is_memoryless() const;
  // Whether no recursion follows it.
  bool is_only_sampled() const { return trace || sampled; }
  // Whether the slot is lost to the blur of the phase.
  bool blurs(const UsedSlots& slots, std::uint32_t slot) const;

  // What the recursion follows: the phone's own, its group's and the cell's.
  std::array<std::optional<TwoStateChain>, kChains> chains;
  std::optional<Sampled> sampled;
  // What a proof follows.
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
bool has_mode_traces(const LossModel& model);
bool has_shared_fades(const PhoneModel& phone);
// Whether its losses depend on the phase.
bool has_steps(const PhoneModel& phone);
// About the most that its losses in any mode remember of the segment before.
double memory_over_frame(const FrameTiming& frame, const PhoneModel& phone);

// The part of a channel that each phone has to itself, and the fades that it shares with others.
LossModel own_losses(LossModel loss);
LossModel shared_losses(const LossModel& loss);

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
