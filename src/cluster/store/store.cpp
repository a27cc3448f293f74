#include "cluster/store/store.h"

#include <fmt/core.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "cluster/layout/authority.h"
#include "cluster/net/worker.h"
#include "cluster/store/etcd_process.h"
#include "cluster/store/fellows.h"
#include "cluster/store/membership.h"
#include "cluster/store/serial.h"
#include "os/programs.h"
#include "os/random_id.h"

namespace layercast::inline store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 50ms;
constexpr Duration kHealthCheckPeriod = 2s;

// Founders that start together each wait a second for the other to say that it is new.
constexpr Duration kFounderStagger = 50ms;

// How long etcd may fail to serve, with all members in touch, before it is replaced. It doubles
// each time, so that a slow machine gets there in the end.
constexpr Duration kFirstTolerance = 10s;

constexpr Duration kPauseAfterFailedStart = 500ms;
constexpr int kFailedStartsToReport = 3;

constexpr int kMostIdleBytes = 1 << 20;

class Store : public Role {
 public:
  explicit Store(const NodeContext& context) : context_(context) { begin_life(); }

  // An etcd directory takes 128 MB however little it holds, and the saved log does not.
  ~Store() override {
    etcd_.reset();
    worker_.reset();
    try {
      disk_.save_log();
    } catch (const std::exception& error) {
      spdlog::warn("leaving etcd's files for the next start: {}", error.what());
    }
  }

  RoleStatus status() const override { return {.ready = serving_, .obstacle = obstacle_}; }

 private:
  void begin_life() {
    etcd_.reset();
    set_serving(false);
    unwell_for_ = {};
    due_ = BootClock::now() + (failed_starts_ > 0 ? kPauseAfterFailedStart : Duration{});
    me_ = {.life = random_id()};
    const auto next = std::make_shared<Presence>(me_);
    ask(
        [this, next] {
          next->phase = Phase::kWaiting;
          next->saved = disk_.save_log();
          next->next_generation =
              serial_after(std::max(next->saved.generation, disk_.highest_generation()));
          return true;
        },
        [this, next](bool /*saved*/) { me_ = *next; });
    fellows_.announce(me_);
  }

  // Runs `request` on the worker, and `then` with its result if this life still lasts. A request
  // that etcd fails gives false. Until then the member takes no other step.
  void ask(std::function<bool()> request, std::function<void(bool)> then) {
    busy_ = true;
    const auto result = std::make_shared<bool>();
    worker_->submit(
        [result, request = std::move(request)] {
          try {
            *result = request();
          } catch (const EtcdFailure& failure) {
            spdlog::debug("{}", failure.what());
          }
          malloc_trim(0);  // Saving a log, or filling a generation, takes several copies of it.
        },
        [this, result, then = std::move(then), life = me_.life] {
          if (life != me_.life) return;
          busy_ = false;
          if (!*result) due_ = BootClock::now() + kTick / 2;
          then(*result);
          fellows_.announce(me_);
          step();
        });
  }

  void tick() {
    if (etcd_) etcd_->set_frozen(context_.network.is_cut());
    // Counted in ticks, so that a pause of this process is not held against etcd.
    const bool unwell = etcd_ && !serving_ && hears_all(fellows_.members());
    unwell_for_ = unwell ? unwell_for_ + kTick : Duration{};
    step();
  }

  void step() {
    if (const std::optional<std::string> reason = reason_to_start_over()) {
      spdlog::warn("starting over: {}", *reason);
      begin_life();
    }
    if (busy_ || context_.network.is_cut() || BootClock::now() < due_) return;
    if (me_.phase == Phase::kWaiting) {
      seek_generation();
    } else {
      tend_etcd();
    }
    fellows_.announce(me_);
  }

