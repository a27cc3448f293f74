#include "cluster/control/run/kept_runs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>

#include "core/scenario/wording.h"

namespace layercast::inline control {
namespace {

bool may_leave_the_store(const KeptRun& run) {
  return run.blank || run.collected || run.plans_saved;
}

bool is_obsolete(const KeptRun& run) { return run.blank || (run.collected && has_expired(run)); }

}  // namespace

bool has_expired(const KeptRun& run) { return run.whole_since >= kWholeRunsKept; }

std::vector<RunId> expired(std::span<const WholeRun> whole) {
  std::vector<RunId> runs;
  for (const WholeRun& run : whole) {
    if (whole_since(run.id, whole) >= kWholeRunsKept) runs.push_back(run.id);
  }
  return runs;
}

std::vector<KeptRun> fetchable(std::vector<KeptRun> runs) {
  std::erase_if(runs, is_obsolete);
  return runs;
}

std::vector<Deletion> spent(std::vector<KeptRun> runs) {
  std::erase_if(runs,
                [](const KeptRun& run) { return run.of_another_release && !is_obsolete(run); });
  std::uint64_t plans = 0;
  for (const KeptRun& run : runs) plans += run.plans;
  std::erase_if(runs, std::not_fn(may_leave_the_store));
  std::ranges::stable_sort(runs, std::greater(), [](const KeptRun& run) {
    return std::tuple(run.blank, run.collected, run.whole_since);
  });
  std::vector<Deletion> deletions;
  for (const KeptRun& run : runs) {
    if (!is_obsolete(run) && (plans <= kMostEarlierPlans || run.plans == 0)) continue;
    deletions.push_back({.serial = run.serial, .id = run.id, .only_plans = !is_obsolete(run)});
    plans -= run.plans;
  }
  return deletions;
}

void refuse_if_crowded(std::span<const KeptRun> runs) {
  std::uint64_t plans = 0;
  std::vector<std::string> names;
  for (const KeptRun& run : runs) {
    if (may_leave_the_store(run) || run.plans == 0) continue;
    // The latest may still be on air, and would outgrow every copy.
    plans += run.plans - (&run == &runs.back() ? run.copied_plans : 0);
    names.push_back(fmt::format("{:016x} ({})", run.id, counted(run.plans, "plan")));
  }
  if (plans <= kMostEarlierPlans) return;
  throw MachineFailure(fmt::format(
      "the cluster keeps at most {} of runs that nobody has collected, and has {}. Fetch them "
      "first, with `layercast report DIR --cluster CLUSTER --run ID`",
      counted(kMostEarlierPlans, "plan"), fmt::join(names, ", ")));
}

namespace {

// The expired runs of which the store has plans and no key, so that their serials are unknown.
std::vector<Deletion> strays(StoreClient& store, std::span<const KeptRun> listed, Duration limit) {
  const std::vector<RunId> old = expired(store.whole_runs(limit));
  if (old.empty()) return {};
  std::set<RunId> unlisted(old.begin(), old.end());
  for (const KeptRun& run : listed) unlisted.erase(run.id);
  for (const Deletion& deletion : store.deletions(limit)) unlisted.erase(deletion.id);
  std::vector<Deletion> runs;
  for (const RunId id : unlisted) {
    if (store.count_plans(id, limit) > 0) runs.push_back({.id = id});
  }
  return runs;
}

}  // namespace

std::uint64_t begin_run(StoreClient& store, const RunSettings& settings, Duration limit,
                        std::uint64_t known_serial, std::optional<std::uint64_t> last) {
  refuse_if_crowded(store.runs(limit));
  const std::uint64_t serial = store.begin_run(settings, limit, known_serial, last).serial;
  try {
    // Only now can the earlier runs gain no more plans.
    std::vector<KeptRun> earlier = store.runs(limit);
    std::erase_if(earlier, [&](const KeptRun& run) { return run.id == settings.id; });
    store.erase(spent(earlier), limit);
    store.erase(strays(store, earlier, limit), limit);
  } catch (const MachineFailure&) {
    // The run has begun all the same, and the next one deletes what is left.
  }
  return serial;
}

}  // namespace layercast::inline control
