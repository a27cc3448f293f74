#include "cluster/tower/plans/committer.h"

#include "core/scenario/source.h"

namespace layercast::inline tower {
namespace {

constexpr Duration kLimit = std::chrono::seconds(1);

}  // namespace

Committer::Committer(const NodeContext& context, const TowerOptions& options)
    : options_(options), store_(context.layout, context.keys) {}

Plan Committer::commit(const RunSettings& settings, std::uint32_t segment,
                       const std::optional<Plan>& known) {
  return store_.commit(settings.serial, known ? *known : propose(settings, segment), kLimit);
}

const Plan& Committer::propose(const RunSettings& settings, std::uint32_t segment) {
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
