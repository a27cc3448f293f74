#include "cluster/tower/plans/proposer.h"

#include "core/scenario/source.h"

namespace layercast::inline tower {

const Plan& Proposer::propose(const RunSettings& settings, std::uint32_t segment) {
  if (!planner_ || run_ != settings.id) {
    planner_.reset();
    proposal_.reset();
    run_ = settings.id;
    scenario_ = settings.scenario;
    if (options_.assume_independent) assume_independent(scenario_);
    const bool hint_fits = scenario_.assumption == settings.scenario.assumption;
    planner_.emplace(scenario_, hint_fits ? settings.planner_hint : std::string());
  }
  if (!proposal_ || proposal_->segment != segment) {
    proposal_ = planner_->plan(run_, segment, read_layers(scenario_, segment));
  }
  return *proposal_;
}

}  // namespace layercast::inline tower
