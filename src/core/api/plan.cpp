#include "layercast/plan.h"

#include "core/api/plan_state.h"
#include "core/scenario/source.h"

namespace layercast::inline api {

BroadcastPlan::BroadcastPlan(const std::filesystem::path& scenario,
                             const std::vector<std::string>& settings)
    : state_(std::make_shared<State>(load_scenario({.file = scenario, .settings = settings}))) {}

const std::vector<std::string>& BroadcastPlan::notes() const { return state_->notes; }

std::uint32_t BroadcastPlan::budget() const { return state_->timeline.slots(); }

std::optional<std::uint32_t> BroadcastPlan::min_budget() const {
  return state_->assessment.min_budget;
}

bool BroadcastPlan::keeps_promises() const { return state_->assessment.feasible; }

std::vector<std::uint32_t> BroadcastPlan::layer_bytes(std::uint32_t segment) const {
  return layer_sizes(state_->planner.scenario(), segment);
}

std::chrono::nanoseconds BroadcastPlan::start(std::uint32_t segment) const {
  return state_->timeline.frame_start(segment);
}

std::chrono::nanoseconds BroadcastPlan::deadline(std::uint32_t segment) const {
  return state_->timeline.deadline(segment);
}

}  // namespace layercast::inline api
