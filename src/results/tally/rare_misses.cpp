#include "results/tally/rare_misses.h"

#include <algorithm>
#include <span>

#include "core/base/bytes.h"
#include "core/planner/evaluation/bad_draws.h"
#include "core/planner/evaluation/reach.h"
#include "core/planner/evaluation/trace_cover.h"
#include "core/planner/probability/bad_draw.h"
#include "results/tally/trace_variance.h"

namespace layercast::inline results {
namespace {

constexpr std::uint32_t kPlansExamined = 4;

// A stored plan is consistent in itself, but may be another run's.
bool fits(const Scenario& scenario, const Allocation& allocation) {
  const std::size_t modes = std::max<std::size_t>(scenario.modes.size(), 1);
  return allocation.schedule.size() == scenario.budget &&
         allocation.layers.size() == scenario.video.layers() &&
         std::ranges::all_of(allocation.layers, [&](const auto& one) { return one.mode < modes; });
}

// The chance that one draw fails two given phones. They fail on the same dependency when one phone
// that heard the packets of both would.
double chance_both_fail(const Group& group, const Broadcast& broadcast) {
  constexpr Sampling kSampling{.batches = 8};
  std::vector<PlacedLayer> layers;
  double if_independent = 0;
  bool are_independent = true;
  for (const PlacedLayer& placed : std::span(broadcast.layers).first(group.target_layer)) {
    const LayerAllocation& layer = placed.allocation;
    // Local rows are never dependent, and the dense rows make up for XOR rows that are.
    if (layer.code.groups > 1 || layer.code.weight > 0) continue;
    layers.push_back(placed);
    const double loss = mean_loss(in_mode(group.loss, layer.mode), group.coverage / 2);
    if_independent += chance_of_bad_draw(layer, loss * loss);
    const PhoneModel phone{&group.loss, group.coverage};
    are_independent &= PhoneChannel(phone, layer.mode).is_memoryless() && !has_shared_fades(phone);
  }
  if (are_independent || broadcast.slots.size() == 0) return if_independent;
  // A sample finds the phones that lose the same packets, and the formula what is too rare for it.
  const Clump draws = bad_draws(broadcast.slots, layers, group, kSampling);
  return std::max(if_independent, draws.fraction * draws.share);
}

// That chance, times the other phones that each is paired with.
double coefficient_variance(const Group& group, const Broadcast& broadcast) {
  const double both_fail = std::min(chance_both_fail(group, broadcast), 1.0);
  return both_fail * (1 - both_fail) * std::max(group.phones * group.coverage - 1, 0.0);
}

}  // namespace

void RareMisses::add(const Plan& plan) {
  if (scenario_.channel_restarts || plan.segment < next_segment_) return;
  if (!fits(scenario_, plan.allocation)) return;
  next_segment_ = plan.segment + divide_up(scenario_.segments, kPlansExamined);
  ++plans_;
  const BlockSampler sampler(scenario_.timeline());
  const Broadcast broadcast(scenario_.timeline(), plan.allocation);
  for (std::size_t index = 0; index < sums_.size(); ++index) {
    const Group& group = scenario_.groups[index];
    sums_[index] +=
        coefficient_variance(group, broadcast) + trace_variance(scenario_, group, plan, sampler);
  }
}

}  // namespace layercast::inline results
