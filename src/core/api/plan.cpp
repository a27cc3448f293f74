#include "layercast/plan.h"

#include <fmt/core.h>

#include <limits>
#include <stdexcept>

#include "core/api/plan_state.h"
#include "core/planner/run/best_packets.h"
#include "core/planner/video/cap_choice.h"
#include "core/scenario/cap.h"
#include "core/scenario/source.h"

namespace layercast::inline api {

void BroadcastPlan::State::check_number(std::uint32_t segment) const {
  // The frames up to its deadline must have numbers too.
  const std::int64_t frames = std::min<std::int64_t>(std::numeric_limits<std::uint32_t>::max(),
                                                     Duration::max() / timeline.frame_length());
  const std::int64_t last = frames - timeline.deadline(0) / timeline.frame_length() - 1;
  if (segment <= last) return;
  throw std::out_of_range(fmt::format(
      "segment {} is past {}, the last whose times can be given: number a broadcast's segments "
      "from 0, and start another with a new key before that",
      segment, last));
}

const std::optional<Cap>& BroadcastPlan::State::cap() const {
  return known_cap.get([&] { return cap_of(planner); });
}

BroadcastPlan::BroadcastPlan(const std::filesystem::path& scenario,
                             const std::vector<std::string>& settings)
    : state_(std::make_shared<State>(
          load_with_best_packets({.file = scenario, .settings = settings}))) {}

BroadcastPlan::BroadcastPlan(std::shared_ptr<const State> state) : state_(std::move(state)) {}

const std::vector<std::string>& BroadcastPlan::notes() const { return state_->notes; }

std::uint32_t BroadcastPlan::budget() const { return state_->planner.scenario().stated_budget(); }

std::optional<std::uint32_t> BroadcastPlan::min_budget() const {
  return state_->planner.scenario().stated(state_->assessment.min_budget);
}

std::optional<std::uint32_t> BroadcastPlan::peak_budget() const {
  return state_->planner.scenario().stated(state_->assessment.peak_budget);
}

bool BroadcastPlan::keeps_promises() const { return state_->assessment.feasible; }

std::vector<std::uint32_t> BroadcastPlan::layer_bytes(std::uint32_t segment) const {
  const Scenario& scenario = state_->planner.scenario();
  return layer_sizes(scenario, segment % scenario.segments);
}

std::optional<EncoderCap> BroadcastPlan::cap() const {
  const std::optional<Cap>& chosen = state_->cap();
  if (!chosen) return std::nullopt;
  const Cap stated = state_->planner.scenario().stated(*chosen);
  return EncoderCap{stated.slots, stated.slots_per_packet, stated.packet_bytes};
}

std::optional<std::vector<std::uint32_t>> BroadcastPlan::cut_to_fit(
    const std::vector<std::uint32_t>& bytes) const {
  const std::uint32_t layers = state_->planner.scenario().video.layers();
  if (bytes.size() != layers) {
    throw std::invalid_argument(
        fmt::format("there are {} sizes, but the scenario has {} layers", bytes.size(), layers));
  }
  const bool obeys = state_->planner.scenario().video.capped && state_->cap();
  return certified_cut(state_->planner, obeys ? cut_to_cap(*state_->cap(), bytes) : bytes);
}

std::chrono::nanoseconds BroadcastPlan::start(std::uint32_t segment) const {
  // A sender asks when the frame of the last segment ends.
  if (segment > 0) state_->check_number(segment - 1);
  return state_->timeline.frame_start(segment);
}

std::chrono::nanoseconds BroadcastPlan::deadline(std::uint32_t segment) const {
  state_->check_number(segment);
  return state_->timeline.deadline(segment);
}

}  // namespace layercast::inline api
