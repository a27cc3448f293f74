#include "cluster/tower/tower.h"

#include <algorithm>

#include "cluster/feed/feed_server.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/tower/plans/plan_supply.h"
#include "cluster/tower/run_watcher.h"
#include "cluster/tower/time_links.h"
#include "cluster/tower/transmitter.h"

namespace layercast::inline tower {
namespace {

// store -> PlanSupply -> Transmitter -> FeedServer -> hosts
class Tower : public Role {
 public:
  Tower(const NodeContext& context, const TowerOptions& options)
      : loop_(context.loop),
        run_(context.metrics,
             {.run_began = [this] { begin_run(); }, .time_learnt = [this] { wake(); }}),
        server_(context, run_),
        time_links_(context, run_),
        plans_(context, options, run_, [this] { wake(); }),
        transmitter_(
            context, run_, server_, [this](std::uint32_t segment) { return plans_.find(segment); },
            [this] { wake(); }),
        watcher_(context, run_) {
    server_.set_supply(Supply::kDirect);
    plans_.restore();
    wake();
  }

  RoleStatus status() const override {
    const std::string obstacle = plans_.obstacle();
    return {.run = run_.id(),
            .ready = plans_.stocked() && transmitter_.primed(),
            .obstacle = obstacle.empty() ? transmitter_.obstacle() : obstacle};
  }

 private:
  void begin_run() {
    server_.begin_run();
    plans_.begin_run();
    transmitter_.begin_run();
    wake();
  }

  void wake() { step_after(Duration::zero()); }

  void step_after(Duration delay) {
    timer_ = loop_.after(delay, [this] { step(); });
  }

  void step() {
    run_.hold_over(BootClock::now());
    const std::optional<Duration> next_bundle = transmitter_.advance();
    plans_.advance();
    const Instant now = BootClock::now();
    time_links_.tend(now);
    server_.beat(now);
    step_after(std::min(run_.beat(now), next_bundle.value_or(Duration::max())));
  }

  Loop& loop_;
  KnownRun run_;
  FeedServer server_;
  TimeLinks time_links_;
  PlanSupply plans_;
  Transmitter transmitter_;
  RunWatcher watcher_;
  Subscription timer_;
};

}  // namespace

std::unique_ptr<Role> start_tower(const NodeContext& context, const TowerOptions& options) {
  return std::make_unique<Tower>(context, options);
}

}  // namespace layercast::inline tower
