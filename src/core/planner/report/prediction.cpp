#include "core/planner/report/prediction.h"

#include <algorithm>
#include <memory>

#include "core/base/parallel.h"
#include "core/planner/evaluation/crowd.h"
#include "core/planner/evaluation/group_failure.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/evaluation/run_share.h"
#include "core/planner/probability/chance.h"
#include "core/scenario/moves.h"
#include "core/scenario/planned_events.h"

namespace layercast::inline planner {
namespace {

// The run as one group meets it: each segment counts by the phones that moves leave in the group.
class MetRun {
 public:
  MetRun(const Scenario& scenario, const PlannedRun& run, const Group& group,
         const Attendance& attendance)
      : scenario_(scenario), group_(group), whole_(run) {
    if (!attendance || run.is_steady()) return;
    classes_ = run.policy().problem().classes_met_by(attendance, group);
    weighed_ = std::make_unique<const PlannedRun>(run.weighed_by(classes_));
  }

  const PlannedRun& run() const { return weighed_ ? *weighed_ : whole_; }

  // Of the judged phones.
  double success() const {
    constexpr std::size_t kBatches = 8;
    if (whole_.is_steady()) return steady_reach(group_.coverage, group_.target_layer).chance.back();
    return share_on_target(whole_, run().classes(), group_,
                           Precision::for_groups_of(scenario_, kBatches));
  }

  // It leaves the worst phone's figures and the risks.
  GroupPrediction means() const {
    constexpr std::size_t kPicks = 512;
    if (whole_.is_steady()) return steady_means();
    const std::vector<PlacedPick> picks =
        run().placed_picks(picks_for_each_group(scenario_, run(), kPicks));
    const auto kbps_up_to = [&](double coverage) {
      return sample_bytes(run(), picks, group_, coverage) * 8 / scenario_.segment_ms;
    };
    const double kbps = kbps_up_to(1);
    return {.mean_success = success(),
            .mean_certainty = group_.target_layer > 0 ? Certainty::kSampled : Certainty::kExact,
            .judged_kbps = group_.coverage < 1 ? kbps_up_to(group_.coverage) : kbps,
            .mean_kbps = kbps,
            .kbps_certainty = Certainty::kSampled};
  }

 private:
  Reach steady_reach(double coverage, std::uint32_t top) const {
    constexpr std::size_t kBatches = 24;
    return reach_over(whole_.broadcast(0, group_.stream), group_.loss, 0, coverage, top,
                      Precision::for_groups_of(scenario_, kBatches));
  }

  GroupPrediction steady_means() const {
    const std::uint32_t top = scenario_.ladder_of(group_).layers();
    const Reach all = steady_reach(1, top);
    const Reach judged = group_.coverage < 1 ? steady_reach(group_.coverage, top) : all;
    const LayerSizes& sizes = whole_.classes().front().sizes;
    return {.mean_success = judged.chance[group_.target_layer],
            .mean_certainty = judged.certainty[group_.target_layer],
            .judged_kbps = judged.mean_kbps(scenario_, group_, sizes),
            .mean_kbps = all.mean_kbps(scenario_, group_, sizes),
            .kbps_certainty =
                std::max(std::ranges::max(all.certainty), std::ranges::max(judged.certainty))};
  }

  const Scenario& scenario_;
  const Group& group_;
  const PlannedRun& whole_;
  std::vector<SizeClass> classes_;
  std::unique_ptr<const PlannedRun> weighed_;
};

// It refers to both arguments.
Attendance without_event_edges(const Scenario& scenario, const Attendance& attendance) {
  if (!scenario.part) return attendance;
  return [&](const Group& its, std::uint32_t segment) {
    if (is_at_edge_of_part(scenario, segment)) return 0.0;
    return attendance ? attendance(its, segment) : 1.0;
  };
}

// Each group's share of the outcomes.
std::vector<double> shares_of_crowd(const Scenario& scenario, const Attendance& attendance) {
  std::vector<double> shares;
  double all = 0;
  for (const Group& group : scenario.groups) {
    double outcomes = attendance ? 0 : mean_phones(scenario, group);
    for (std::uint32_t segment = 0; attendance && segment < scenario.segments; ++segment)
      outcomes += attendance(group, segment);
    all += shares.emplace_back(outcomes);
  }
  if (all == 0) return shares_of_crowd(scenario, {});
  for (double& share : shares) share /= all;
  return shares;
}

void add_risk(const Scenario& scenario, const PlannedRun& run, const Group& group,
              GroupPrediction& prediction) {
  const double shed = run.shed_share(scenario.target_in_plan(group));
  const double mean = failure_when_sent(prediction.mean_success, shed);
  const double worst = std::min(prediction.worst_success, prediction.mean_success);
  const bool all_alike = kinds_of_phone(group.loss, 0, 1).size() == 1;
  GroupFailure failure = measure_group_failure(scenario, run, group, mean,
                                               all_alike ? mean : failure_when_sent(worst, shed));
  failure.shed = shed;
  prediction.risk = run_risk(scenario, group, failure);
  if (group.loss.cell_fades && !group.loss.group_fades) {
    failure.clumps.clear();
    prediction.cell_risk = std::max(prediction.risk - run_risk(scenario, group, failure), 0.0);
  }
  if (const std::optional<double> blocks = failure.blocks_in_trace) {
    const double unseen =
        risk_of_short_trace(scenario.promise, 1 - prediction.mean_success, *blocks);
    prediction.trace_limits_risk = unseen > std::max(prediction.risk, kAcceptedRisk);
    prediction.risk = std::max(prediction.risk, unseen);
  }
}

}  // namespace

double failure_when_sent(double success, double shed) {
  return shed < 1 ? std::clamp(1 - success / (1 - shed), 0.0, 1.0) : 1;
}

std::optional<double> least_success(const Scenario& scenario,
                                    std::span<const GroupPrediction> groups) {
  if (std::ranges::none_of(scenario.groups, &Group::target_layer)) return std::nullopt;
  return std::ranges::min(groups, {}, &GroupPrediction::worst_success).worst_success;
}

std::vector<double> successes_when_sent(const Scenario& scenario, const PlannedRun& run,
                                        const Attendance& attendance) {
  std::vector<double> successes(scenario.groups.size());
  in_parallel(successes.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    const MetRun met(scenario, run, group, without_event_edges(scenario, attendance));
    const double success = met.success();
    const double shed = met.run().shed_share(scenario.target_in_plan(group));
    successes[index] = run.is_steady() ? success : 1 - failure_when_sent(success, shed);
  });
  return successes;
}

