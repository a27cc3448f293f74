// Keeps a tower `plan_ahead` segments ahead of the air. A plan can be found here only after the
// store has confirmed it and the tower's own disk holds it. The store and the disk each have a
// thread, so that neither holds up the other or the air. Plans that are due together share a
// transaction, so a distant store delays them without limiting their rate. A tower that has fallen
// behind skips to the first segment that it can still air.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/feed/protocol/known_run.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"
#include "cluster/store/store_client.h"
#include "cluster/tower/pace.h"
#include "cluster/tower/plans/plan_cache.h"
#include "cluster/tower/plans/proposer.h"

namespace layercast::inline tower {

class PlanSupply {
 public:
  // `gained` is called when more plans can be found.
  PlanSupply(const NodeContext& context, const TowerOptions& options, KnownRun& run,
             std::function<void()> gained);

  // Offers the run that the disk knows, and takes up its plans. Call it once, before all else.
  void restore();

  void begin_run() { progress_ = {}; }

  // As in StoreClient.
  void set_round_trip(Duration round_trip) { store_.set_round_trip(round_trip); }

  // Starts whatever work is due. Call it at every beat.
  void advance();

  // Null if the segment must stay off air, at least for now.
  const Plan* find(std::uint32_t segment) const;

  // No restart can bring back the run before this one.
  bool is_on_disk() const { return progress_.is_on_disk; }

  // It has once been as far ahead as it should be.
  bool stocked() const { return progress_.stocked; }
  // Why a plan could not be made or kept. Empty if nothing is wrong.
  std::string obstacle() const;
  // Why a segment's plan cannot be found, in words that follow the tower's name. Empty if the
  // cause is not here.
  std::string why_missing(std::uint32_t segment) const;

 private:
  enum Stage { kPlanning, kStoring };

  struct Progress {
    std::map<std::uint32_t, Plan> synced;
    std::vector<Plan> unsynced;
    RangeSet settled;    // The segments that the store has confirmed, or that can have no plan.
    RangeSet refused;    // The latter.
    RangeSet bad_files;  // Those of them that are tried again, since a file may be put right.
    Pace pace;
    // On each stage, since it last caught up.
    std::array<Duration, 2> spent{};
    // Where it last skipped to, and because of which stage.
    std::uint32_t skipped_below = 0;
    std::optional<Stage> skipped_for;
    bool stocked = false;
    bool is_on_disk = false;
    std::string plan_trouble;
    std::string disk_trouble;
  };
  struct Commit;
  struct Round;

  void review(std::uint32_t oldest);
  void ask_generation();
  void hear_generation(std::uint64_t generation);
  // A confirmed plan, whether or not the disk has it yet.
  const Plan* held(std::uint32_t segment) const;
  // The segments to settle, in order. `time` is the run time, or 0 while that is unknown.
  RangeSet due(std::uint32_t first, Duration time) const;
  // Which holds it up more. Nothing if it is not held up.
  std::optional<Stage> slower_stage() const;
  // As many of the first as one transaction takes.
  void commit(const RangeSet& segments);
  // These two run on the store's worker.
  void propose(const RunSettings& settings, Round& round);
  void store(std::uint64_t serial, Round& round);
  void start(Stage stage, std::function<void()> job, std::function<void()> then);
  void take(const Round& round);
  void take(const Commit& commit);
  void sync(std::uint32_t oldest);
  void take(const std::vector<Plan>& written, const std::string& trouble);

  KnownRun& run_;
  std::function<void()> gained_;
  Counter& committed_;
  Counter& unreachable_;
  Counter& unplanned_;
  Counter& conflicts_;
  Counter& sync_failures_;
  Progress progress_;

  std::optional<Stage> stage_;  // Of the commit that is under way.
  Instant stage_began_;
  Duration last_storing_{};
  bool syncing_ = false;
  // After a failure, neither is tried again before its instant.
  Instant next_commit_;
  Instant next_sync_;

  Instant next_review_;
  std::uint64_t generation_ = 0;  // The store's, in which `settled` holds.
  Instant generation_heard_at_;
  bool asking_generation_ = false;

  // These belong to the worker after them.
  Proposer proposer_;
  StoreClient store_;
  Worker store_worker_;
  PlanCache cache_;
  Worker disk_worker_;
};

}  // namespace layercast::inline tower
