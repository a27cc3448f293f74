#include "cluster/control/run/collection.h"

#include <fmt/core.h>

#include <limits>
#include <set>

#include "cluster/collector/retention.h"
#include "cluster/collector/salvage.h"
#include "cluster/control/run/duty_cycle.h"
#include "cluster/control/run/kept_runs.h"
#include "cluster/control/run/replanning.h"
#include "os/machine.h"
#include "results/evidence/gaps.h"
#include "results/evidence/host_clocks.h"
#include "results/evidence/lost_hosts.h"
#include "results/evidence/run_end.h"

namespace layercast::inline control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPlanBeat = 5s;
constexpr Duration kStoreAttempt = 1s;
constexpr Duration kDeclaring = 3s;
constexpr Duration kLastRound = 2s;
constexpr Duration kPoll = 20ms;
constexpr Duration kUsualWait = 1s;
// After a cut, a host's other links may be slower to open than those to the collectors.
constexpr Duration kWaitForReadings = 2 * kLinkTimeout;
// A host that others prove gone may only be restarting, and its own word leaves less in doubt.
constexpr Duration kWaitForTheLost = 2 * kLinkTimeout;
// Several rounds of the collectors' reconciling.
constexpr Duration kWaitInVain = 15s;

// How long to wait for reports. Past the end it still lets the collectors answer once, also when
// this process has stood still, and goes on while what they held by then is arriving.
class Patience {
 public:
  Patience(Mirror& mirror, const Instant& end) : mirror_(mirror), end_(end) {}

  // To be asked several times a second.
  bool has_run_out() {
    const Instant now = BootClock::now();
    const bool stood_still = now - std::exchange(asked_at_, now) > kUsualWait;
    const bool is_opening = !mirror_.is_open() && mirror_.trouble().empty();
    if (stood_still || is_opening) listening_since_ = now;
    if (now < end_) return false;
    if (!std::exchange(overtime_, true)) mirror_.await_all_offered();
    // What the disk refuses is sent again and again.
    if (mirror_.is_catching_up() && mirror_.trouble().empty()) listening_since_ = now;
    const Duration listened = now - listening_since_;
    return listened > (mirror_.has_all_of_three() ? kUsualWait : kLinkTimeout);
  }

 private:
  Mirror& mirror_;
  const Instant& end_;
  Instant asked_at_ = BootClock::now();
  Instant listening_since_ = asked_at_;
  bool overtime_ = false;
};

// What a directory's files are found to hold when every report and plan in them is read.
struct ReadBack {
  std::set<std::uint32_t> hosts_owing;
  bool has_a_towers_last_word = false;
  bool reaches_the_end = false;
};

RunEnd end_in(const ReportStore& reports, const RunSettings& settings) {
  return {settings.scenario, reports.holdings(settings.id), incarnations_in(reports, settings.id)};
}

ReadBack read_reports(const RunDirectory& run) {
  const ReportStore reports(run.outcomes_file(), ReportStore::Access::kReadOnly);
  ReadBack found{.hosts_owing = hosts_that_owe(reports, run.settings()),
                 .has_a_towers_last_word = has_last_word_of_a_tower(reports, run.settings())};
  for (const auto& [writer, segments] : reports.holdings(run.settings().id)) {
    found.reaches_the_end |=
        writer.first < kFirstTowerWriter && segments.contains(run.settings().scenario.segments - 1);
  }
  // No host may be left to report the last segment.
  found.reaches_the_end |= found.hosts_owing.empty() && found.has_a_towers_last_word;
  if (const RunEnd end = end_in(reports, run.settings()); end.is_early()) {
    found.reaches_the_end = found.has_a_towers_last_word = true;
    for (const auto& [host, segments] : unreported_segments(reports, run.settings())) {
      if (segments.shared_with(end.due_from(host)).empty()) found.hosts_owing.erase(host);
    }
  }
  return found;
}

std::optional<ReadBack> read_back(const RunDirectory& run) {
  if (!run.verified_plans() || !run.has_sound_outcomes()) return std::nullopt;
  return read_reports(run);
}