double success_in_segment(const Scenario& scenario, const Group& group,
                          const Allocation& allocation) {
  constexpr std::size_t kBatches = 8;
  if (group.target_layer == 0) return 1;
  if (std::ranges::none_of(allocation.layers, &LayerAllocation::packets)) return 0;
  const Broadcast broadcast(scenario.timeline(), allocation, scenario.ladder_of(group));
  return judged_reach(broadcast, group, Precision::for_groups_of(scenario, kBatches)).chance.back();
}

std::vector<GroupPrediction> predict_worst_phones(const Scenario& scenario, const PlannedRun& run,
                                                  std::span<const Finding> findings) {
  // Among many phones, a proof that is within the limit will do.
  constexpr std::size_t kFewPhones = 16;
  const std::vector<Promise> promises = promises_of(scenario, Protect::kWorstPhone);
  std::vector<Finding> fresh;
  if (findings.empty() || scenario.protect == Protect::kGroup) {
    std::vector<Claim> claims;
    claims.reserve(promises.size());
    for (const Promise& promise : promises)
      claims.push_back({&promise, 1 - scenario.plan_for, promises.size() <= kFewPhones});
    findings = fresh = certify(run, claims, Effort::kUsual);
  }
  std::vector<GroupPrediction> groups(scenario.groups.size());
  for (std::size_t index = 0; index < promises.size(); ++index) {
    GroupPrediction& group = groups[promises[index].group];
    if (1 - findings[index].bound > group.worst_success) continue;
    group.worst_success = 1 - findings[index].bound;
    group.worst_certainty = findings[index].certainty;
    // A promise does not count on the higher renditions.
    const Ladder ladder = scenario.video.ladder(promises[index].stream);
    if (ladder.renditions && promises[index].end < ladder.end)
      group.worst_certainty = std::max(group.worst_certainty, Certainty::kBound);
  }
  return groups;
}

Prediction predict(const Scenario& scenario, const PlannedRun& run,
                   std::span<const Finding> findings, const Attendance& attendance) {
  Prediction prediction{predict_worst_phones(scenario, run, findings)};
  in_parallel(scenario.groups.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    GroupPrediction& its = prediction.groups[index];
    const MetRun met(scenario, run, group, attendance);
    const GroupPrediction means = met.means();
    its.mean_kbps = means.mean_kbps;
    its.judged_kbps = means.judged_kbps;
    its.kbps_certainty = means.kbps_certainty;
    if (group.target_layer == 0) return;
    // The bound is a mean over all segments, and those that are met may be only the peaks.
    const bool has_floor = !attendance || run.is_steady();
    if (!has_floor && !scenario.moves.empty() && means.mean_success < its.worst_success) {
      its.worst_success = means.mean_success;
      its.worst_certainty = means.mean_certainty;
    }
    its.mean_success = std::max(means.mean_success, has_floor ? its.worst_success : 0.0);
    its.mean_certainty = means.mean_certainty;
    add_risk(scenario, met.run(), group, its);
  });
  const std::vector<double> shares = shares_of_crowd(scenario, attendance);
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    prediction.mean_kbps += prediction.groups[index].mean_kbps * shares[index];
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
  PathSet crowd = crowd_paths(scenario, broadcast.slots);
  std::vector<DecodeCost> costs(broadcast.layers.size());
  std::vector<float> gets_there;
  for (std::size_t step = 0; step < costs.size(); ++step) {
    const std::size_t stream = scenario.video.stream_of(step);
    const Ladder ladder = scenario.video.ladder(stream);
    // A phone goes up the layers while it succeeds, and down the renditions while it fails.
    const bool descends = ladder.renditions;
    const std::size_t rung = descends ? ladder.first + ladder.end - 1 - step : step;
    const PlacedLayer& layer = broadcast.layers[rung];
    const std::span<const PathBatch> paths = crowd.in_mode(layer.allocation.mode);
    if (step == ladder.first)
      gets_there.assign(paths.size() * kLanes, static_cast<float>(scenario.audience_of(stream)));
    const LayerAllocation& its = layer.allocation;
    const PathOutcomes outcomes(paths, layer);
    std::vector<double> shares(its.packets + 1);  // By the packets heard.
    for (std::size_t path = 0; path < gets_there.size(); ++path) {
      shares[its.source_packets + outcomes.spare[path]] += gets_there[path] / gets_there.size();
      gets_there[path] *= descends ? outcomes.failure[path] : 1 - outcomes.failure[path];
    }
    DecodeCost& mean = costs[rung];
    for (std::uint32_t heard = 0; heard <= its.packets; ++heard) {
      if (shares[heard] == 0) continue;
      const DecodeCost cost = decode_cost(its, scenario.packet_bytes_in(its.mode), heard);
      mean += {shares[heard] * cost.multiply_adds, shares[heard] * cost.ns};
    }
  }
  return costs;
}

}  // namespace layercast::inline planner
