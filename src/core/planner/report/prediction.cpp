#include "core/planner/report/prediction.h"

#include <algorithm>

#include "core/base/parallel.h"
#include "core/planner/evaluation/certifier.h"
#include "core/planner/evaluation/crowd.h"
#include "core/planner/evaluation/decode_cost.h"
#include "core/planner/evaluation/group_failure.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/size_classes.h"

namespace layercast::inline planner {
namespace {

// For a whole run's one plan, and for one of many, whose errors average out.
constexpr std::size_t kBatchesOnce = 24;
constexpr std::size_t kBatchesEachSegment = 4;

GroupPrediction predict_group(const Scenario& scenario, const Timeline& timeline,
                              const Broadcast& broadcast, const LayerSizes& sizes,
                              const Group& group) {
  const Precision precision = Precision::for_groups_of(scenario, kBatchesOnce);
  const std::uint32_t target = group.target_layer;
  const Reach all = reach_over(broadcast, group.loss, 0, 1, sizes.size(), precision);
  GroupPrediction prediction{.mean_kbps = all.mean_kbps(scenario, sizes),
                             .kbps_certainty = std::ranges::max(all.certainty)};
  if (target == 0) return prediction;
  const Reach judged = group.coverage < 1
                           ? reach_over(broadcast, group.loss, 0, group.coverage, target, precision)
                           : all;
  const std::span<const PlacedLayer> needed = broadcast.needed_for(target, group.loss);
  predict_worst_phone(scenario, group, broadcast.slots, needed, prediction);
  if (broadcast.has_other_headers(needed)) prediction.worst_certainty = Certainty::kBound;
  prediction.mean_success = std::max(judged.chance[target], prediction.worst_success);
  prediction.mean_certainty = judged.certainty[target];

  const double mean = 1 - prediction.mean_success;
  const bool all_alike = kinds_of_phone(group.loss, 0, 1).size() == 1;
  GroupFailure failure = measure_group_failure(scenario, timeline, broadcast, group, mean,
                                               all_alike ? mean : 1 - prediction.worst_success);
  prediction.risk = run_risk(scenario, group, failure);
  if (group.loss.cell_fades && !group.loss.group_fades) {
    failure.clumps.clear();
    prediction.cell_risk = std::max(prediction.risk - run_risk(scenario, group, failure), 0.0);
  }
  if (const std::optional<double> blocks = failure.blocks_in_trace) {
    const double unseen = risk_of_short_trace(scenario.promise, mean, *blocks);
    prediction.trace_limits_risk = unseen > std::max(prediction.risk, kAcceptedRisk);
    prediction.risk = std::max(prediction.risk, unseen);
  }
  return prediction;
}

}  // namespace

std::vector<double> mean_successes(const Scenario& scenario, const Allocation& allocation) {
  const Broadcast broadcast(scenario.timeline(), allocation);
  const bool is_steady = different_segments(scenario) == 1;
  Precision precision =
      Precision::for_groups_of(scenario, is_steady ? kBatchesOnce : kBatchesEachSegment);
  for (const LayerAllocation& layer : allocation.layers) {
    if (!is_steady) precision.sampling.key = precision.sampling.key * 1009 + layer.packets;
  }
  std::vector<double> successes(scenario.groups.size());
  in_parallel(successes.size(), is_steady ? threads_for(broadcast.slots.size()) : 1,
              [&](std::size_t index) {
                const Group& group = scenario.groups[index];
                successes[index] = reach_over(broadcast, group.loss, 0, group.coverage,
                                              group.target_layer, precision)
                                       .chance.back();
              });
  return successes;
}

void predict_worst_phone(const Scenario& scenario, const Group& group, const UsedSlots& slots,
                         std::span<const PlacedLayer> needed, GroupPrediction& prediction) {
  // Among many phones, a proof that is within the limit will do.
  constexpr std::size_t kFewPhones = 16;
  const std::vector<PhoneModel> candidates = worst_candidates(group, scenario.segments);
  const double spoiled = chance_spoiled(group.loss, needed);
  const double room = 1 - scenario.plan_for - spoiled;
  const bool tight = candidates.size() * scenario.groups.size() <= kFewPhones;
  for (const PhoneModel& phone : candidates) {
    const Finding finding = certify_worst(slots, phone, needed, room, Effort::kUsual, tight);
    const double success = 1 - either(finding.bound, spoiled);
    if (success > prediction.worst_success) continue;
    prediction.worst_success = success;
    prediction.worst_certainty = finding.certainty;
  }
}

Prediction predict(const Scenario& scenario, const LayerSizes& sizes,
                   const Allocation& allocation) {
  const Timeline timeline = scenario.timeline();
  const Broadcast broadcast(timeline, allocation);
  Prediction prediction{std::vector<GroupPrediction>(scenario.groups.size())};
  in_parallel(scenario.groups.size(), threads_for(broadcast.slots.size()), [&](std::size_t index) {
    prediction.groups[index] =
        predict_group(scenario, timeline, broadcast, sizes, scenario.groups[index]);
  });
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    prediction.mean_kbps +=
        prediction.groups[index].mean_kbps * scenario.groups[index].phones / scenario.phones();
    prediction.risk =
        either(prediction.risk, prediction.groups[index].risk - prediction.groups[index].cell_risk);
  }
  prediction.risk =
      std::min(prediction.risk +
                   std::ranges::max(prediction.groups, {}, &GroupPrediction::cell_risk).cell_risk,
               1.0);
  return prediction;
}

std::vector<DecodeCost> decode_costs(const Scenario& scenario, const Allocation& allocation) {
  const Broadcast broadcast(scenario.timeline(), allocation);
  Crowd crowd(scenario, broadcast.slots);
  std::vector<DecodeCost> costs;
  std::vector<float> gets_there;
  for (const PlacedLayer& layer : broadcast.layers) {
    const std::span<const PathBatch> paths = crowd.paths(layer.allocation.mode);
    gets_there.resize(paths.size() * kLanes, 1);
    costs.push_back(mean_decode_cost(paths, layer, scenario.packet_bytes_in(layer.allocation.mode),
                                     gets_there));
    const PathOutcomes outcomes(paths, layer);
    for (std::size_t path = 0; path < gets_there.size(); ++path)
      gets_there[path] *= 1 - outcomes.failure[path];
  }
  return costs;
}

}  // namespace layercast::inline planner