// A host that others prove lost may still owe, but had given the collectors no more.
bool lacks_nothing(const RunDirectory& run) {
  const ReadBack found = read_reports(run);
  const ReportStore reports(run.outcomes_file(), ReportStore::Access::kReadOnly);
  const std::set<std::uint32_t> written_off = run.written_off();
  const auto may_have_given_more = [&](std::uint32_t host) {
    return found.hosts_owing.contains(host) && !written_off.contains(host);
  };
  return found.reaches_the_end && found.has_a_towers_last_word &&
         std::ranges::none_of(hosts_awaited(reports, run.settings()), may_have_given_more);
}

// See kEveryHost.
bool says_that_collectors_forgot(const Report& report) {
  if (report.key.segment < kFirstMark || flaw_in(report)) return false;
  return tells_of_forgetting(std::get<Incarnation>(unseal(report)));
}

// For a run that is not among the store's `runs`: another has begun since.
bool is_lost_run_over(StoreClient& store, std::span<const KeptRun> runs) {
  const RunNews news = store.news_for(std::numeric_limits<std::uint64_t>::max(), kDeclaring);
  return !runs.empty() && runs.back().serial == news.begun;
}

void let_collectors_forget(std::span<const RunId> runs, const ClusterDirectory& cluster) {
  if (runs.empty()) return;
  Loop loop;
  Network network(loop, cluster.keys_of(kOperator));
  announce_expired(loop, network, cluster.layout(), runs, kUsualWait);
}

std::string kept_since(const RunDirectory& run, std::string_view reason) {
  return fmt::format("The cluster keeps run {:016x} for `report --cluster`, since {}.",
                     run.settings().id, reason);
}

// Returns what the user should know, which is nothing if the run is collected.
std::optional<std::string> note_copy(const RunDirectory& run, const Copy& copy,
                                     const ClusterDirectory& cluster) {
  constexpr const char* kMoreReports = "the collectors may hold more of it";
  if (!copy.all_reports) return kept_since(run, kMoreReports);
  sync_file_system(run.path());
  const std::optional<ReadBack> found = read_back(run);
  if (!found) return kept_since(run, run.path().string() + " is damaged");

  const RunId id = run.settings().id;
  StoreClient store(cluster.layout(), cluster.keys_of(kOperator));
  store.set_round_trip(copy.round_trip);
  const std::vector<KeptRun> runs = store.runs(kDeclaring);
  const auto stored = std::ranges::find(runs, id, &KeptRun::id);
  const bool is_stored = stored != runs.end();
  if (is_stored && stored->plans > copy.plans) {
    KeptRun part = *stored;
    part.plans = copy.plans;
    store.note_copied(part, kDeclaring);
    return kept_since(run, "the store holds more of its plans");
  }

  // A store that merely lacks the run may get it back from a disk, with plans and still on air.
  const bool is_deleted =
      !is_stored && std::ranges::count(store.deletions(kDeclaring), id, &Deletion::id) > 0;
  // One that no collector has either is not this cluster's, and must not push its runs out.
  const bool has_plans =
      is_stored || is_deleted || (copy.offered && copy.plans >= store.count_plans(id, kDeclaring));
  const bool is_over = found->reaches_the_end || is_deleted ||
                       (is_stored ? id != runs.back().id : is_lost_run_over(store, runs));
  const bool has_all = is_over && copy.of_all_collectors;
  // A write-off also gives up the towers' last records.
  const std::set<std::uint32_t> written_off = run.written_off();
  const bool is_given_up =
      has_all && !written_off.empty() && std::ranges::includes(written_off, found->hosts_owing);
  const bool is_whole =
      found->hosts_owing.empty() && (copy.whole || (has_all && found->has_a_towers_last_word));
  if (has_plans && (is_whole || is_given_up)) {
    if (is_stored) store.note_collected(*stored, kDeclaring);
    store.note_whole(id, kDeclaring);
    let_collectors_forget(expired(store.whole_runs(kDeclaring)), cluster);
  } else if (!is_stored) {
    if (copy.offered && !is_deleted) return kept_since(run, "this copy is not whole");
    return fmt::format("The store of this cluster has no run {:016x}; --list shows its runs.", id);
  } else if (has_all) {
    store.note_collected(*stored, kDeclaring);
  } else if (!stored->collected && is_over) {
    store.note_plans_saved(*stored, kDeclaring);
    return fmt::format("{} Keep {}: the store may drop the run's plans to make room.",
                       kept_since(run, kMoreReports), run.path().string());
  } else if (!stored->collected) {
    store.note_copied(*stored, kDeclaring);
    return kept_since(run, "it may still be on air");
  }
  return std::nullopt;
}

}  // namespace

