#include "cluster/control/run/collection.h"

#include "cluster/collector/retention.h"
#include "os/machine.h"
#include "results/outcomes/gaps.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPlanBeat = 5s;
constexpr Duration kStoreAttempt = 1s;
constexpr Duration kPoll = 20ms;
constexpr Duration kUsualWait = 1s;
// Several rounds of the collectors' reconciling.
constexpr Duration kWaitInVain = 15s;

}  // namespace

Collection::Collection(Loop& loop, Network& network, const ClusterDirectory& cluster,
                       RunDirectory& run)
    : loop_(loop),
      network_(network),
      layout_(cluster.layout()),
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
      const std::vector<Plan> page = store_.plans(run_.settings().id, wanted, kStoreAttempt);
      run_.add_plans(page);
      copied->emplace();
      for (const Plan& plan : page) (*copied)->add(Range::only(plan.segment));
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

void Collection::finish(Instant due, Duration limit, const StopRequest& stop,
                        const Progress& progress, const AllWell& all_well) {
  const Instant end = due + limit;
  const bool whole = await_reports(due, end, stop, progress, all_well);
  if (!mirror_.trouble().empty()) throw MachineFailure(mirror_.trouble());
  if (whole) announce_collected(loop_, network_, layout_, run_.settings().id, kUsualWait);
  await_plans(end, stop);
}

bool Collection::await_reports(Instant due, Instant end, const StopRequest& stop,
                               const Progress& progress, const AllWell& all_well) {
  constexpr std::string_view kTask = "Hosts that have reported";
  const std::uint32_t hosts = run_.settings().hosts;
  Instant last_hope = due;
  std::optional<ReportStore> reports;  // The mirror may have yet to make the file.
  std::map<std::uint32_t, RangeSet> owed;
  bool whole = false;
  while (!loop_.run_until([&] { return stop.made(); }, kPoll) && BootClock::now() < end) {
    if (!reports) reports.emplace(run_.outcomes_file(), ReportStore::Access::kReadOnly);
    const auto before = std::exchange(owed, unreported_segments(*reports, run_.settings()));
    const bool acknowledged = mirror_.all_acknowledged();
    const Instant now = BootClock::now();
    if (owed != before || !all_well()) last_hope = std::max(due, now);
    whole = acknowledged && owed.empty();
    if (whole || (acknowledged && now - last_hope > kWaitInVain)) break;
    if (now - due > kUsualWait) progress(kTask, hosts - owed.size(), hosts);
  }
  progress(kTask, hosts, hosts);
  return whole;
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

void collect_late_reports(RunDirectory& run, const ClusterDirectory& cluster, Duration limit,
                          const Progress& progress) {
  allow_links_to(cluster.layout().nodes.size());
  Loop loop;
  const StopRequest stop(loop);
  Network network(loop, cluster.keys_of(kOperator));
  Collection(loop, network, cluster, run).finish(BootClock::now(), limit, stop, progress);
}

}  // namespace layercast::inline control
