#include "core/planner/planner.h"

#include "core/coding/encoder.h"
#include "core/planner/run/planner_memory.h"

namespace layercast::inline planner {

Planner::Planner(const Scenario& scenario)
    : memory_(std::make_unique<Memory>(scenario, FixedSpread{scenario.spread_ms}, "")) {}

Planner::Planner(const Scenario& scenario, std::string_view hint)
    : memory_(std::make_unique<Memory>(
          scenario,
          FixedSpread{scenario.spread_ms,
                      scenario.spread_ms ? std::optional(scenario.spread_edge) : std::nullopt},
          hint)) {}

Planner::~Planner() = default;

const Scenario& Planner::scenario() const { return memory_->settled(); }

Plan Planner::plan(RunId run, std::uint32_t segment, std::span<const Bytes> layers) const {
  LayerSizes sizes;
  for (const Bytes& layer : layers) sizes.push_back(layer.size());
  Plan plan{.run = run,
            .segment = segment,
            .packet_bytes = scenario().packet_bytes,
            .seed = scenario().seed,
            .allocation = memory_->plan(sizes).allocation,
            .contents = contents_of(layers),
            .predicted = memory_->mean_successes(sizes)};
  for (const Mode& mode : scenario().modes) plan.mode_bytes.push_back(mode.packet_bytes);
  return plan;
}

std::string Planner::hint() const { return serialize(memory_->warm_start()); }

bool must_refuse(const Planner& planner, const Progress& progress) {
  Planner::Memory& memory = planner.memory();
  return !memory.is_enough(progress) && !is_insisted_on(memory.given());
}

bool must_refuse(const Planner& planner, const LayerSizes& sizes) {
  Planner::Memory& memory = planner.memory();
  return !is_insisted_on(memory.given()) && !memory.plan(sizes).is_certified;
}

}  // namespace layercast::inline planner
