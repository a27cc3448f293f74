#include "cluster/tower/plans/plan_supply.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/feed/timing.h"

namespace layercast::inline tower {

// With neither a plan nor a refusal, the store was out of reach.
struct PlanSupply::Commit {
  std::uint32_t segment = 0;
  std::optional<Plan> on_disk;
  std::optional<Plan> stored;
  std::string refusal;
};

PlanSupply::PlanSupply(const NodeContext& context, const TowerOptions& options, KnownRun& run,
                       std::function<void()> gained)
    : run_(run),
      gained_(std::move(gained)),
      committed_(
          context.metrics.counter("tower_plans_committed_total", "Plans that the store confirmed")),
      unreachable_(context.metrics.counter("tower_commits_failed_total",
                                           "Commits that the store did not answer")),
      unplanned_(context.metrics.counter("tower_plans_abandoned_total",
                                         "Segments that could not be planned")),
      conflicts_(context.metrics.counter("tower_plan_conflicts_total",
                                         "Segments for which the store and the disk disagreed")),
      sync_failures_(
          context.metrics.counter("tower_syncs_failed_total", "Failed writes of plans to disk")),
      committer_(context, options),
      store_worker_(context.loop),
      cache_(context.data_directory),
      disk_worker_(context.loop) {}

void PlanSupply::restore() {
  std::optional<PlanCache::Contents> contents = cache_.load();
  if (!contents) return;
  run_.offer(std::move(contents->settings));
  for (Plan& plan : contents->plans) progress_.synced[plan.segment] = std::move(plan);
}

const Plan* PlanSupply::find(std::uint32_t segment) const {
  const auto found = progress_.synced.find(segment);
  return found != progress_.synced.end() ? &found->second : nullptr;
}

std::string PlanSupply::obstacle() const {
  return progress_.plan_trouble.empty() ? progress_.disk_trouble : progress_.plan_trouble;
}

void PlanSupply::advance() {
  if (!run_.fixed()) return;
  const FeedSchedule& schedule = run_.fixed()->schedule;
  const Scenario& scenario = run_.fixed()->settings.scenario;
  const Instant now = BootClock::now();
  const Duration time =
      std::max(run_.clock() ? run_.clock()->at_least(now) : Duration::zero(), Duration::zero());

  const std::uint32_t oldest = schedule.oldest_on_air(time);
  progress_.synced.erase(progress_.synced.begin(), progress_.synced.lower_bound(oldest));
  std::erase_if(progress_.unsynced, [oldest](const Plan& plan) { return plan.segment < oldest; });

  // However small `plan_ahead` is, a plan is due a while before its first bundle.
  const std::uint32_t last = std::max(schedule.frame_at(time) + scenario.plan_ahead,
                                      schedule.frame_at(time + schedule.lead() + kSilence));
  const std::uint32_t horizon = std::min(scenario.segments, last + 1);
  progress_.next_to_commit = std::max(progress_.next_to_commit, oldest);
  if (!committing_ && now >= next_commit_ && progress_.next_to_commit < horizon) {
    commit(progress_.next_to_commit);
  }
  if (!syncing_ && now >= next_sync_ && !progress_.unsynced.empty()) sync(oldest);
  if (progress_.next_to_commit >= horizon && progress_.unsynced.empty()) progress_.stocked = true;
}

void PlanSupply::commit(std::uint32_t segment) {
  const auto commit = std::make_shared<Commit>(Commit{segment});
  if (const Plan* plan = find(segment)) commit->on_disk = *plan;
  const auto job = [this, fixed = run_.fixed(), commit] {
    try {
      commit->stored = committer_.commit(fixed->settings, commit->segment, commit->on_disk);
    } catch (const StoreUnreachable&) {
      unreachable_.Increment();
    } catch (const Error& error) {
      commit->refusal = error.what();
    }
  };
  committing_ = true;
  store_worker_.submit(job, [this, fixed = run_.fixed(), commit] {
    committing_ = false;
    if (fixed == run_.fixed()) take(*commit);
    advance();
  });
}

void PlanSupply::take(const Commit& commit) {
  if (!commit.stored && commit.refusal.empty()) {
    next_commit_ = BootClock::now() + kBeat;
    return;
  }
  progress_.next_to_commit = std::max(progress_.next_to_commit, commit.segment + 1);
  if (!commit.stored) {
    spdlog::error("segment {} has no plan: {}", commit.segment, commit.refusal);
    unplanned_.Increment();
    progress_.plan_trouble = commit.refusal;
    return;
  }
  committed_.Increment();
  if (!commit.on_disk) {
    progress_.unsynced.push_back(*commit.stored);
  } else if (commit.on_disk != commit.stored) {
    spdlog::error("segment {} stays off air: the store holds a second plan", commit.segment);
    conflicts_.Increment();
    progress_.synced.erase(commit.segment);
  }
}

// All the plans that were confirmed during the last sync share the next.
void PlanSupply::sync(std::uint32_t oldest) {
  const auto plans = std::make_shared<const std::vector<Plan>>(progress_.unsynced);
  const auto trouble = std::make_shared<std::string>();
  const auto job = [this, fixed = run_.fixed(), plans, oldest, trouble] {
    try {
      cache_.keep(fixed->settings, *plans, oldest);
    } catch (const MachineFailure& error) {
      *trouble = error.what();
    }
  };
  syncing_ = true;
  disk_worker_.submit(job, [this, fixed = run_.fixed(), plans, trouble] {
    syncing_ = false;
    if (fixed == run_.fixed()) take(*plans, *trouble);
    advance();
    gained_();
  });
}

void PlanSupply::take(const std::vector<Plan>& written, const std::string& trouble) {
  if (std::exchange(progress_.disk_trouble, trouble).empty() && !trouble.empty()) {
    spdlog::error("no new plan can go on air: {}", trouble);
  }
  if (!trouble.empty()) {
    sync_failures_.Increment();
    next_sync_ = BootClock::now() + kBeat;
    return;
  }
  for (const Plan& plan : written) progress_.synced.emplace(plan.segment, plan);
  std::erase_if(progress_.unsynced, [this](const Plan& plan) { return find(plan.segment); });
}

}  // namespace layercast::inline tower
