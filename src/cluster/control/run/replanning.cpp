#include "cluster/control/run/replanning.h"

#include "cluster/tower/plans/proposer.h"

namespace layercast::inline control {

std::set<PlanDigest> plans_heard(const ReportStore& reports, RunId run, std::uint32_t segment) {
  std::set<PlanDigest> heard;
  for (const Report& report : reports.of_segment(run, segment)) {
    const auto content = unseal(report);
    if (const auto* batch = std::get_if<Batch>(&content)) {
      heard.insert(batch->plans_heard.begin(), batch->plans_heard.end());
    } else if (const auto* sent = std::get_if<SendRecord>(&content);
               sent != nullptr && sent->plan) {
      heard.insert(*sent->plan);
    }
  }
  return heard;
}

void plan_again(RunDirectory& run, const Progress& progress) {
  constexpr std::size_t kPlansPerCommit = 100;
  constexpr std::string_view kTask = "Planning segments again";
  const RunSettings& settings = run.settings();
  const std::uint32_t segments = settings.scenario.segments;
  std::optional<RangeSet> held = run.verified_plans();
  if ((held && held->count() == segments) || !run.has_sound_outcomes()) return;

  const ReportStore reports(run.outcomes_file(), ReportStore::Access::kReadOnly);
  Proposer proposer(TowerOptions{});
  std::vector<Plan> plans;
  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    progress(kTask, segment, segments);
    if (held && held->contains(segment)) continue;
    const std::set<PlanDigest> heard = plans_heard(reports, settings.id, segment);
    if (heard.empty()) continue;
    try {
      const Plan& plan = proposer.propose(settings, segment);
      if (heard.contains(digest(plan))) plans.push_back(plan);
    } catch (const Error&) {
      break;  // The verdict names the plans that are lacking.
    }
    // A damaged file stays as it is, and says so, unless plans can be made again.
    if (!held && !plans.empty()) {
      run.refuse_if_gone();
      run.salvage_plans();
      held = run.verified_plans().value_or(RangeSet());
    }
    if (plans.size() == kPlansPerCommit) run.add_plans(std::exchange(plans, {}));
  }
  if (held) run.add_plans(plans);
  progress(kTask, segments, segments);
}

}  // namespace layercast::inline control
