#include "core/planner/channels/phone_channel.h"

#include <algorithm>
#include <cmath>

namespace layercast::inline planner {
namespace {

bool has_own_trace(const ModeLoss& mode) { return mode.trace.has_value(); }

}  // namespace

UsedSlots UsedSlots::evenly(const Timeline& timeline, std::uint32_t count) {
  UsedSlots used;
  for (std::uint64_t slot = 0; slot < count; ++slot) {
    used.add(timeline, (2 * slot + 1) * timeline.slots() / (2 * std::uint64_t{count}));
  }
  return used;
}

UsedSlots UsedSlots::only(std::span<const std::uint32_t> slots) const {
  UsedSlots some{.frame_ms = frame_ms, .middle_ms = middle_ms};
  for (const std::uint32_t slot : slots) {
    some.block_slots.push_back(block_slots[slot]);
    some.offsets.push_back(offsets[slot]);
    some.ms.push_back(ms[slot]);
  }
  return some;
}

void UsedSlots::add(const Timeline& timeline, std::uint32_t block_slot, std::uint32_t segment) {
  block_slots.push_back(block_slot);
  offsets.push_back(timeline.run_slot({segment, block_slot}));
  ms.push_back(timeline.offset_ms(offsets.back()));
  middle_ms = (ms.front() + ms.back()) / 2;
  frame_ms = timeline.frame().segment_ms;
}

double PhoneChannel::Sampled::margin_at(double limit) const {
  constexpr double kUsualLimit = 0.005;
  return usual_margin * std::sqrt(std::sqrt(std::clamp(kUsualLimit / limit, 1.0, 600.0)));
}

bool PhoneChannel::is_memoryless() const {
  return !is_only_sampled() &&
         std::ranges::all_of(chains, [](const std::optional<TwoStateChain>& chain) {
           return !chain || chain->is_memoryless();
         });
}

bool PhoneChannel::blurs(const UsedSlots& slots, std::uint32_t slot) const {
  if (blur == 0 || !chains.front()) return false;
  const double steps = steps_from_middle(slots, slot, chains.front()->step_ms) + phase;
  return std::floor(steps - blur) != std::floor(steps + blur);
}

bool meets_trace(const PhoneModel& phone, std::uint8_t mode) {
  const LossModel& model = *phone.loss;
  return std::holds_alternative<TraceReplay>(model.process) ||
         (mode < model.modes.size() && model.modes[mode].trace);
}

bool has_mode_traces(const LossModel& model) {
  return std::ranges::any_of(model.modes, has_own_trace);
}

bool has_trace(const PhoneModel& phone) {
  return meets_trace(phone, 0) || has_mode_traces(*phone.loss);
}

bool has_only_traces(const PhoneModel& phone) {
  return std::holds_alternative<TraceReplay>(phone.loss->process) ||
         (meets_trace(phone, 0) && std::ranges::all_of(phone.loss->modes, has_own_trace));
}

bool has_shared_fades(const PhoneModel& phone) {
  return phone.loss->group_fades || phone.loss->cell_fades;
}

bool has_steps(const PhoneModel& phone) {
  const std::optional<TwoStateChain> chain = chain_of(phone.loss->process, phone.placement);
  return chain && chain->clock == TwoStateChain::Clock::kSteps;
}

double memory_over_frame(const FrameTiming& frame, const PhoneModel& phone) {
  const std::optional<RadioLink>& radio = phone.loss->radio;
  double most = radio ? radio->memory(phone.placement, frame.segment_ms) : 0;
  for (const std::optional<TwoStateChain>& chain : PhoneChannel(phone, 0).chains) {
    if (!chain || chain->is_memoryless()) continue;
    most = std::max(most, std::abs(chain->memory(chain->units_in(frame.slots, frame.segment_ms))));
  }
  return most;
}

LossModel own_losses(LossModel loss) {
  loss.group_fades = loss.cell_fades = std::nullopt;
  return loss;
}

LossModel shared_losses(const LossModel& loss) {
  return {.group_fades = loss.group_fades, .cell_fades = loss.cell_fades, .span = loss.span};
}

double ChainMemory::between(std::uint32_t from, std::uint32_t to) {
  constexpr double kRounding = 1e-9;
  using Clock = TwoStateChain::Clock;
  double gap = slots_->ms[to] - slots_->ms[from];
  if (chain_.clock == Clock::kSlots) {
    gap = static_cast<double>(slots_->offsets[to] - slots_->offsets[from]);
  } else if (chain_.clock == Clock::kSteps) {
    // Slots that lie just on a step's edge all fall after it, however their times were rounded.
    const auto step_of = [&](std::uint32_t slot) {
      return std::floor(steps_from_middle(*slots_, slot, chain_.step_ms) + phase_ + kRounding);
    };
    gap = step_of(to) - step_of(from);
  }
  if (std::abs(gap - last_gap_) > kRounding * gap) {
    last_gap_ = gap;
    last_memory_ = chain_.memory(gap);
  }
  return last_memory_;
}

}  // namespace layercast::inline planner
