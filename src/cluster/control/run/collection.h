#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "cluster/collector/mirror.h"
#include "cluster/control/stop_request.h"
#include "cluster/net/worker.h"
#include "cluster/store/ledger_watch.h"
#include "cluster/store/store_client.h"
#include "core/base/progress.h"
#include "results/storage/run_directory.h"

namespace layercast::inline control {

// How much of a run its directory has.
struct Copy {
  // All that two collectors held, at some moment of the copying.
  bool all_reports = false;
  // All that the three held at its end, and each report is on two of them.
  bool of_all_collectors = false;
  // No host owes a report.
  bool whole = false;
  // A collector has some of it.
  bool offered = false;
  std::uint64_t plans = 0;
  // To the store, for whoever asks it next. 0 if the copy was made before that was known.
  Duration round_trip{};
};

// Copies a run's reports from the collectors, and its plans from the store, into its directory.
class Collection {
 public:
  // Whether every node is up and reaches every other. Between machines, the operator cannot tell.
  using AllWell = std::function<bool()>;
  static bool cannot_tell() { return false; }

  Collection(Loop& loop, Network& network, const ClusterDirectory& cluster, RunDirectory& run);

  // Runs the loop until every report is in and acknowledged, or until `limit` after they are `due`.
  // It goes on for as long as it is copying what the collectors have held all along. Reports that
  // stay away although all is well went with a disk, and are given up sooner. So are
  // those of hosts that others prove gone. Throws MachineFailure
  // if the directory cannot take them. After a stop it only copies plans, and briefly.
  Copy finish(Instant due, Duration limit, const StopRequest& stop, const Progress& progress,
              const AllWell& all_well = cannot_tell);
  void leave_out(Mirror::Filter unwanted) { unwanted_ = std::move(unwanted); }
  // See Wait::if_cut_short.
  void if_cut_short(std::function<Duration()> limit) { if_cut_short_ = std::move(limit); }
  // Shortens the wait of a finish() that is under way.
  void wait_at_most(Duration more) { end_ = std::min(end_, BootClock::now() + more); }

 private:
  // See RunDirectory::begin_copy().
  void note_arrival();
  // Starts a round over all that is lacking, unless one is under way.
  void copy_plans();
  void verify_plans();
  void copy_page(std::uint64_t first_segment);
  Copy await_reports(Instant due, const StopRequest& stop, const Progress& progress,
                     const AllWell& all_well);
  bool has_last_records_of_towers() const;
  void await_plans(const StopRequest& stop);
  // Of the plans that the store left undecided, it keeps those that hosts heard.
  void settle_rivals();

  Loop& loop_;
  RunDirectory& run_;
  Mirror::Filter unwanted_;
  // A local run's directory holds the collectors' own files, so it never lacks what they have.
  bool needs_mark_ = !exists(run_.node_directory(Node{RoleKind::kCollector}.name()));
  // At some time since the last report came, it had all that was on offer.
  bool is_settled_ = false;
  Mirror mirror_;
  LedgerWatch ledgers_;
  StoreClient store_;           // The worker's alone.
  bool plans_damaged_ = false;  // So is this.
  std::vector<Plan> rivals_;    // And this.
  RangeSet uncopied_;           // The segments whose plans the directory lacks.
  bool copying_ = false;
  bool store_answered_ = false;  // All through the last round.
  Instant end_;                  // Of the wait.
  std::function<Duration()> if_cut_short_;
  Worker worker_;
  Subscription beat_;
};

struct Wait {
  Duration limit{};
  // Gives a shorter one. It is called once, if a tower's report shows that the run ended early.
  std::function<Duration()> if_cut_short;
};

// Brings a run's directory up to date with the cluster.
Copy fetch(RunDirectory& run, const ClusterDirectory& cluster, const Wait& wait,
           const Progress& progress);

// Syncs the directory and reads it back. If it has all that the cluster holds of the run, it tells
// the cluster, which may let the run go as kept_runs.h says. Otherwise it tells the user.
void declare_collected(const RunDirectory& run, const Copy& copy, const ClusterDirectory& cluster,
                       const std::function<void(const std::string& news)>& announce);

}  // namespace layercast::inline control
