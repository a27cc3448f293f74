#include "core/planner/report/prediction.h"

#include <algorithm>
#include <functional>

#include "core/base/parallel.h"
#include "core/planner/evaluation/crowd.h"
#include "core/planner/evaluation/group_failure.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/probability/chance.h"
#include "core/scenario/moves.h"

namespace layercast::inline planner {
namespace {

// The run's classes with their shares of the group's outcomes. None if that tells nothing.
std::vector<SizeClass> classes_met_by(const PlannedRun& run, std::size_t group,
                                      const Attendance& attendance) {
  if (!attendance || run.is_steady()) return {};
  std::vector<SizeClass> classes(run.classes().begin(), run.classes().end());
  double all = 0;
  for (std::size_t index = 0; const std::vector<std::uint32_t>& segments : segments_by_class(run)) {
    double outcomes = 0;
    for (const std::uint32_t segment : segments) outcomes += attendance(group, segment);
    all += classes[index++].share = outcomes;
  }
  if (all == 0) return {};
  for (SizeClass& each : classes) each.share /= all;
  return classes;
}

// Means over a group's phones: by recursion where all segments are alike, and else by a sample.
class Means {
 public:
  Means(const Scenario& scenario, const PlannedRun& run) : scenario_(scenario), run_(run) {
    constexpr std::size_t kPicks = 512;
    if (run.is_steady()) {
      while (streams_.size() < scenario.video.streams.size())
        streams_.push_back(run.broadcast(0, streams_.size()));
    } else {
      picks_ = run.placed_picks(picks_for_each_group(scenario, run, kPicks));
    }
  }

  const PlannedRun& run() const { return run_; }

  // Each segment then counts by the phones that moves leave in the group.
  void as_met_by(std::size_t group, const Attendance& attendance,
                 const std::function<void(const Means&)>& use) const {
    const std::vector<SizeClass> classes = classes_met_by(run_, group, attendance);
    if (classes.empty()) return use(*this);
    const PlannedRun weighed = run_.weighed_by(classes);
    use(Means(scenario_, weighed));
  }

  // Up to layer `top`, over the phones up to that placement. It leaves the worst phone's figures.
  GroupPrediction of(const Group& group, double coverage, std::uint32_t top) const {
    constexpr std::size_t kBatches = 24;
    const std::uint32_t target = group.target_layer;
    if (streams_.empty()) {
      const RunReach reach = sample_reach(run_, picks_, group, coverage, target);
      return {.mean_success = reach.on_target,
              .mean_certainty = target > 0 ? Certainty::kSampled : Certainty::kExact,
              .mean_kbps = reach.bytes * 8 / scenario_.segment_ms,
              .kbps_certainty = Certainty::kSampled};
    }
    Reach reach = reach_over(streams_[group.stream], group.loss, 0, coverage, top,
                             Precision::for_groups_of(scenario_, kBatches));
    reach.chance.resize(scenario_.video.layers() + 1);
    return {.mean_success = reach.chance[target],
            .mean_certainty = reach.certainty[target],
            .mean_kbps = reach.mean_kbps(scenario_, group, run_.classes().front().sizes),
            .kbps_certainty = std::ranges::max(reach.certainty)};
  }

 private:
  const Scenario& scenario_;
  const PlannedRun& run_;
  std::vector<Broadcast> streams_;
  std::vector<PlacedPick> picks_;
};

void add_risk(const Scenario& scenario, const PlannedRun& run, const Group& group,
              GroupPrediction& prediction) {
  const double shed = run.shed_share(scenario.target_in_plan(group));
  const double mean = failure_when_sent(prediction.mean_success, shed);
  const bool all_alike = kinds_of_phone(group.loss, 0, 1).size() == 1;
  GroupFailure failure =
      measure_group_failure(scenario, run, group, mean,
                            all_alike ? mean : failure_when_sent(prediction.worst_success, shed));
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
  const Means means(scenario, run);
  std::vector<double> successes(scenario.groups.size());
  in_parallel(successes.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    means.as_met_by(index, attendance, [&](const Means& met) {
      const double success = met.of(group, group.coverage, group.target_layer).mean_success;
      const double shed = met.run().shed_share(scenario.target_in_plan(group));
      successes[index] = run.is_steady() ? success : 1 - failure_when_sent(success, shed);
    });
  });
  return successes;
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
  const Means means(scenario, run);
  in_parallel(scenario.groups.size(), threads_for(run.block().size()), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    GroupPrediction& its = prediction.groups[index];
    const std::uint32_t top = scenario.ladder_of(group).layers();
    means.as_met_by(index, attendance, [&](const Means& met) {
      const GroupPrediction all = met.of(group, 1, top);
      const GroupPrediction judged = group.coverage < 1 ? met.of(group, group.coverage, top) : all;
      its.mean_kbps = all.mean_kbps;
      its.judged_kbps = judged.mean_kbps;
      its.kbps_certainty = std::max(all.kbps_certainty, judged.kbps_certainty);
      if (group.target_layer == 0) return;
      // A visitor may meet only the peaks.
      if (attendance && !run.is_steady() && judged.mean_success < its.worst_success) {
        its.worst_success = judged.mean_success;
        its.worst_certainty = judged.mean_certainty;
      }
      its.mean_success = std::max(judged.mean_success, its.worst_success);
      its.mean_certainty = judged.mean_certainty;
      add_risk(scenario, met.run(), group, its);
    });
  });
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    prediction.mean_kbps += prediction.groups[index].mean_kbps *
                            mean_phones(scenario, scenario.groups[index]) / scenario.phones();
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
