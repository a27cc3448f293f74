#include "cluster/control/run/listing.h"

#include <algorithm>
#include <limits>

#include "cluster/collector/catalogue.h"
#include "cluster/control/run/kept_runs.h"

namespace layercast::inline control {

Listing::Listing(const ClusterDirectory& cluster, Duration limit)
    : store_(cluster.layout(), cluster.keys_of(kOperator)),
      limit_(limit),
      runs_(store_.runs(limit)) {
  Loop loop;
  Network network(loop, cluster.keys_of(kOperator));
  const Duration patience = std::min(limit, kLinkTimeout);
  const Instant given_up = BootClock::now() + patience;
  // A store that was restored from a backup has forgotten what it let the collectors erase.
  const std::set<RunId> erased = ask_expired(loop, network, cluster.layout(), patience);
  const bool collectors_answer = BootClock::now() < given_up;
  std::set<RunId> known = erased;
  for (KeptRun& run : runs_) {
    if (erased.contains(run.id)) run.whole_since = kWholeRunsKept;
    known.insert(run.id);
  }
  for (const Deletion& deletion : store_.deletions(limit)) known.insert(deletion.id);
  lost_ = ask_catalogue(loop, network, cluster.layout(), known,
                        collectors_answer ? limit : kLinkTimeout / 6);
  if (!lost_.empty()) add_lost_runs();
  runs_ = fetchable(std::move(runs_));
}

void Listing::add_lost_runs() {
  // It is later than any that the store lacks, whatever the operators' clocks said.
  const std::uint64_t begun =
      store_.news_for(std::numeric_limits<std::uint64_t>::max(), limit_).begun;
  const std::vector<WholeRun> whole = store_.whole_runs(limit_);
  for (const auto& [id, settings] : lost_) {
    const std::optional<std::size_t> since = whole_since(id, whole);
    runs_.push_back({.id = id,
                     .serial = settings.serial,
                     .plans = store_.count_plans(id, limit_),
                     .collected = since.has_value(),
                     .whole_since = since});
  }
  std::ranges::stable_sort(
      runs_, {}, [&](const KeptRun& run) { return std::pair(run.serial == begun, run.serial); });
}

std::optional<RunSettings> Listing::settings_of(const KeptRun& run) {
  return is_lost_by_the_store(run) ? lost_.at(run.id) : store_.settings_of(run, limit_);
}

}  // namespace layercast::inline control
