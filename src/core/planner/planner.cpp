#include "core/planner/planner.h"

#include "core/coding/encoder.h"
#include "core/planner/planner_memory.h"

namespace layercast::inline planner {

Planner::Planner(const Scenario& scenario, std::string_view hint)
    : memory_(std::make_unique<Memory>(scenario, hint)) {}

Planner::~Planner() = default;

const Scenario& Planner::scenario() const { return memory_->scenario(); }

Plan Planner::plan(RunId run, std::uint32_t segment, std::span<const Bytes> layers) const {
  LayerSizes sizes;
  for (const Bytes& layer : layers) sizes.push_back(layer.size());
  Plan plan{.run = run,
            .segment = segment,
            .packet_bytes = scenario().packet_bytes,
            .seed = scenario().seed,
            .allocation = memory_->choice(sizes).allocation,
            .contents = contents_of(layers)};
  plan.predicted = memory_->mean_successes(sizes, plan.allocation);
  return plan;
}

std::string Planner::hint() const { return serialize(memory_->recipe()); }

}  // namespace layercast::inline planner
