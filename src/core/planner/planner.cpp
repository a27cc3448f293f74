#include "core/planner/planner.h"

#include "core/coding/encoder.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/video/cap_choice.h"

namespace layercast::inline planner {
namespace {

LayerSizes sizes_of(std::span<const Bytes> layers) {
  LayerSizes sizes;
  for (const Bytes& layer : layers) sizes.push_back(layer.size());
  return sizes;
}

Plan plan_with(const Planner& planner, RunId run, std::uint32_t segment,
               std::span<const Bytes> layers, Allocation allocation) {
  const Scenario& scenario = planner.scenario();
  Plan plan{.run = run,
            .segment = segment,
            .packet_bytes = scenario.packet_bytes,
            .seed = scenario.seed,
            .allocation = std::move(allocation),
            .predicted = planner.memory().decision().successes_when_sent};
  for (std::size_t group = 0; group < scenario.groups.size(); ++group) {
    const Group& its = scenario.groups[group];
    if (scenario.ladder_of(its).highest_sent(plan.allocation) < its.target_layer)
      plan.predicted[group] = 0;
  }
  for (const Mode& mode : scenario.modes) plan.mode_bytes.push_back(mode.packet_bytes);
  plan.contents = contents_of(plan, layers);
  return plan;
}

}  // namespace

Planner::Planner(const Scenario& scenario, const Progress& progress)
    : memory_(memory_under_cap(scenario, progress)) {}

Planner::Planner(const Scenario& scenario, std::string_view hint)
    : memory_(std::make_shared<Memory>(
          scenario,
          FixedSpread{scenario.spread_ms,
                      scenario.spread_ms ? std::optional(scenario.spread_edge) : std::nullopt},
          hint)) {}

Planner::~Planner() = default;

const Scenario& Planner::scenario() const { return memory_->settled(); }

Plan Planner::plan(RunId run, std::uint32_t segment, std::span<const Bytes> layers) const {
  return plan_with(*this, run, segment, layers, memory_->allocation(sizes_of(layers)));
}

std::optional<Plan> Planner::promised_plan(RunId run, std::uint32_t segment,
                                           std::span<const Bytes> layers) const {
  const LayerSizes sizes = sizes_of(layers);
  if (is_insisted_on(memory_->given()) || (memory_->foresaw(sizes) && memory_->keeps_promises()))
    return plan(run, segment, layers);
  std::optional<Allocation> alone = memory_->certified_alone(sizes);
  if (!alone) return std::nullopt;
  return plan_with(*this, run, segment, layers, *std::move(alone));
}

std::string Planner::hint() const { return serialize(memory_->decision()); }

bool must_refuse(const Planner& planner, const Progress& progress) {
  Planner::Memory& memory = planner.memory();
  return !memory.search(progress).certified && !is_insisted_on(memory.given());
}

}  // namespace layercast::inline planner
