#include "cluster/tower/plans/plan_supply.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "cluster/feed/timing.h"

namespace layercast::inline tower {
namespace {

constexpr Duration kStoreLimit = std::chrono::seconds(1);

// From one look at what may have changed to the next: a file of the video, or the store.
constexpr Duration kReviewPeriod = std::chrono::seconds(1);

// A plan takes about a byte a slot.
std::size_t plans_in_a_transaction(const Scenario& scenario) {
  return std::clamp<std::size_t>(PageSize::kBytes / 2 / scenario.budget, 1, PageSize::kMostRecords);
}

}  // namespace

// With neither a stored plan nor a refusal, it is still to be settled.
struct PlanSupply::Commit {
  std::uint32_t segment = 0;
  std::optional<Plan> on_disk;
  std::optional<Plan> stored;
  std::string refusal;
  bool bad_file = false;  // The cause of the refusal.
};

// The commits that share a transaction.
struct PlanSupply::Round {
  std::vector<Commit> commits;
  std::vector<Plan> proposals;
  std::size_t room = 0;  // For how many commits there was time and space.
  Duration longest_planning{};
  Duration planning{};
  Duration storing{};
  bool unreachable = false;
  std::uint64_t generation = 0;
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
      proposer_(options),
      store_(context.layout, context.keys, &context.network),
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

std::string PlanSupply::why_missing(std::uint32_t segment) const {
  if (!progress_.disk_trouble.empty()) return "cannot keep its plans: " + progress_.disk_trouble;
  if (progress_.refused.contains(segment)) return "has no plan: " + progress_.plan_trouble;
  if (std::ranges::count(progress_.unsynced, segment, &Plan::segment) > 0) {
    return "waits for its disk";
  }
  const std::optional<Stage> stage =
      segment < progress_.skipped_below ? progress_.skipped_for : slower_stage();
  if (!stage) return {};
  return stage == kPlanning ? "cannot plan as fast as segments go on air"
                            : "waits for the store to commit its plans";
}

std::optional<PlanSupply::Stage> PlanSupply::slower_stage() const {
  std::array spent = progress_.spent;
  if (stage_) spent[*stage_] += BootClock::now() - stage_began_;
  if (spent[kPlanning] + spent[kStoring] < kBeat &&
      !progress_.pace.is_slow(run_.fixed()->schedule)) {
    return std::nullopt;
  }
  return spent[kPlanning] > spent[kStoring] ? kPlanning : kStoring;
}

void PlanSupply::advance() {
  if (!run_.fixed()) return;
  const Instant now = BootClock::now();
  const Duration time = run_.clock() ? run_.clock()->at_least(now) : Duration::zero();

  const FeedSchedule& schedule = run_.fixed()->schedule;
  const std::uint32_t oldest = schedule.oldest_on_air(time);
  progress_.synced.erase(progress_.synced.begin(), progress_.synced.lower_bound(oldest));
  std::erase_if(progress_.unsynced, [oldest](const Plan& plan) { return plan.segment < oldest; });
  progress_.settled.remove({0, oldest});

  const bool has_news = !progress_.is_on_disk || !progress_.unsynced.empty();
  if (!syncing_ && now >= next_sync_ && has_news) sync(oldest);
  if (stage_ || now < next_commit_) return;
  if (now >= next_review_) review(oldest);
  const std::uint32_t first = run_.clock() ? progress_.pace.first_in_reach(schedule, time) : 0;
  if (first > oldest) {
    progress_.skipped_below = first;
    progress_.skipped_for = slower_stage();
  }
  if (const RangeSet segments = due(first, time); !segments.empty()) {
    return commit(segments);
  }
  ask_generation();
  progress_.pace.caught_up();
  progress_.spent = {};
  if (progress_.unsynced.empty()) progress_.stocked = true;
}

void PlanSupply::review(std::uint32_t oldest) {
  next_review_ = BootClock::now() + kReviewPeriod;
  progress_.bad_files.remove({0, oldest});
  progress_.settled = progress_.settled.without(progress_.bad_files);
}

// A commit tells it too, so this never holds up one that is due.
void PlanSupply::ask_generation() {
  if (progress_.synced.empty() || asking_generation_) return;
  if (BootClock::now() - generation_heard_at_ < kReviewPeriod) return;
  asking_generation_ = true;
  const auto generation = std::make_shared<std::uint64_t>();
  const auto ask = [this, generation] {
    try {
      // Giving up sooner than a commit would cost the next one its connection to a distant store.
      store_.newer_run(std::numeric_limits<std::uint64_t>::max(), kStoreLimit);
    } catch (const MachineFailure&) {
      // The generation is as last heard.
    }
    *generation = store_.generation();
  };
  store_worker_.submit(ask, [this, generation] {
    asking_generation_ = false;
    hear_generation(*generation);
  });
}

// A store that was rebuilt may have lost plans that it had confirmed.
void PlanSupply::hear_generation(std::uint64_t generation) {
  generation_heard_at_ = BootClock::now();
  if (std::exchange(generation_, generation) == generation) return;
  progress_.settled = progress_.settled.shared_with(progress_.refused);
}

const Plan* PlanSupply::held(std::uint32_t segment) const {
  const auto waiting = std::ranges::find(progress_.unsynced, segment, &Plan::segment);
  return waiting != progress_.unsynced.end() ? &*waiting : find(segment);
}

RangeSet PlanSupply::due(std::uint32_t first, Duration time) const {
  const FeedSchedule& schedule = run_.fixed()->schedule;
  const Scenario& scenario = run_.fixed()->settings.scenario;
  // Commits have the feed's head start, and so does the countdown.
  const Duration head_start = run_.clock() ? schedule.timeline().head_start() : Duration::zero();
  const Duration early = std::max(time + head_start, Duration::zero());
  // However small `plan_ahead` is, a plan is due a while before its first bundle.
  const std::uint32_t last = std::max({first, schedule.frame_at(early) + scenario.plan_ahead,
                                       schedule.frame_at(early + schedule.lead() + kSilence)});
  return RangeSet({first, std::min(scenario.segments, last + 1)}).without(progress_.settled);
}

// A plan on disk is proposed again, so that a store that has lost it gets the same one back.
void PlanSupply::commit(const RangeSet& segments) {
  const auto round = std::make_shared<Round>();
  round->room = plans_in_a_transaction(run_.fixed()->settings.scenario);
  // The first plan waits for the others no longer than it would wait for the store.
  round->longest_planning = std::max(kBeat, last_storing_);
  for (const Range range : segments.ranges()) {
    for (auto segment = static_cast<std::uint32_t>(range.begin);
         segment < range.end && round->commits.size() < round->room; ++segment) {
      Commit& commit = round->commits.emplace_back(Commit{segment});
      if (const Plan* plan = held(segment)) commit.on_disk = *plan;
    }
  }
  const auto planning = [this, fixed = run_.fixed(), round] { propose(fixed->settings, *round); };
  const auto storing = [this, serial = run_.serial(), round] { store(serial, *round); };
  start(kPlanning, planning,
        [this, round, storing] { start(kStoring, storing, [this, round] { take(*round); }); });
}

void PlanSupply::propose(const RunSettings& settings, Round& round) {
  const Instant began = BootClock::now();
  for (std::size_t done = 0; done < round.commits.size();) {
    Commit& commit = round.commits[done++];
    try {
      round.proposals.push_back(commit.on_disk ? *commit.on_disk
                                               : proposer_.propose(settings, commit.segment));
    } catch (const BadInput& error) {
      commit.refusal = error.what();
      commit.bad_file = true;
    } catch (const Error& error) {
      commit.refusal = error.what();
    }
    round.planning = BootClock::now() - began;
    if (round.planning < round.longest_planning) continue;
    round.room = done;
    round.commits.resize(done);
  }
}

void PlanSupply::store(std::uint64_t serial, Round& round) {
  if (round.proposals.empty()) return;
  const Instant began = BootClock::now();
  std::map<std::uint32_t, SettledPlan> settled;
  try {
    settled = store_.commit_together(serial, round.proposals, kStoreLimit);
  } catch (const StoreUnreachable&) {
    unreachable_.Increment();
    round.unreachable = true;
  } catch (const Error& error) {
    for (const Plan& plan : round.proposals) settled[plan.segment].damage = error.what();
  }
  for (auto& [segment, one] : settled) {
    Commit& commit = *std::ranges::find(round.commits, segment, &Commit::segment);
    commit.stored = std::move(one.plan);
    commit.refusal = std::move(one.damage);
  }
  round.generation = store_.generation();
  round.storing = BootClock::now() - began;
}

// `then` is dropped if another run begins meanwhile.
void PlanSupply::start(Stage stage, std::function<void()> job, std::function<void()> then) {
  stage_ = stage;
  stage_began_ = BootClock::now();
  store_worker_.submit(std::move(job), [this, stage, fixed = run_.fixed(), then = std::move(then)] {
    stage_.reset();
    if (fixed == run_.fixed()) {
      progress_.spent[stage] += BootClock::now() - stage_began_;
      then();
    }
    advance();
  });
}

void PlanSupply::take(const Round& round) {
  if (round.unreachable) {
    next_commit_ = BootClock::now() + kBeat;
  } else {
    if (!round.proposals.empty()) hear_generation(round.generation);
    last_storing_ = round.storing;
    progress_.pace.took(round.planning / std::ssize(round.commits) +
                        round.storing / static_cast<std::int64_t>(round.room));
  }
  for (const Commit& commit : round.commits) take(commit);
}

void PlanSupply::take(const Commit& commit) {
  if (!commit.stored && commit.refusal.empty()) return;
  const Range segment = Range::only(commit.segment);
  progress_.settled.add(segment);
  if (!commit.stored) {
    if (commit.bad_file) progress_.bad_files.add(segment);
    if (progress_.refused.contains(commit.segment)) return;
    spdlog::error("segment {} has no plan: {}", commit.segment, commit.refusal);
    unplanned_.Increment();
    progress_.refused.add(segment);
    progress_.plan_trouble = commit.refusal;
    return;
  }
  progress_.bad_files.remove(segment);
  progress_.refused.remove(segment);
  if (progress_.refused.empty()) progress_.plan_trouble.clear();
  committed_.Increment();
  if (!commit.on_disk) {
    progress_.unsynced.push_back(*commit.stored);
  } else if (commit.on_disk != commit.stored) {
    spdlog::error("segment {} stays off air: the store holds a second plan", commit.segment);
    conflicts_.Increment();
    progress_.synced.erase(commit.segment);
    std::erase(progress_.unsynced, *commit.on_disk);
    progress_.refused.add(segment);
    progress_.plan_trouble = "the store holds a second plan";
  }
}

// All the plans that were confirmed during the last sync share the next.
void PlanSupply::sync(std::uint32_t oldest) {
  const auto plans = std::make_shared<const std::vector<Plan>>(progress_.unsynced);
  const auto trouble = std::make_shared<std::string>();
  const auto is_on_disk = std::make_shared<bool>();
  const auto job = [this, fixed = run_.fixed(), plans, oldest, trouble, is_on_disk] {
    try {
      cache_.turn_to(fixed->settings);
      if (!plans->empty()) cache_.keep(fixed->settings, *plans, oldest);
    } catch (const MachineFailure& error) {
      *trouble = error.what();
    }
    *is_on_disk = cache_.has_left_runs_before(fixed->settings);
  };
  syncing_ = true;
  disk_worker_.submit(job, [this, fixed = run_.fixed(), plans, trouble, is_on_disk] {
    syncing_ = false;
    if (fixed == run_.fixed()) {
      progress_.is_on_disk |= *is_on_disk;
      take(*plans, *trouble);
    }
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
  for (const Plan& plan : written) {
    if (held(plan.segment) != nullptr) progress_.synced.emplace(plan.segment, plan);
  }
  std::erase_if(progress_.unsynced, [this](const Plan& plan) { return find(plan.segment); });
}

}  // namespace layercast::inline tower
