#include "cluster/control/run/kept_runs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "core/scenario/wording.h"

namespace layercast::inline control {

bool has_expired(const KeptRun& run) { return run.whole_since >= kWholeRunsKept; }

std::vector<RunId> expired(std::vector<RunId> whole) {
  whole.resize(whole.size() - std::min(whole.size(), kWholeRunsKept));
  return whole;
}

std::vector<KeptRun> fetchable(std::vector<KeptRun> runs) {
  std::erase_if(runs, [](const KeptRun& run) { return run.collected && has_expired(run); });
  return runs;
}

std::vector<KeptRun> spent(std::vector<KeptRun> runs) {
  std::uint64_t plans = 0;
  for (const KeptRun& run : runs) plans += run.plans;
  std::erase_if(runs, [](const KeptRun& run) { return !run.collected; });
  std::ranges::stable_sort(runs, std::greater(), &KeptRun::whole_since);
  std::size_t count = 0;
  while (count < runs.size() && (plans > kMostEarlierPlans || has_expired(runs[count]))) {
    plans -= runs[count++].plans;
  }
  runs.resize(count);
  return runs;
}

void refuse_if_crowded(std::span<const KeptRun> runs) {
  std::uint64_t plans = 0;
  std::vector<std::string> names;
  for (const KeptRun& run : runs) {
    if (run.collected || run.plans == 0) continue;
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

std::uint64_t begin_run(StoreClient& store, const RunSettings& settings, Duration limit) {
  refuse_if_crowded(store.runs(limit));
  const std::uint64_t serial = store.begin_run(settings, limit).serial;
  try {
    // Only now can the earlier runs gain no more plans.
    std::vector<KeptRun> earlier = store.runs(limit);
    std::erase_if(earlier, [&](const KeptRun& run) { return run.id == settings.id; });
    store.erase(spent(std::move(earlier)), limit);
  } catch (const MachineFailure&) {
    // The run has begun all the same, and the next one deletes what is left.
  }
  return serial;
}

}  // namespace layercast::inline control