  std::optional<std::string> reason_to_start_over() {
    if (!etcd_) return std::nullopt;
    if (std::optional<std::string> ending = etcd_->ending()) {
      const bool failed_start = me_.phase != Phase::kVoting;
      if (failed_start && ++failed_starts_ >= kFailedStartsToReport) obstacle_ = *ending;
      return ending;
    }
    if (is_stranded(fellows_.members(), context_.self.index)) return "the quorum is lost for good";
    if (unwell_for_ <= tolerance_) return std::nullopt;
    tolerance_ *= 2;
    return fmt::format("etcd has not served for {:.0f} s", to_seconds(unwell_for_));
  }

  void seek_generation() {
    const Members& members = fellows_.members();
    me_.charter = charter_to_sign(members);
    fellows_.announce(me_);
    if (const auto agreed = charter_to_found(members, context_.self.index)) {
      found(*agreed);
    } else if (const auto running = charter_to_join(members, context_.self.index)) {
      join(*running);
    }
  }

  void found(const Charter& charter) {
    spdlog::info("founding generation {} from the log of store-{}", charter.generation,
                 charter.source + 1);
    foundings_.Increment();
    me_.phase = Phase::kFounding;
    me_.charter = charter;
    ask(
        [this, charter] {
          disk_.record_generation(charter.generation);
          std::this_thread::sleep_for(kFounderStagger * context_.self.index);
          return true;
        },
        [this](bool /*recorded*/) { etcd_.emplace(program_, context_, disk_, me_); });
  }

  void join(const Charter& charter) {
    ask(
        [this] {
          membership_.enrol();
          return true;
        },
        [this, charter](bool enrolled) {
          if (!enrolled) return;
          spdlog::info("joining generation {} as a learner", charter.generation);
          joins_.Increment();
          me_.phase = Phase::kLearning;
          me_.charter = charter;
          etcd_.emplace(program_, context_, disk_, me_);
        });
  }

  void tend_etcd() {
    ask(
        [this, me = me_] {
          if (me.phase == Phase::kFounding) return membership_.found(me, disk_);
          if (me.phase == Phase::kLearning) return membership_.seek_promotion();
          return membership_.is_voting();
        },
        [this](bool serving) { set_serving(serving); });
  }

  void set_serving(bool serving) {
    serving_ = serving;
    serving_gauge_.Set(serving ? 1 : 0);
    if (!serving) return;
    if (me_.phase != Phase::kVoting) spdlog::info("voting");
    me_.phase = Phase::kVoting;
    due_ = BootClock::now() + kHealthCheckPeriod;
    tolerance_ = kFirstTolerance;
    failed_starts_ = 0;
    obstacle_.clear();
  }

  const NodeContext context_;
  const Path program_ = find_program("etcd");
  const StoreDisk disk_{context_.data_directory};
  Counter& foundings_ =
      context_.metrics.counter("store_foundings_total", "Generations that this member founded");
  Counter& joins_ =
      context_.metrics.counter("store_joins_total", "Times that this member joined as a learner");
  Gauge& serving_gauge_ =
      context_.metrics.gauge("store_serving", "1 while this member votes and has a leader");

  Presence me_;
  std::optional<EtcdProcess> etcd_;
  bool serving_ = false;
  bool busy_ = false;
  Instant due_;
  Duration unwell_for_{};
  Duration tolerance_ = kFirstTolerance;
  int failed_starts_ = 0;
  std::string obstacle_;

  Membership membership_{context_.layout, context_.self, context_.keys};  // The worker's alone.
  std::optional<Worker> worker_{std::in_place, context_.loop};
  Fellows fellows_{context_, [this] { step(); }};
  Subscription ticks_ = context_.loop.every(kTick, [this] { tick(); });
};

}  // namespace

std::unique_ptr<Role> start_store(const NodeContext& context) {
  if (!is_issued_for(context.keys.certificate, context.self.address)) {
    throw BadInput(
        fmt::format("the keys of {} are not for the address {}: run `layercast init` again",
                    context.self.name(), context.self.address));
  }
  // malloc_trim spares the top of the worker's heap, and glibc would let that grow to 64 MB.
  mallopt(M_TRIM_THRESHOLD, kMostIdleBytes);
  return std::make_unique<Store>(context);
}

}  // namespace layercast::inline store
