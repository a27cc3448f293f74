#include "cluster/host/host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <exception>
#include <optional>
#include <system_error>
#include <utility>

#include "cluster/collector/reporter.h"
#include "cluster/feed/host_feed.h"
#include "cluster/feed/timing.h"
#include "cluster/host/host_run.h"
#include "cluster/host/sealing.h"
#include "core/base/error.h"
#include "os/fatal_signals.h"

namespace layercast::inline host {
namespace {

constexpr Duration kSetUpRetry = std::chrono::milliseconds(500);

// The kernel's words for a refusal do not say which limit was met.
std::string with_limit(const std::string& refusal) {
  constexpr std::array<std::pair<int, const char*>, 4> kLimits{{
      {EAGAIN, "the limit on processes (ulimit -u, kernel.pid_max or the cgroup's pids.max)"},
      {EMFILE, "the limit on open files (ulimit -n)"},
      {ENFILE, "the machine's limit on open files (fs.file-max)"},
      {ENOMEM, "the limit on memory (ulimit -v or the cgroup's)"},
  }};
  for (const auto& [number, limit] : kLimits) {
    if (refusal.ends_with(std::generic_category().message(number))) {
      return refusal + "; raise " + limit + ", or use fewer hosts or receivers";
    }
  }
  return refusal;
}

class Host final : public Role {
 public:
  Host(const NodeContext& context, const ProcessStart& start)
      : context_(context),
        watch_({.heard = [this] { return heard(); }, .ask_collectors = [this] { ask(); }},
               start.at),
        reporter_(context),
        crash_([this] { reporter_.note_failure(); }),
        feed_(context, {.run_began = [this](const RunSettings& settings) { set_up(settings); },
                        .bundle_arrived =
                            [this](Bundle bundle) {
                              if (run_) run_->bundle_arrived(std::move(bundle));
                            },
                        .child_unsaved = std::bind_front(&Reporter::mark_unsaved, &reporter_)}),
        looks_(context.loop.every(kLookPeriod, [this] { look(); })) {
    if (start.pause) watch_.note_pause(start.pause->from, start.pause->to);
  }

  ~Host() override {
    if (std::uncaught_exceptions() > 0) reporter_.note_failure();
  }

  RoleStatus status() const override {
    std::string obstacle = run_ ? run_->obstacle() : set_up_failure_;
    if (obstacle.empty()) obstacle = reporter_.trouble();
    const bool ready = obstacle.empty() && feed_.ready() && (!run_ || run_->is_ready());
    return {run_id_, ready, with_limit(obstacle)};
  }

 private:
  void set_up(const RunSettings& settings) {
    run_.reset();
    retry_.reset();
    if (std::exchange(run_id_, settings.id) != settings.id) hopeful_at_ = BootClock::now();
    const std::string earlier_failure = std::exchange(set_up_failure_, {});
    const std::uint32_t host = context_.self.index;
    const Scenario& scenario = settings.scenario;
    only_relays_ = host >= settings.hosts || settings.assignment().seats(host) == 0;
    reporter_.enrol(run_id_, only_relays_ ? 0 : scenario.segments, leeway_in(scenario));
    if (only_relays_) return watch_.rest();
    try {
      run_.emplace(context_.loop, context_.metrics, settings, host, watch_, handlers());
    } catch (const MachineFailure& error) {
      set_up_failure_ = error.what();
      if (set_up_failure_ != earlier_failure) spdlog::error("{}", with_limit(set_up_failure_));
      retry_ =
          context_.loop.after(kSetUpRetry, [this, settings] { set_up(RunSettings(settings)); });
    }
  }

  SignsOfLife heard() const {
    const HostFeed::Heard& feed = feed_.heard();
    return {.back_end = std::max(feed.news, std::ranges::max(reporter_.answered_at())),
            .relay = feed.anybody,
            .guide = feed_.clock() ? BootClock::now() : feed.guide};
  }

  // It has a tower, and no run is on air.
  bool is_waiting() const { return feed_.is_supplied() && !feed_.clock(); }

  void ask() {
    if (!is_waiting()) reporter_.ask();
  }

  void look() {
    reporter_.listen();
    if (!run_) {
      watch_.look();
      watch_.sleep_for(kLookPeriod);
    }
    if (run_ && run_->has_begun()) {
      feed_.set_progress({reporter_.next_segment(run_id_), reporter_.unsaved_segments()});
    } else if (!only_relays_) {
      leave_a_trace();
    }
  }

  // Without one, a successor would call this process's whole life `down`.
  void leave_a_trace() {
    const Instant now = BootClock::now();
    if (is_waiting()) hopeful_at_ = now;
    if (now < watch_.log().started() + kLead / 2) return;
    reporter_.close_run_if_over();
    if (std::ranges::max(reporter_.answered_at()) > hopeful_at_ + kLead / 2) reporter_.mark();
  }

  HostRunHandlers handlers() {
    return {.clock = [this] { return feed_.clock(); },
            .ask_time = [this] { feed_.ask_time(); },
            .predecessors_end =
                [this] {
                  return std::max(reporter_.next_segment(run_id_), feed_.remembered_progress());
                },
            .began =
                [this](std::uint32_t first_segment) {
                  reporter_.begin(run_id_, first_segment, feed_.remembered_progress());
                },
            .owes_before = [this](std::uint32_t segment) { reporter_.owe_before(segment); },
            .sealed =
                [this](Batch batch, Instant sent_from) {
                  batch.collectors_heard = reporter_.heard_since(sent_from);
                  reporter_.report(std::move(batch));
                },
            .froze = [this](Range segments) { reporter_.mark_frozen(segments); }};
  }

  const NodeContext context_;
  RunId run_id_ = 0;
  bool only_relays_ = false;
  std::string set_up_failure_;
  Subscription retry_;
  ContactWatch watch_;
  Reporter reporter_;
  OnFatalSignal crash_;
  std::optional<HostRun> run_;
  HostFeed feed_;
  Instant hopeful_at_ = BootClock::now();
  Subscription looks_;
};

}  // namespace

std::unique_ptr<Role> start_host(const NodeContext& context, const ProcessStart& start) {
  return std::make_unique<Host>(context, start);
}

}  // namespace layercast::inline host
