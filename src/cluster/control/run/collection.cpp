#include "cluster/control/run/collection.h"

#include <fmt/core.h>

#include <set>

#include "cluster/collector/retention.h"
#include "os/machine.h"
#include "results/outcomes/gaps.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPlanBeat = 5s;
constexpr Duration kStoreAttempt = 1s;
constexpr Duration kDeclaring = 3s;
constexpr Duration kPoll = 20ms;
constexpr Duration kUsualWait = 1s;
// Several rounds of the collectors' reconciling.
constexpr Duration kWaitInVain = 15s;

}  // namespace

Collection::Collection(Loop& loop, Network& network, const ClusterDirectory& cluster,
                       RunDirectory& run)
    : loop_(loop),
      run_(run),
      mirror_(loop, network, cluster.layout(), run.settings().id, run.outcomes_file()),
      store_(cluster.layout(), cluster.keys_of(kOperator)),
      uncopied_({0, run.settings().scenario.segments}),
      worker_(loop),
      beat_(loop.every(kPlanBeat, [this] { copy_plans(); })) {
  copy_plans();
}

void Collection::copy_plans() {
  if (!std::exchange(copying_, true)) copy_page(0);
}

// A segment that no tower could air has no plan, and stays a gap that each round steps over.
void Collection::copy_page(std::uint64_t first_segment) {
  const RangeSet rest = uncopied_.without(RangeSet({0, first_segment}));
  if (rest.empty()) {
    copying_ = false;
    store_answered_ = true;
    return;
  }
  const Range wanted = rest.ranges().front();
  const auto copied = std::make_shared<std::optional<RangeSet>>();
  const auto copy = [this, wanted, copied] {
    try {
      const PlanPage page = store_.plans(run_.settings().id, wanted, kStoreAttempt);
      run_.add_plans(page.plans);
      *copied = page.segments;
    } catch (const StoreUnreachable&) {  // The next round tries again.
    }
  };
  worker_.submit(copy, [this, wanted, copied] {
    if (!*copied) {
      copying_ = store_answered_ = false;
      return;
    }
    const RangeSet& segments = **copied;
    uncopied_ = uncopied_.without(segments);
    copy_page(segments.empty() ? wanted.end : segments.ranges().back().end);
  });
}

Copy Collection::finish(Instant due, Duration limit, const StopRequest& stop,
                        const Progress& progress, const AllWell& all_well) {
  const Instant end = due + limit;
  Copy copy = await_reports(due, end, stop, progress, all_well);
  if (!mirror_.trouble().empty()) throw MachineFailure(mirror_.trouble());
  await_plans(end, stop);
  copy.plans = run_.settings().scenario.segments - uncopied_.count();
  return stop.made() ? Copy() : copy;
}

Copy Collection::await_reports(Instant due, Instant end, const StopRequest& stop,
                               const Progress& progress, const AllWell& all_well) {
  constexpr std::string_view kTask = "Hosts that have reported";
  const std::uint32_t hosts = run_.settings().hosts;
  Instant last_hope = due;
  Instant last_news = BootClock::now();
  std::optional<ReportStore> reports;
  std::map<std::uint32_t, RangeSet> owed;
  Copy copy;
  while (!loop_.run_until([&] { return stop.made(); }, kPoll) && BootClock::now() < end) {
    if (!mirror_.is_open()) continue;
    if (!reports) reports.emplace(run_.outcomes_file(), ReportStore::Access::kReadOnly);
    const auto before = std::exchange(owed, unreported_segments(*reports, run_.settings()));
    const bool has_all = mirror_.has_all();
    const bool acknowledged = has_all && mirror_.all_acknowledged();
    const Instant now = BootClock::now();
    if (owed != before || !all_well()) last_hope = std::max(due, now);
    if (owed != before) last_news = now;
    if (mirror_.is_catching_up()) end = std::max(end, last_news + kLinkTimeout);
    copy = {.all_reports = copy.all_reports || has_all, .whole = acknowledged && owed.empty()};
    if (copy.whole && (has_last_records_of_towers() || now - last_news > kLinkTimeout)) break;
    if (acknowledged && now - last_hope > kWaitInVain) break;
    if (now - due > kUsualWait) progress(kTask, hosts - owed.size(), hosts);
  }
  progress(kTask, hosts, hosts);
  return copy;
}

// Towers' records are evidence for absences. A tower that lives sends them as soon as a host would.
bool Collection::has_last_records_of_towers() const {
  std::set<std::uint32_t> towers;
  for (const auto& [writer, segments] : mirror_.holdings()) {
    if (writer.first >= kFirstTowerWriter &&
        segments.contains(run_.settings().scenario.segments - 1)) {
      towers.insert(writer.first);
    }
  }
  return towers.size() == kTowers;
}

// Some plans may never come, so one fresh round that the store answers is enough.
void Collection::await_plans(Instant end, const StopRequest& stop) {
  const auto settle = [&] {
    while (copying_ && !stop.made()) loop_.run_until([&] { return !copying_; }, kPoll);
    return !stop.made() && !uncopied_.empty();
  };
  beat_.reset();
  if (!settle()) return;
  do {
    copy_plans();
  } while (settle() && !store_answered_ && BootClock::now() < end);
}

Copy fetch(RunDirectory& run, const ClusterDirectory& cluster, Duration limit,
           const Progress& progress) {
  allow_links_to(cluster.layout().nodes.size());
  Loop loop;
  const StopRequest stop(loop);
  Network network(loop, cluster.keys_of(kOperator));
  return Collection(loop, network, cluster, run).finish(BootClock::now(), limit, stop, progress);
}

void declare_collected(const RunDirectory& run, const Copy& copy, const ClusterDirectory& cluster,
                       const std::function<void(const std::string& news)>& announce) {
  const RunId id = run.settings().id;
  const auto leave = [&](const char* because) {
    announce(fmt::format("The cluster keeps run {:016x} for `report --cluster`, since {}.", id,
                         because));
  };
  if (!copy.all_reports) return leave("the collectors may hold more of it");
  sync_file_system(run.path());
  try {
    StoreClient store(cluster.layout(), cluster.keys_of(kOperator));
    for (const KeptRun& stored : store.runs(kDeclaring)) {
      if (stored.id != id) continue;
      if (stored.plans > copy.plans) return leave("the store holds more of its plans");
      store.note_collected(stored, kDeclaring);
    }
  } catch (const StoreUnreachable&) {
    return leave("the store does not answer");
  }
  if (!copy.whole) return;
  Loop loop;
  Network network(loop, cluster.keys_of(kOperator));
  announce_collected(loop, network, cluster.layout(), id, kUsualWait);
}

}  // namespace layercast::inline control