Collection::Collection(Loop& loop, Network& network, const ClusterDirectory& cluster,
                       RunDirectory& run)
    : loop_(loop),
      run_(run),
      mirror_(loop, network, cluster.layout(), run.settings().id, run.outcomes_file()),
      ledgers_(loop, network, cluster.layout()),
      store_(cluster.layout(), cluster.keys_of(kOperator)),
      uncopied_({0, run.settings().scenario.segments}),
      worker_(loop),
      beat_(loop.every(kPlanBeat, [this] { copy_plans(); })) {
  mirror_.leave_out([this](const Report& report) {
    if (unwanted_ && unwanted_(report)) return true;
    note_arrival();
    return false;
  });
  verify_plans();
}

void Collection::note_arrival() {
  is_settled_ = false;
  // Each time, since another fetch into this directory removes the mark as it ends.
  if (!needs_mark_ || run_.is_partly_copied()) return;
  run_.refuse_if_gone();
  run_.begin_copy();
}

void Collection::verify_plans() {
  copying_ = true;
  const auto held = std::make_shared<RangeSet>();
  const auto verify = [this, held] {
    const std::optional<RangeSet> sound = run_.verified_plans();
    plans_damaged_ = !sound;
    *held = sound.value_or(RangeSet());
  };
  worker_.submit(verify, [this, held] {
    uncopied_ = uncopied_.without(*held);
    copy_page(0);
  });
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
  store_.set_round_trip(ledgers_.round_trip());
  const Range wanted = rest.ranges().front();
  const auto copied = std::make_shared<std::optional<RangeSet>>();
  const auto copy = [this, wanted, copied] {
    try {
      const PlanPage page = store_.plans(run_.settings().id, wanted, kStoreAttempt);
      // A damaged file stays as it is, and says so, unless the store has something better.
      if (!page.plans.empty()) {
        if (std::exchange(plans_damaged_, false)) {
          run_.refuse_if_gone();
          run_.salvage_plans();
        }
        run_.add_plans(page.plans);
      }
      rivals_.insert(rivals_.end(), page.rivals.begin(), page.rivals.end());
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
  run_.refuse_if_gone();
  end_ = due + limit;
  Copy copy = await_reports(due, stop, progress, all_well);
  if (!mirror_.trouble().empty()) throw MachineFailure(mirror_.trouble());
  await_plans(stop);
  // More may have begun to arrive meanwhile.
  const auto has_ended = [this] { return is_settled_ || mirror_.has_all_on_offer(); };
  if (run_.is_partly_copied() && loop_.run_until(has_ended, stop.made() ? kPoll : kUsualWait)) {
    run_.end_copy();
  }
  needs_mark_ = false;  // Nobody would remove it again.
  if (!copying_ && !plans_damaged_ && mirror_.is_open()) settle_rivals();
  copy.plans = run_.settings().scenario.segments - uncopied_.count();
  copy.round_trip = ledgers_.round_trip();
  return stop.made() ? Copy() : copy;
}

Copy Collection::await_reports(Instant due, const StopRequest& stop, const Progress& progress,
                               const AllWell& all_well) {
  constexpr std::string_view kTask = "Waiting for up to --wait. Hosts that have reported";
  const std::uint32_t hosts = run_.settings().hosts;
  Instant last_hope = due;
  Instant last_news = BootClock::now();
  std::optional<ReportStore> reports;
  std::map<std::uint32_t, RangeSet> owed;
  Copy copy;
  Patience patience(mirror_, end_);
  Instant next_inquiry = due + kWaitForTheLost;
  // A look reads all the hosts' records, and meanwhile no report arrives.
  DutyCycle looks;
  while (!loop_.run_until([&] { return stop.made(); }, kPoll)) {
    const bool is_last_look = patience.has_run_out();
    if (!mirror_.is_open()) {
      reports.reset();
      if (is_last_look) break;
      continue;
    }
    is_settled_ = is_settled_ || mirror_.has_all_on_offer();
    const Instant began = BootClock::now();
    if (!is_last_look && !looks.is_due(began)) continue;
    if (!reports) reports.emplace(run_.outcomes_file(), ReportStore::Access::kReadOnly);
    const auto before = std::exchange(owed, unreported_segments(*reports, run_.settings()));
    if (if_cut_short_ && end_in(*reports, run_.settings()).is_early()) {
      wait_at_most(std::exchange(if_cut_short_, nullptr)());
    }
    const bool has_all = mirror_.has_all();
    const bool acknowledged = has_all && mirror_.all_acknowledged();
    const Instant now = BootClock::now();
    if (owed != before || !all_well()) last_hope = std::max(due, now);
    if (owed != before) last_news = now;
    copy = {.all_reports = copy.all_reports || has_all,
            .of_all_collectors = acknowledged && mirror_.has_all_of_three(),
            .whole =
                acknowledged && owed.empty() && has_last_word_of_a_tower(*reports, run_.settings()),
            .offered = copy.offered || mirror_.is_offered()};
    if (is_last_look) break;
    const auto awaits_evidence = [&] {
      const Duration waited = now - last_news;
      return (waited <= kLinkTimeout && (!has_last_records_of_towers() ||
                                         awaits_stand_ins(mirror_.holdings(), run_.settings()))) ||
             (waited <= kWaitForReadings && awaits_clock_readings(*reports, run_.settings()));
    };
    if (copy.whole && !awaits_evidence()) break;
    if (acknowledged && !owed.empty() && now >= next_inquiry) {
      if (has_last_word_of_a_tower(*reports, run_.settings()) && !awaits_evidence() &&
          hosts_awaited(*reports, run_.settings()).empty()) {
        break;
      }
      next_inquiry = BootClock::now() + kUsualWait;
    }
    if (acknowledged && now - last_hope > kWaitInVain) break;
    if (now - due > kUsualWait) progress(kTask, hosts - owed.size(), hosts);
    looks.note_job(began, BootClock::now());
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

// Some plans may never come, so one fresh round that the store answers is enough. A local run's
// store ends with it, so that round is made after a stop too.
void Collection::await_plans(const StopRequest& stop) {
  Instant cut_off = Instant::max();
  const auto settle = [&] {
    while (copying_ && BootClock::now() < cut_off) {
      if (stop.made()) cut_off = std::min(cut_off, BootClock::now() + kLastRound);
      loop_.run_until([&] { return !copying_; }, kPoll);
    }
    return !copying_ && !uncopied_.empty();
  };
  beat_.reset();
  for (bool again = settle(); again;) {
    const std::uint64_t lacking = uncopied_.count();
    copy_plans();
    again =
        settle() && !store_answered_ && (BootClock::now() < end_ || uncopied_.count() < lacking);
  }
  store_.cancel();
}

// Only a confirmed plan goes on air.
void Collection::settle_rivals() {
  for (const Plan& rival : rivals_) {
    const ReportStore reports(run_.outcomes_file(), ReportStore::Access::kReadOnly);
    const std::set<PlanDigest> heard = plans_heard(reports, run_.settings().id, rival.segment);
    if (heard == std::set{digest(rival)}) run_.add_plans({&rival, 1});
  }
}

Copy fetch(RunDirectory& run, const ClusterDirectory& cluster, const Wait& wait,
           const Progress& progress) {
  allow_links_to(cluster.layout().nodes.size());
  Loop loop;
  const StopRequest stop(loop);
  Network network(loop, cluster.keys_of(kOperator));
  const bool is_sound = exists(run.outcomes_file()) && run.has_sound_outcomes();
  // Mending drops what is damaged, and with it every sign of the damage.
  if (exists(run.outcomes_file()) && !is_sound &&
      !is_on_a_collector(loop, network, cluster.layout(), run.settings().id,
                         std::max(wait.limit, kLinkTimeout))) {
    return {};
  }
  const bool has_all = is_sound && lacks_nothing(run);
  Collection collection(loop, network, cluster, run);
  // What they have lost since, this directory has.
  if (has_all) collection.leave_out(says_that_collectors_forgot);
  collection.if_cut_short(wait.if_cut_short);
  return collection.finish(BootClock::now(), wait.limit, stop, progress);
}

void declare_collected(const RunDirectory& run, const Copy& copy, const ClusterDirectory& cluster,
                       const std::function<void(const std::string& news)>& announce) {
  run.refuse_if_gone();
  try {
    if (const std::optional<std::string> news = note_copy(run, copy, cluster)) announce(*news);
  } catch (const StoreUnreachable&) {
    announce(kept_since(run, "the store does not answer"));
  }
}

}  // namespace layercast::inline control
